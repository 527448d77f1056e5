# test: heavy::an_equivocator_is_named_after_an_invalid_vote
#   bug: core-2
"""A validator that has sent an invalid vote can then sign two checkpoints at every height, and is
not named.

--control: it sends no invalid vote first.
"""

import threading
import time

from common import CONTROL, main, need, say, until


def play(net):
    net.init()
    net.start_all()
    paid, stop = [], threading.Event()

    def pay():
        end = time.time() + 120
        while not stop.wait(0.3) and time.time() < end:
            flags = [
                "--from",
                "london/1",
                "--to",
                "frankfurt/2",
                "--amount",
                "1",
                "--wait",
                "--timeout",
                10,
            ]
            paid.extend([1] * (net.run("send", "transfer", *flags, check=False).returncode == 0))

    (payer := threading.Thread(target=pay)).start()
    try:
        if not CONTROL:
            net.byzantine("validator-0", "garbage", [0])
            time.sleep(12)
        net.byzantine("validator-0", "equivocate", [0])
        began, before = time.time(), len(paid)
        named = until(
            lambda: "validator/0" in net.run("evidence", "list", check=False).stdout, 40, pause=1
        )
        say(f"named: {named} after {time.time() - began:.1f} s and {len(paid) - before} payments")
        need(
            named or len(paid) - before > 10 and net.nodes["validator-0"].poll() is None,
            "no traffic, or no equivocator",
        )
        if named:
            return []
        # The votes are there for anybody to see: a relayer that has not had the invalid one names
        # it at once.
        net.kill("relayer-0")
        net.start("relayer-0")
        began = time.time()
        need(
            until(lambda: "validator/0" in net.run("evidence", "list", check=False).stdout),
            "it did not equivocate",
        )
        say(f"a restarted relayer named it after {time.time() - began:.1f} s")
        return [
            "the relayer was sent two conflicting votes of validator/0 at every height for 40 s, "
            "and made no evidence"
        ]
    finally:
        stop.set()
        payer.join()


main(play)
