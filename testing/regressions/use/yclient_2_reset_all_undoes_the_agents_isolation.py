# test: a_rewritten_table_refuses_no_payment_after_reset_all
#   bug: yclient-2
"""A table's rewrite must refuse no good payment, although the owner's code has run RESET ALL.

The database's default isolation level is repeatable read. The agent overrides that with a SET,
which RESET ALL undoes for the rest of its session.

--control resets only one setting.
"""

import subprocess

import psycopg
from common import BIN, CONTROL, Bug, Network, Server, main, spawn, until

RESET = "reset work_mem" if CONTROL else "reset all"
SEND = ["send", "transfer", "--from", "frankfurt/1", "--to", "london/alice", "--wait"]
SEND += ["--amount", "1", "--asset", "USD"]


def check(folder):
    server = Server(folder / "primary")
    server.set_up_ledger()
    server.sql("alter database bank set default_transaction_isolation = 'repeatable read'")
    server.sql(f"""
        create function ledger_private.audit() returns trigger
        language plpgsql as $$ begin {RESET}; return null; end $$;
        create trigger audit after insert on ledger_private.entries
        execute function ledger_private.audit()""")
    network = Network.with_database(folder / "net", server.url("relay"), single_copy=True)
    server.pay_and_wait("before")
    network.cli(*SEND)

    with psycopg.connect(server.url("owner")) as migration:
        migration.execute("alter table ledger_private.accounts add id bigserial")
        command = [BIN, *SEND, "--reference", "during", "--dir", network.dir]
        spawn(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until("a step to wait", lambda: server.sql("select 1 from pg_locks where not granted"))
    query = "select coalesce(refusal, 'applied') from tidewater.received where reference = 'during'"
    if (outcome := until("the outcome", lambda: server.sql(query))) != "applied":
        raise Bug(f"a payment to an open account was refused as {outcome}")


main(check)
