# test: heavy::a_new_disk_finds_the_nodes_that_have_moved_and_changed_their_keys
#   bug: wcore-3
"""A replica and a relayer lose their disks, after every other replica got a new key and address."""

import shutil

import keys
from moving import is_whole, move
from ops import main, need, until

MOVERS = [[f"ledger/0/{it}" for it in range(1, 4)], [f"ledger/1/{it}" for it in range(4)]]


def play(net):
    net.start()
    # A relayer asks the validators for the first change anyway.
    keys.propose(net, "first.toml", 0, [], [2])
    keys.sign(net, "first.toml", 0, [2])
    keys.endorse(net, "first.toml")
    need(net.settled(), "the first handover")
    for ledger, nodes in enumerate(MOVERS):
        keys.propose(net, f"{ledger}.toml", ledger, nodes, [])
        keys.sign(net, f"{ledger}.toml", ledger, [])
    keys.endorse(net, "0.toml", "1.toml")
    need(until(lambda: not any(net.host.glob("keys/*.next")), 120), "the new keys")
    need(net.settled(), "the handover")
    for node in MOVERS[0] + MOVERS[1]:
        need(move(net, node), f"the move of {node}")

    net.run("nodes", "stop", "ledger/0/0", "relayer/0")
    shutil.rmtree(net.host / "data/ledger-0-0")
    shutil.rmtree(net.host / "data/relayer-0", ignore_errors=True)
    net.run("nodes", "start", "relayer/0")
    if not net.pays("london", "frankfurt", 120):
        yield "the relayer delivers nothing"
    net.run("nodes", "start", "ledger/0/0")
    if not until(lambda: is_whole(net, "health"), 120):
        yield "the replica does not catch up"


main(lambda net: list(play(net)))
