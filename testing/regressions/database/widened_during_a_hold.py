# test: a_column_that_is_widened_during_a_hold_refuses_nothing
#   bug: database-32
"""database-32: the owner widens a column while a lane is held, and the agent's session still refuses the payment.

A counter overflows its integer column. The owner mends that 12 s later, well within the minute, but after the agent's one
new session. That session keeps the `%type` of a variable. `--control` mends it before the agent connects anew.
"""

from bank import *

OWNER = """
create table ledger_private.turnover (account text primary key, cents integer);
insert into ledger_private.turnover values ('7', 2147483000);
create or replace function tidewater_private.apply(effects tidewater_private.effect[]) returns table (index integer, reason text)
language plpgsql as $$
declare
    e tidewater_private.effect;
    total ledger_private.turnover.cents%type;
begin
    foreach e in array effects loop
        select cents + e.amount * 100 into total from ledger_private.turnover where account = e.recipient;
        update ledger_private.turnover set cents = total where account = e.recipient;
    end loop;
end $$"""

with Bank() as net:
    london, frankfurt = net.db
    sql(frankfurt.owner, OWNER)
    pay(london, "before", "frankfurt", amount=1)
    need(ended(london) and status(london, "before") == "delivered", "the first payment")

    pay(london, "held", "frankfurt")
    need(until(lambda: "out of range" in net.log("ledger-1-0")), "the lane was not held")
    CONTROL or time.sleep(12)
    sql(frankfurt.owner, "alter table ledger_private.turnover alter cents type bigint")
    with psycopg.connect(frankfurt.owner) as db:
        effect = "(0, 0, 'transfer', 'london', 0, '0', '7', 'EUR', 10, '', null)::tidewater_private.effect"
        need(not db.execute(f"select * from tidewater_private.apply(array[{effect}])").fetchall(), "the function is broken")
        db.rollback()
    need(ended(london, 120), "the send did not end")
    pay(london, "later", "frankfurt")
    need(ended(london, 120), "the last send did not end")
    rows = sql(frankfurt.app, "select reference, refusal, detail from tidewater.received order by step")
    print(rows)
    verdict(len(rows) == 3 and not any(it[1] for it in rows), "good payments were finally refused for a type that only the agent's session holds")
