# test: every_replica_of_a_joined_ledger_moves_with_no_change_of_committee
"""Madrid joins, and all its replicas then announce other addresses. A notice reaches it, and so
does a command whose folder has only the network file."""

import re
import shutil

from fixture import Network, expect, free_port, main, until, within

REPLICAS = [f"ledger/2/{it}" for it in range(4)]


def join(net):
    net.run("ledger", "candidate", "madrid", "--accounts", 3)
    net.run("committee", "propose", "add.toml", "--add-ledger", "madrid.ledger")
    keys = [net.host / f"keys/validator-{it}.vote.key" for it in range(4)]
    net.run("committee", "approve", "add.toml", "--key", *keys)
    net.await_ready(*REPLICAS)
    until("the handover", lambda: net.json("committee", "show", check=False).get("settled"))
    for lane, ledger in ("london/madrid", 2), ("madrid/london", 0):
        governors = "--key", net.key(ledger, 0), "--key", net.key(ledger, 1)
        net.run("limits", "resume", lane, *governors)


def move(net, node):
    address, config = f"127.0.0.2:{free_port()}", net.config(node)
    kept = re.sub(r"(?m)^listen = .*\n", "", config.read_text())
    config.write_text(f'listen = "{address}"\nannounce = "{address}"\n{kept}')


def check():
    net = Network.local("reference,reference", replicas=1)
    join(net)
    net.stop(*REPLICAS)
    for node in REPLICAS:
        move(net, node)
    net.start(*REPLICAS)
    expect(within(120, lambda: all(map(net.is_ready, REPLICAS))), "madrid does not start")

    words = "--from", "london/1", "--to", "madrid/2", "--text", "hello", "--timeout", 120
    sent = net.run("send", "notice", *words, "--wait", check=False)
    expect(sent.code == 0, f"no notice reaches madrid: {sent.text}")

    stranger = net.root / "stranger"
    stranger.mkdir()
    shutil.copy(net.dir / "network.toml", stranger)
    shutil.copy(net.key(2), stranger / "client.key")
    asked = net.run("balance", "madrid/2", "--dir", stranger, check=False)
    expect(asked.code == 0, f"a new folder does not find madrid: {asked.text}")


main(check)
