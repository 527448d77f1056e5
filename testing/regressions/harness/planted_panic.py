# test: a_panic_of_a_replica_fails_the_test_that_started_it
"""A script that says "ok" fails all the same if one of its nodes has panicked.

It needs `e2e_tidewater`, which has the plant.
"""

import os
import sys
from pathlib import Path

from fixture import Network, execute, expect, folder, main, until


def play():
    trigger = folder() / "panic"
    os.environ["TIDEWATER_PLANTED_PANIC"] = str(trigger)
    net = Network.local("reference,reference", replicas=1)
    if "--planted" in sys.argv:
        trigger.touch()
        until("the panic", lambda: "panicked" in net.log("ledger/0/0") + net.log("ledger/1/0"))
    net.pay("london/1", "frankfurt/2", 5, "--wait")


def check():
    timed = Path(os.environ["TIDEWATER_SOURCE"]) / "testing/timed"
    execute(timed, sys.executable, __file__, "--play")
    done = execute(timed, sys.executable, __file__, "--play", "--planted", check=False)
    expect(done.stdout == "ok\n", f"the script noticed by itself: {done.text}")
    expect(done.code == 1, f"the test ended with {done.code}")
    expect("replica --config" in done.stderr and "was planted" in done.stderr, done.stderr)


main(play if "--play" in sys.argv else check)
