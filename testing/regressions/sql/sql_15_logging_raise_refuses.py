# test: a_passing_error_in_the_arguments_of_a_raise_refuses_nothing
#   bug: sql-15
"""A passing error refuses a good payment at once, if it occurs in the arguments of a `RAISE LOG`.

An owner's trigger logs each credit with its customer's name. The table of names is missing for
three seconds.

The control reads the name in a statement of its own, so the lane is held until the table is back.
"""

import time

from common import CONTROL, Bank, ended, need, pay, sql, status, verdict

NAME = "(select name from ledger_private.names where address = new.credit)"

with Bank() as net:
    london, frankfurt = net.db
    logging = (
        f"customer := {NAME}; raise log 'credit for %', customer"
        if CONTROL
        else f"raise log 'credit for %', {NAME}"
    )
    sql(
        london.owner,
        f"""
        create table ledger_private.names (address text, name text);
        create function ledger_private.log_credit() returns trigger language plpgsql as $$
            declare customer text; begin {logging}; return new; end $$;
        create trigger log_credit before insert on ledger_private.entries
            for each row execute function ledger_private.log_credit()""",
    )
    pay(frankfurt, "before", "london")
    need(ended(frankfurt) and status(frankfurt, "before") == "delivered", "the first payment")

    sql(london.owner, "alter table ledger_private.names rename to old_names")
    pay(frankfurt, "during", "london")
    time.sleep(3)
    sql(london.owner, "alter table ledger_private.old_names rename to names")
    need(ended(frankfurt), "the second payment did not end")
    print(
        sql(
            london.app,
            "select reference, refusal, detail from tidewater.received where reference = 'during'",
        )
    )
    verdict(
        status(frankfurt, "during") == "delivered",
        "an error that lasted three seconds refused a payment",
    )
