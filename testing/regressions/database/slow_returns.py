# test: returns_that_are_slow_only_together_stop_no_database
#   bug: database-56
"""database-56: a step whose returns take the owner's function over 30 s is repeated for ever, and the whole ledger stops.

London's function takes 16 ms for each effect. One payroll of 2,048 sends is over the cap, so all are returned in one step.
`--control` gives the same function 2,048 inbound payments instead, for which the agent makes its steps smaller.
"""

from bank import *

SLOW = """
create function ledger_private.check_credit() returns trigger language plpgsql as $$ begin perform pg_sleep(0.016); return new; end $$;
create trigger check_credit before insert on ledger_private.entries for each row
when (new.debit like 'clearing:%') execute function ledger_private.check_credit()"""

with Bank() as net:
    london, frankfurt = net.db
    sql(london.owner, "select ledger.deposit('{0}', 'EUR', 1e26)"), sql(london.owner, SLOW)
    payer, to, amount = (frankfurt, "london", 1) if CONTROL else (london, "frankfurt", 10**22)
    sql(payer.app, "select id from ledger.pay_many(array(select tidewater.request(n::text, '0', %s, '7', 'EUR', %s::numeric) from generate_series(1, 2048) n))", to, amount)
    need(until(lambda: sql(london.root, "select from pg_stat_activity where wait_event = 'PgSleep'")), "the function was not called")
    pay(london, "outward", "frankfurt", sender="5")
    began = time.time()
    is_done = lambda: status(london, "outward") == "delivered" and one(london.owner, "select count(*) from tidewater.received") == 2048
    for _ in range(10):
        done = until(is_done, 15)
        step = one(london.owner, "select step from tidewater_private.last_step")
        credited = one(london.owner, "select count(*) from tidewater.received")
        print(f"{time.time() - began:.0f} s: step {step}, {credited} of 2048 are credited, and another payment is {status(london, 'outward')}", flush=True)
        if done:
            break
    print(*(it[:220] for it in net.log("ledger-0-0").splitlines()[-4:]), sep="\n")
    verdict(credited > 0 and status(london, "outward") == "delivered", "the ledger makes no step behind returns that are slow only together")
