# test: a_sessions_stale_plans_refuse_no_payment
#   bug: database-30
"""database-30: after the owner widens a column, the agent's old session refuses every payment.

PL/pgSQL keeps the types of a record's fields for the life of a session. The function works in any new one.
`--control` restarts the agent after the migration.
"""

from bank import *

OWNER = """
alter table ledger_private.accounts add branch integer not null default 1;
create or replace function tidewater_private.apply(effects tidewater_private.effect[]) returns table (index integer, reason text)
language plpgsql as $$
declare
    e tidewater_private.effect;
    account record;
begin
    foreach e in array effects loop
        select * into account from ledger_private.accounts where address = e.recipient;
        if not found or account.branch = 0 then
            return query select e.index, 'unknown_recipient';
        elsif e.amount > 0 then
            insert into ledger_private.entries (send, debit, credit, asset, amount)
            values (e.send, 'clearing:' || e.source, e.recipient, e.asset, e.amount);
        end if;
    end loop;
end $$"""

with Bank() as net:
    london, frankfurt = net.db
    sql(frankfurt.owner, OWNER)
    pay(london, "before", "frankfurt")
    need(ended(london) and status(london, "before") == "delivered", "the first payment")

    sql(frankfurt.owner, "alter table ledger_private.accounts alter branch type bigint")
    if CONTROL:
        net.restart("ledger/1/0")
    with psycopg.connect(frankfurt.owner) as db:
        effect = "(0, 0, 'transfer', 'london', 0, '0', '7', 'EUR', 10, '', null)::tidewater_private.effect"
        need(not db.execute(f"select * from tidewater_private.apply(array[{effect}])").fetchall(), "the function is broken")
        db.rollback()

    pay(london, "after", "frankfurt")
    need(ended(london, 120), "the send did not end")
    print(sql(frankfurt.app, "select reference, refusal, detail from tidewater.received order by step"))
    verdict(status(london, "after") == "delivered" and is_posted(frankfurt), "a good payment was finally refused for a plan that only the agent's session holds")
