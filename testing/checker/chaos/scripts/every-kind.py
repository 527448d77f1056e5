"""The script of `../full`: faults of each kind of node, beside new validators, new keys and a join.
Then the whole network loses power, and the database fails over and is restored from a backup.

It needs --evm, --connector, --archives, a database, and two reference ledgers without a liar.
No fault begins more than --seconds after the start of the set-up, unless it completes a runbook.
"""

import time

from lost_servers import Owner
from lost_writes import Power

import __main__ as play

CHAIN, CONNECTOR, DATABASE = play.EVM[0], play.SQLITE[0], play.PG[0]
FIRST, SECOND = play.rng.sample(range(play.A.bad_replicas, DATABASE), 2)
LAST_START = play.START + play.A.seconds


def honest(pattern, count=None):
    found = play.nodes(pattern)
    return play.rng.sample(found, count) if count else found


def ledger(number, count=None):
    return honest(f"ledger/{number}/.*", count)


def crash(disk):
    return lambda victims: play.kill(victims, disk)


def together(is_beyond, seconds, faults, *changes):
    """Plays these faults and changes at once, and waits until every node and lane has caught up."""
    if time.time() > LAST_START:
        return play.note("left out, for lack of time", faults=[name for name, _, _ in faults])
    threads = [play.background(play.fault, name, who, is_beyond, begin, seconds) for name, who, begin in faults]
    for thread in threads + [play.background(it) for it in changes]:
        thread.join(play.A.patience + seconds)
        if thread.is_alive():
            play.note("stalled", what="a change")
    play.settle(", ".join(name for name, _, _ in faults))
    time.sleep(2)


together(
    False,
    3,
    [
        ("kill replica, empty disk", ledger(FIRST, 1), crash("empty")),
        ("kill replica, stale disk", ledger(SECOND, 1), crash("stale")),
        ("kill sealer, empty disk", ledger(CHAIN, 1), crash("empty")),
        ("kill relayer", honest("relayer/.*", 1), play.kill),
        ("kill gateway", honest("gateway/.*", 1), play.kill),
        ("kill archive, stale disk", [play.N[f"archive/{FIRST}"]], crash("stale")),
        ("kill receiver", honest("receiver/.*"), play.kill),
    ],
)
together(
    True,
    6,
    [
        ("kill ledger", ledger(FIRST), play.kill),
        ("kill database", honest("database/.*", 1), play.kill),
        ("kill connector", honest("connector/.*"), play.kill),
        ("pause chain", honest("chain/.*"), play.pause),
        ("pause archives", honest("archive/.*", 3), play.pause),
    ],
    play.rotate,
)
together(
    False,
    3,
    [("kill replica, damaged disk", ledger(SECOND, 1), crash("damaged"))],
    lambda: play.revise(FIRST, DATABASE, CHAIN, CONNECTOR),
)
validators = honest("validator/.*", play.F + 2)
together(
    True,
    4,
    [
        ("kill validators, empty disk", validators[:2], crash("empty")),
        ("cut validators", validators[2:], play.cut),
        ("pause two replicas", ledger(SECOND, 2), play.pause),
        ("kill sealers, empty disk", ledger(CHAIN), crash("empty")),
        ("kill agents", ledger(DATABASE) + ledger(CONNECTOR), play.kill),
        ("kill archives", honest("archive/.*", 3), play.kill),
        ("pause receiver", honest("receiver/.*"), play.pause),
    ],
)
together(False, 3, [("cut replica", ledger(FIRST, 1), play.cut)], play.join)
everything = play.nodes("(ledger|validator|relayer|database|connector|application|archive)/.*", False)
together(True, 1, [("kill everything", everything, play.kill)])

power, owner = Power(everything), Owner(DATABASE)
together(True, 1, [("kill everything", everything, power.connect)])
together(True, 1, [("power cut", everything, power.cut)])
if time.time() < LAST_START:
    # Each of these needs the one before.
    LAST_START = float("inf")
    owner.add_standbys()
    together(True, 0, [("kill agent", [owner.agent], owner.require_standbys)])
    owner.back_up()
    together(True, 1, [("failover", [owner.primary], owner.fail_over)])
    together(True, 1, [("replay", [owner.primary], owner.lose_servers)])
else:
    play.note("left out, for lack of time", faults=["failover", "replay"])
