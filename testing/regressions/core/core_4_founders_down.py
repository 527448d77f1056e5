# test: heavy::newcomers_are_served_while_the_founders_are_down
#   bug: core-4
"""While the founding ledgers are down, a restarted relayer delivers between two ledgers
that joined after a change of members.

--control: the relayer is not restarted.
"""

import time

from common import CONTROL, main, need, say, until


def play(net):
    net.init()
    net.list_reader("madrid", "lisbon")
    net.start_all()
    net.change("--remove", "validator/3", "--add", net.candidate(4))
    need(net.settled(), "the change of members")
    for number, name in ((2, "madrid"), (3, "lisbon")):
        net.join(name, number)
        need(net.settled(), f"the join of {name}")
    net.run("limits", "resume", "madrid/lisbon", *net.governors(3))
    send = ["send", "notice", "--from", "madrid/1", "--to", "lisbon/2", "--text", "hello"]
    net.run(*send, "--wait")
    # The message waits for its votes until the founders are down.
    net.kill("validator-0", "validator-1")
    net.run(*send)
    net.kill(*net.named("ledger-0-"), *net.named("ledger-1-"))
    if not CONTROL:
        net.kill("relayer-0")
        net.start("relayer-0")
    need(until(lambda: net.lane("lane_applied", 3, 2), 5) == 1, "the message did not wait")
    net.start("validator-0", "validator-1")
    is_applied, began = lambda: net.lane("lane_applied", 3, 2) == 2, time.time()
    if until(is_applied, 45):
        say(f"applied after {time.time() - began:.1f} s")
        is_sent = net.run(*send, check=False).returncode == 0
        return [] if is_sent else ["`send` does not find the newcomers without a founder"]
    net.show(*send)
    net.start(*net.named("ledger-0-"))
    began = time.time()
    need(until(is_applied), "the lane did not move with a founder either")
    say(f"applied {time.time() - began:.1f} s after london returned")
    return [
        "madrid/lisbon stood for 45 s with both its ledgers, every validator and the relayer "
        "running, until london returned"
    ]


main(play)
