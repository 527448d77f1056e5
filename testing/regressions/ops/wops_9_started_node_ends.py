# test: nodes_start_does_not_call_a_node_running_that_ends_at_once
#   bug: wops-9
"""A replica is started while its mirror's folder is missing, and again once it is there."""

import time

from common import main

# The command watches a node for this long, which a very busy machine can outlast.
WATCH_S = 3


def play(net):
    def start():
        net.run("nodes", "stop", "ledger/0/0")
        began = time.monotonic()
        state = net.json("nodes", "start", "ledger/0/0")["nodes"][0]["state"]
        return state, time.monotonic() - began

    net.start(replicas=(1, 1))
    mirror, config = net.root / "mirror", net.host / "ledger-0-0.toml"
    config.write_text(f'mirror = "{mirror}"\n' + config.read_text())
    state, took = start()
    bugs = ["a node that cannot start is running"] * (state == "running" and took < WATCH_S)
    net.run("nodes", "stop", "ledger/0/0")
    mirror.mkdir()
    return bugs + ["a node that has started is not running"] * (start()[0] != "running")


main(play)
