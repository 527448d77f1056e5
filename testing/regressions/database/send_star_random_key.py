# test: send_runs_once_with_a_generated_key
#   bug: clients-41
"""clients-41: `select (ledger_private.send(..)).*` sends twice if the key is generated and an argument is a subquery.

--control writes `select * from`.
"""

from bank import *

CALL = "ledger_private.send(gen_random_uuid()::text, sender, destination, recipient, (select code from ledger_private.home_currency), amount)"
PAY = f"""
create table ledger_private.home_currency as select 'EUR'::text as code;
create function ledger.transfer(sender text, destination text, recipient text, amount numeric) returns bigint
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
            sql(london.app, "select ledger.transfer('0', 'frankfurt', '7', 100)")
        except psycopg.Error as error:
            print("the call failed, which is safe:", error)
    need(ended(london), "the sends did not end")
    debited, credited = before[0] - balance(london, "0"), balance(frankfurt, "7") - before[1]
    print(sql(london.app, "select status, count(*) from tidewater.sends group by 1"), f"debited {debited}, credited {credited}")
    verdict(debited == credited <= 1000, "one expanded call of ledger_private.send made two sends")
