# test: a_send_that_the_gate_overtakes_fails_with_the_state_that_applications_repeat
"""A send finds the gate shut, and the agent opens it before the send has looked for the reason."""

from concurrent.futures import ThreadPoolExecutor

from fixture import Network, expect, main, until

# `pay` calls this function between the two.
HOLD = """
create or replace function tidewater_private.require_valid(r tidewater.request) returns void
language plpgsql as $$ begin
    while not tidewater_private.is_gate_open() loop perform pg_sleep(0.05); end loop;
end $$"""
PAY = "ledger.pay('key', '0', 'frankfurt', '7', 'EUR', 1)"
STATE = f"""
create function public.state() returns text language plpgsql as $$ begin
    perform {PAY};
    return 'paid';
exception when others then return sqlstate; end $$"""
SLEEPING = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'"


def check():
    net = Network.local("postgres,reference", replicas=1)
    net.stop("ledger/0/0")
    net.stop("database/0")
    net.start("database/0")
    london = net.database(0)
    until("the restart", lambda: london.psql("select 1", check=False).stdout.strip() == "1")
    london.sql(HOLD, "postgres")
    london.sql(STATE, "postgres")
    with ThreadPoolExecutor() as pool:
        state = pool.submit(london.sql, "select public.state()", "ledger_app")
        until("the held send", lambda: london.sql(SLEEPING, "postgres") == "1")
        net.start("ledger/0/0")
        expect(state.result() == "55000", f"the send ended with {state.result()}")
    expect(london.sql("select public.state()", "ledger_app") == "paid", "its repeat did not pay")


main(check)
