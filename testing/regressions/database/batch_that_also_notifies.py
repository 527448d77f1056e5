# test: a_batch_may_have_a_notice_for_each_payment
#   bug: clients-55
"""clients-55: a batch of sends fails if it has notices between its payments.

The owner's function pays each row of a batch, and tells each payee by a notice. `--control` has ten rows.
"""

from bank import *

PAY = """
create function ledger.payroll(count integer) returns bigint language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
begin
    return (select count(id) from tidewater.pay_many(array(
        select unnest(array[tidewater.request(n::text, '0', 'frankfurt', '7', 'EUR', 1),
                            tidewater.request('advice ' || n, '0', 'frankfurt', '7', null, null, 'Your pay is on its way')])
        from generate_series(1, count) n)));
end $$"""

with Bank("postgres,reference") as net:
    london, count = net.db[0], 10 if CONTROL else 11
    sql(london.owner, PAY)
    verdict(one(london.app, "select ledger.payroll(%s::int)", count) == 2 * count, "a batch with one call of send failed as if it had two")
