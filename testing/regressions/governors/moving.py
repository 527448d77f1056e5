# test: heavy::nodes_of_each_kind_move_under_load_by_their_runbook
"""Moves a validator, an agent and every replica of a ledger, while no other node restarts."""

import re
import shutil
import socket

from load import Load
from ops import main, need, until
from runbook import blocks


def move(net, node):
    with socket.create_server(("127.0.0.2", 0)) as probe:
        port = probe.getsockname()[1]
    stop, settings, start = blocks("moving.md", NODE=node)
    net.run(*stop[0].split()[1:])
    config = net.host / (node.replace("/", "-") + ".toml")
    kept = re.sub(r"(?m)^(listen|announce) = .*\n", "", config.read_text())
    settings = re.sub(r'".*"', f'"127.0.0.2:{port}"', "\n".join(settings))
    config.write_text(f"{kept}{settings}\n")
    net.run(*start[0].split()[1:])
    return until(lambda: is_whole(net, *start[1].split()[1:]), 120)


def is_whole(net, *command):
    health = net.json(*command, check=False)
    return (
        "error" not in health
        and all(it["voting"] for it in health["validators"])
        and all(it["live"] and not it["not_ready"] for it in health["ledgers"])
    )


def play(net):
    net.start("--kinds", "reference,reference,postgres", ledgers=3)
    load = Load(net, [0, 1], pause=0.5, seconds=800)
    movers = ["validator/0", "ledger/2/0", *(f"ledger/0/{it}" for it in range(4)), "validator/0"]

    def others():
        nodes = net.json("nodes")["nodes"]
        return {it["name"]: it["pid"] for it in nodes if it["name"] not in movers}

    before = others()
    for node in movers:
        if not move(net, node):
            net.show("health")
            yield f"{node} was not found at its new address"
            return
    if others() != before:
        yield "another node was restarted"

    # The moved validator is now needed for every quorum, and validator/2 has forgotten every move.
    net.run("nodes", "stop", "validator/1..2")
    (net.host / "data/validator-2/addresses").unlink()
    net.run("nodes", "start", "validator/2")
    for destination in ("frankfurt", "new-york"):
        if not net.pays("london", destination, 120):
            yield f"no payment reaches {destination}"
    net.run("nodes", "start", "validator/1")
    (net.root / "stranger").mkdir()
    shutil.copy(net.dir / "network.toml", net.root / "stranger")
    if not until(lambda: is_whole(net, "health", "--dir", "stranger"), 120):
        yield "a command with only the first network file does not find every node"
    need(load.sent, "the load")
    yield from load.check()


if __name__ == "__main__":
    main(lambda net: list(play(net)))
