# test: a_null_option_of_a_logging_raise_refuses_nothing
#   bug: uclient-5
"""A passing error in the arguments of a `RAISE LOG` still refuses a good payment at once.

The owner's trigger logs each credit `USING DETAIL = name`, and the table of names is empty for
three seconds. PostgreSQL reports the null option from `exec_stmt_raise`, which the connector takes
for a rejection.

--control passes the same null to `format('%I')`, whose error has the same SQLSTATE, and holds the
lane.
"""

import time

from common import CONTROL, Bug, Network, Server, main, until

NAME = "(select name from ledger_private.names where address = new.credit)"


def check(folder):
    server = Server(folder / "primary")
    server.set_up_ledger()
    network = Network.with_database(folder / "net", server.url("relay"), single_copy=True)
    server.pay_and_wait("before")
    detail = f"format('%I', {NAME})" if CONTROL else NAME
    server.sql(f"""
        create table ledger_private.names (address text, name text);
        create function ledger_private.log_credit() returns trigger language plpgsql as $$
            begin raise log 'a credit' using detail = {detail}; return new; end $$;
        create trigger log_credit before insert on ledger_private.entries
            for each row execute function ledger_private.log_credit()""")
    pay = "send transfer --from frankfurt/1 --to london/alice --amount 5 --asset USD"
    network.cli(*pay.split())
    time.sleep(3)
    server.sql("insert into ledger_private.names values ('alice', 'Alice')")
    row = until("the payment", lambda: server.sql("select refusal, detail from tidewater.received"))
    if row != "|":
        raise Bug(f"an error that lasted three seconds refused a payment: {row}")


main(check)
