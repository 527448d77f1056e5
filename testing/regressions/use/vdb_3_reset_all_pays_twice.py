# test: reset_all_in_the_owners_code_lets_no_statement_pay_twice
#   bug: vdb-3
"""`select (f()).*` must fail, and not pay once for each column, wherever the owner runs RESET ALL.

--control resets only one setting.
"""

from itertools import product

from common import CONTROL, Bug, Network, Server, main

RESET = "reset work_mem;" if CONTROL else "reset all;"
TERMS = "key, 'alice', 'frankfurt', '2', 'USD', 1, 'rent'"
CALLS = {
    "pay": f"tidewater.pay({TERMS})",
    "pay_many": f"(select r.id from tidewater.pay_many(array[tidewater.request({TERMS})]) r)",
}


def check(folder):
    server = Server(folder / "primary")
    server.set_up_ledger()
    Network.with_database(folder / "net", server.url("relay"), single_copy=True)
    server.pay_and_wait("before")
    paid_twice = []
    for name, place in product(CALLS, ("debit", "wrapper")):
        server.sql(f"""
            create or replace function ledger_private.audit() returns trigger
            language plpgsql as $$ begin {RESET * (place == "debit")} return null; end $$;
            create or replace trigger audit after insert on ledger_private.entries
            execute function ledger_private.audit();
            create or replace function ledger.pay_rent(out key text, out id bigint)
            language plpgsql security definer set search_path = pg_catalog as $$ begin
                key := gen_random_uuid();
                id := {CALLS[name]};
                {RESET * (place == "wrapper")}
            end $$""")
        done = server.try_sql("select (ledger.pay_rent()).*", "shop")
        if done.returncode:
            assert "two new sends" in done.stderr, done.stderr
        else:
            paid_twice.append((name, place))
        # Each statement of a transaction may still make one send.
        twice = ["-c", "select * from ledger.pay_rent()"] * 2
        server.tool("psql", "-X1", "-vON_ERROR_STOP=1", "-d", server.url("shop"), *twice)
    if paid_twice:
        raise Bug(f"one statement paid the rent twice: {paid_twice}")


main(check)
