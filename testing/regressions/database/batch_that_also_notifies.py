# test: a_batch_may_send_from_its_loop_too
#   bug: clients-55
"""clients-55: a batch of sends fails if anything else sends while it runs, although it calls `send` from one place.

The owner's function pays each row of a batch, and tells each payee by a notice. `--control` has ten rows, which PL/pgSQL fetches at once.
"""

from bank import *

PAY = """
create function ledger.payroll(count integer) returns void language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
declare
    sent record;
begin
    for sent in select id from generate_series(1, count) n, tidewater.pay(n::text, '0', 'frankfurt', '7', 'EUR', 1, batch => true) id loop
        perform ledger.notify('advice ' || sent.id, '0', 'frankfurt', '7', 'Your pay is on its way');
    end loop;
end $$"""

with Bank("postgres,reference") as net:
    london, error = net.db[0], None
    sql(london.owner, PAY)
    try:
        sql(london.app, "select ledger.payroll(%s::int)", 10 if CONTROL else 11)
    except psycopg.errors.CardinalityViolation as it:
        print(error := it)
    verdict(not error, "a batch with one call of send failed as if it had two")
