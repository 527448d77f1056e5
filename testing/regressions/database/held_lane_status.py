# test: a_lane_that_a_database_holds_is_not_called_in_flight
#   bug: clients-63
"""clients-63: while a database holds a lane after an error, `status` neither says that nothing holds it up, nor blames the relayers."""

from bank import *

with Bank() as net:
    london, frankfurt = net.db
    sql(frankfurt.owner, """create table ledger_private.audit (amount numeric);
        create function ledger_private.on_entry() returns trigger language plpgsql as $$ begin
            insert into ledger_private.audit values (new.amount); return new; end $$;
        create trigger on_entry before insert on ledger_private.entries for each row execute function ledger_private.on_entry()""")
    pay(london, "warm", "frankfurt"), need(ended(london), "the lane does not work")
    sql(frankfurt.owner, "alter table ledger_private.audit rename to away")
    pay(london, "held", "frankfurt")
    need(until(lambda: '"ledger_private.audit" does not exist' in net.log("database-1")), "the lane was not held")
    time.sleep(12)
    causes = []

    def is_stalled():
        waiting = net.json("status", "london/frankfurt/1", check=False).get("waiting")
        causes.append(waiting and waiting["cause"])
        return causes[-1] == "stalled"

    verdict(until(is_stalled, 30) and not {"in_flight", "relayer"} & set(causes), f"the causes of a held lane are {set(causes)}")
