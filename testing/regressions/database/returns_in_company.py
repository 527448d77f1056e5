# test: returns_that_fail_only_together_are_all_credited
#   bug: database-34
"""database-34: returns that fail only together are credited one at a time, ever more slowly.

The owner's function is that of database-31. Forty sends of one account are returned in one step. `--control` returns them one by one.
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
    london, _ = net.db
    sql(london.owner, "select ledger.deposit('{0}', 'EUR', 1e26)")
    sql(london.owner, OWNER)
    for first, last in [(n, n) for n in range(40)] if CONTROL else [(0, 39)]:  # Each is over the cap.
        sql(london.app, "select id from ledger.pay_many(array(select tidewater.request(n::text, '0', 'frankfurt', '7', 'EUR', 1e22) from generate_series(%s::int, %s::int) n))", first, last)
        need(ended(london), "the sends did not end")
    need(one(london.app, "select count(*) from tidewater.sends where status = 'returned'") == 40, "the sends were not returned")
    credited = lambda: int(one(london.owner, "select coalesce(sum(total), 0) / 1e22 from ledger_private.credited"))
    for seconds in range(10, 61, 10):
        until(lambda: credited() == 40, 10)
        print(f"within {seconds} s, {credited()} of 40 are credited")
    print(sql(london.owner, "select count(*), (min(retry_at) - now())::text, min(detail) from tidewater_private.pending_returns"))
    verdict(credited() == 40, "returns that each succeed alone still wait, since they are always offered together")
