# test: no_payment_is_refused_for_sharing_a_step
#   bug: database-31
"""database-31: good payments are finally refused because they shared a step.

The owner's function keeps a running total with one upsert, which PostgreSQL rejects if two rows have one key.
Each payment succeeds alone, before or after the others. `--control` sends them one at a time.
"""

from bank import *

OWNER = """
create table ledger_private.credited (account text, asset text, total numeric, primary key (account, asset));
create or replace function tidewater_private.apply(effects tidewater_private.effect[]) returns table (index integer, reason text)
language plpgsql as $$
begin
    insert into ledger_private.credited as c select e.recipient, e.asset, e.amount from unnest(effects) e where e.amount > 0
    on conflict (account, asset) do update set total = c.total + excluded.total;
end $$"""

with Bank() as net:
    london, frankfurt = net.db
    sql(frankfurt.owner, OWNER)
    began = time.time()
    for first, last in [(n, n) for n in range(10)] if CONTROL else [(0, 9)]:
        sql(london.app, "select id from ledger.pay_many(array(select tidewater.request(n::text, '0', 'frankfurt', '7', 'EUR', 1) from generate_series(%s::int, %s::int) n))", first, last)
        need(ended(london, 120), "the sends did not end")
    rows = sql(frankfurt.app, "select refusal, detail, count(*) from tidewater.received group by 1, 2")
    print(f"after {time.time() - began:.0f} s: {rows}")
    delivered = one(london.app, "select count(*) from tidewater.sends where status = 'delivered'")
    verdict(delivered == 10, f"payments that each succeed alone were finally refused: {delivered} of 10 were delivered")
