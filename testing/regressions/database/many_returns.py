"""database-44: returns that fail only together stop the lanes into their ledger, or the whole ledger.

The owner's function is that of database-31 and database-34. One account makes COUNT sends that are over the cap, and another ledger
then pays that account once. `--control` has an owner's function that sums its batch first.
With `--slow` there are 2,048 sends and each call of the function takes 2 ms, so the step that returns them never ends.
"""

from bank import *

SLOW = "--slow" in sys.argv
COUNT = 2048 if SLOW else 300
OWNER = f"""
create table ledger_private.credited (account text, asset text, total numeric, primary key (account, asset));
create or replace function tidewater_private.apply(effects tidewater_private.effect[]) returns table (index integer, reason text)
language plpgsql as $$
begin
    perform pg_sleep({0.002 * SLOW});
    insert into ledger_private.credited as c
    select e.recipient, e.asset, {"sum(e.amount)" if CONTROL else "e.amount"} from unnest(effects) e where e.amount > 0 {"group by 1, 2" * CONTROL}
    on conflict (account, asset) do update set total = c.total + excluded.total;
end $$"""

with Bank() as net:
    london, frankfurt = net.db
    sql(london.owner, "select ledger.deposit('{0}', 'EUR', 1e26)")
    sql(london.owner, OWNER)
    sql(london.app, "select id from ledger.pay_many(array(select tidewater.request(n::text, '0', 'frankfurt', '7', 'EUR', 1e22) from generate_series(1, %s::int) n))", COUNT)
    time.sleep(2)
    began = time.time()
    pay(frankfurt, "to the sender", "london", "0")
    pay(frankfurt, "to another", "london", "9"), pay(london, "outward", "frankfurt", sender="5")
    state = lambda: (status(frankfurt, "to the sender"), status(frankfurt, "to another"), status(london, "outward"))
    for _ in range(15 if SLOW else 6):
        is_done = until(lambda: set(state()) == {"delivered"}, 10)
        step, pending = sql(london.owner, "select step, (select count(*) from tidewater_private.pending_returns) from tidewater_private.last_step")[0]
        print(f"{time.time() - began:.0f} s: {state()}, step {step}, {pending} returns are pending")
        if is_done:
            break
    print(*(it[:220] for it in net.log("ledger-0-0").splitlines()[-4:]), sep="\n")
    verdict(is_done and time.time() - began < 30, "payments wait for over 30 s behind returns that each succeed alone")
