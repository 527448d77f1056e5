# test: send_runs_once_with_a_subquery_as_an_argument
#   bug: database-20
"""database-20: `select (ledger_private.send(..)).*` still runs twice if an argument is a subquery.

The owner's function follows the guide, and looks the currency up in a subquery. --control writes `select * from ledger_private.send(..)`.
"""

from bank import *

CALL = "ledger_private.send(key, sender, destination, recipient, (select code from ledger_private.home_currency), amount)"
PAY = f"""
create table ledger_private.home_currency as select 'EUR'::text as code;
create function ledger.transfer(key text, sender text, destination text, recipient text, amount numeric) returns bigint
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
declare
    sent record;
begin
    select {f"* from {CALL}" if CONTROL else f"({CALL}).*"} into sent;
    return sent.id;
end $$"""

with Bank() as net:
    london, frankfurt = net.db
    sql(london.owner, SEND_WITH_ROW + PAY)
    before = balance(london, "0"), balance(frankfurt, "7")
    for n in range(10):
        try:
            sql(london.app, "select ledger.transfer(%s, '0', 'frankfurt', '7', 100)", f"invoice-{n}")
        except psycopg.Error as error:
            print("the call failed, which is safe:", error)
    need(ended(london), "the sends did not end")
    debited, credited = before[0] - balance(london, "0"), balance(frankfurt, "7") - before[1]
    print(sql(london.app, "select status, count(*) from tidewater.sends group by 1"), f"debited {debited}, credited {credited}")
    verdict(debited == credited == 1000, "first sends with a subquery as an argument were reported as repeats, so they left with no debit")
