# test: reset_all_in_a_trigger_does_not_waive_the_second_copy
#   bug: use-2
"""After `RESET ALL` in the owner's trigger, the agent goes on signing without a second copy.

postgres.md: "No setting in your function or triggers changes that." The owner's trigger changes a
setting, and tidies up. Later the standby is taken off the list, and stopped. Needs `pg_config` or
TIDEWATER_POSTGRES_BIN.

--control: the trigger resets only the setting that it changed.
"""

import time

from common import CONTROL, Server, database_ledger, main, need, say

TRIGGER = f"""
create function ledger_private.audit() returns trigger language plpgsql as $$
begin
    set work_mem = '64MB';
    reset {"work_mem" if CONTROL else "all"};
    return null;
end $$;
create trigger audit after insert on ledger_private.entries execute function ledger_private.audit();
"""


def play(net):
    primary = Server(net, "primary")
    primary.sql(TRIGGER)
    standby = Server(net, "standby", standby_of=primary)
    primary.name_standbys("standby")
    net.start(tables=database_ledger(primary.url("relay")))
    need(primary.pays("before"), "the first payment")
    net.pay("frankfurt/1", "london/alice", 1, "--wait")

    primary.name_standbys("")
    standby.crash()
    time.sleep(5)
    is_delivered = primary.pays("after", 15)
    say(
        f"health exits with {net.run('health', check=False).returncode}; the log names the cause: "
        f"{'no synchronous standby' in net.log('ledger-0-0')}"
    )
    return [
        "the agent signed a payment on a server with no second copy, without `single_copy`"
    ] * is_delivered


main(play)
