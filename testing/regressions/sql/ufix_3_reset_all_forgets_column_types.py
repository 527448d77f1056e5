# test: a_widened_column_is_seen_after_reset_all
#   bug: ufix-3
"""`RESET ALL` in the owner's code also erases `tidewater.column_types`, so a good payment is
not posted.

A counter overflows for a minute, and the owner then widens it. The agent should connect anew before
it gives up on another (database-32). With the setting gone, it never sees the change.

The control resets only the setting that it changed.
"""

from common import CONTROL, Bank, ended, need, pay, sql, status, verdict

OWNER = f"""
create table ledger_private.turnover (account text primary key, cents integer);
insert into ledger_private.turnover values ('7', 2147483000);
create or replace function tidewater_private.apply(effects tidewater_private.effect[])
returns table (index integer, reason text) language plpgsql as $$
declare
    e tidewater_private.effect;
    total ledger_private.turnover.cents%type;
begin
    set work_mem = '8MB';
    foreach e in array effects loop
        select cents + e.amount * 100 into total
        from ledger_private.turnover where account = e.recipient;
        update ledger_private.turnover set cents = total where account = e.recipient;
    end loop;
    reset {"work_mem" if CONTROL else "all"};
end $$"""

UNPOSTED = "select reference from tidewater_private.unposted"

with Bank() as net:
    london, frankfurt = net.db
    sql(frankfurt.owner, OWNER)

    def outcome(key, amount):
        pay(london, key, "frankfurt", amount=amount)
        need(ended(london, 120), f"{key} did not end")
        return status(london, key)

    def unposted():
        return [it for (it,) in sql(frankfurt.owner, UNPOSTED)]

    need(outcome("overflows", 10) == "delivered" and unposted() == ["overflows"], "the overflow")
    need(outcome("fits", 1) == "delivered", "the small payment")
    sql(frankfurt.owner, "alter table ledger_private.turnover alter cents type bigint")
    later = [outcome(f"later-{n}", 10) for n in range(3)]
    print(
        sql(
            frankfurt.app, "select reference, refusal, detail from tidewater.received order by step"
        )
    )
    is_right = set(later) == {"delivered"} and set(unposted()) <= {"overflows"}
    verdict(is_right, f"after the column was widened, payments are {later}, and not {unposted()}")
