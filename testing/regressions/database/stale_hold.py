# test: an_old_hold_refuses_no_later_payment
#   bug: database-25
"""database-25: an error of a second finally refuses a good payment, because an earlier hold of its lane was never ended.

A table is missing for a few seconds, and the payment that it holds expires. A minute later the table is missing again.
--control gives the first payment no expiry.
"""

from bank import *

with Bank() as net:
    london, frankfurt = net.db
    sql(frankfurt.owner, """create table ledger_private.audit (amount numeric);
        create function ledger_private.on_entry() returns trigger language plpgsql as $$ begin
            insert into ledger_private.audit values (new.amount); return new; end $$;
        create trigger on_entry before insert on ledger_private.entries for each row execute function ledger_private.on_entry()""")
    hide = lambda: sql(frankfurt.owner, "alter table ledger_private.audit rename to away")
    show = lambda: sql(frankfurt.owner, "alter table ledger_private.away rename to audit")
    holds = lambda: net.log("database-1").count('ERROR:  relation "ledger_private.audit" does not exist')
    pay(london, "warm", "frankfurt"), need(ended(london, 60), "the lane does not work")
    hide()
    sql(london.app, "select ledger.pay('first', '0', 'frankfurt', '7', 'EUR', 1, '', now() + %s::interval)", "1 day" if CONTROL else "8 s")
    need(until(holds, 8), "the lane was not held")
    time.sleep(8) if CONTROL else need(ended(london, 30), "the first payment did not expire")
    show(), need(ended(london), "the first payment did not end")
    print("The first payment:", sql(london.app, "select status, reason from tidewater.sends where key = 'first'"))
    time.sleep(60)
    met, began = holds(), time.time()
    hide(), pay(london, "second", "frankfurt")
    need(until(lambda: holds() > met, 20), "the lane was not held again")
    was_hold_ended = ended(london, 8)
    show()
    print(f"The table was missing for {time.time() - began:.1f} s.")
    need(ended(london), "the second payment did not end")
    print("The second payment:", sql(london.app, "select status, reason from tidewater.sends where key = 'second'"))
    verdict(status(london, "second") == "delivered" and not was_hold_ended, "an error of a few seconds ended a good payment's hold")
