# test: a_lone_replica_that_moves_twice_needs_no_word
#   bug: vops-2
# test: a_lone_replica_that_was_restored_needs_a_word_after_a_move_too
#   arguments: --restored
#   bug: vops-2
"""A ledger of one replica needs a word if it is moved again before it has voted.

It is moved by moving.md, with its keys and marks, cannot reach the validators, and is moved again.
The first start marked its log as incomplete, and a move required a complete one.

--control: it is moved once, and then only restarted.
--restored: an old copy of its data takes the place of the first move.
"""

import subprocess
import sys

from common import CONTROL, main, need, until

MOVE = "for f in data/ledger-0-0 keys/ledger-0-0.*; do cp -a $f new; rm -r $f; mv new $f; done"
RESTORE = "rm -r data/ledger-0-0; mv old data/ledger-0-0"
IS_RESTORED = "--restored" in sys.argv


def play(net):
    def is_lost():
        return net.metric("ledger/0/0", "tidewater_ledger_blocks_lost")

    def while_stopped(script):
        net.run("nodes", "stop", "ledger/0/0")
        subprocess.run(["sh", "-ec", script], cwd=net.host, check=True)
        net.run("nodes", "start", "ledger/0/0")
        need(until(lambda: net.page("ledger/0/0", "/metrics")), "the replica's start")

    net.start(replicas=(1, 1))
    need(net.pays("london", "frankfurt", 60), "a payment")
    need(until((net.data(0, 0) / "store/seal").exists), "the store's seal")
    while_stopped("cp -a data/ledger-0-0 old")
    need(net.all_ready(), "the restart")
    net.run("nodes", "stop", "validator/0..3")
    while_stopped(RESTORE if IS_RESTORED else MOVE)
    while_stopped(":" if CONTROL else MOVE)
    if IS_RESTORED:
        current = net.json("restore", "--ledger", "london")["ledgers"][0]["current"]
        return ["a move has made an old store current"] * bool(current)
    net.run("nodes", "start", "validator/0..3")
    need(until(lambda: is_lost() or net.is_ready("ledger/0/0")), "neither runs nor refuses")
    if is_lost():
        return ["london has lost nothing, and yet its operator must vouch for it"]
    return ["london pays nobody"] * (not net.pays("london", "frankfurt", 60))


main(play)
