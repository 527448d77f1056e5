# test: the_public_reaches_the_validators_after_a_change_of_committee
#   bug: governors-14
"""The public, which is served at addresses of its own, can still relay after a change of committee.

Each validator has `public = "ADDRESS"`, and the public has a network.toml with those addresses, as docs/operating says.
The only relayer is the public's. The committee then adds an asset, no member changes, and the relayer restarts.
--control: no asset is added."""

import re

from ops import CONTROL, is_free, main, need, stop, until


def newcomer_is_reached(net, public):
    """A validator that joins later has no entry in the file, so the public's copy names it under `[addresses]`."""
    net.run("committee", "candidate", "validator/4")
    need(until((net.host / "logs/validator-4.log").exists), "the candidate did not start")
    net.run("nodes", "stop", "validator/4")
    config, file = net.host / "validator-4.toml", net.root / "public/network.toml"
    config.write_text(config.read_text() + f'public = "{public}"\n')
    file.write_text(file.read_text() + f'\n[addresses]\n"validator/4" = "{public}"\n')
    net.run("nodes", "start", "validator/4")
    net.change("--add", "validator-4.member", name="five.toml")
    voting = lambda: sum(it["voting"] for it in net.json("health", "--dir", "public", check=False).get("validators", []))
    return ["the public does not reach a validator that has joined"] * (not until(lambda: voting() == 5, 30))


def play(net):
    net.start()
    net.run("nodes", "stop", "relayer/0", "validator/0..3")
    text, ports = (net.dir / "network.toml").read_text(), filter(is_free, range(1500, 2000))
    for it in range(4):
        config, public = net.host / f"validator-{it}.toml", f"127.0.0.1:{next(ports)}"
        text = text.replace(re.search(r'listen = (".*")', config.read_text())[1], f'"{public}"')
        config.write_text(config.read_text() + f'public = "{public}"\n')
    (net.root / "public").mkdir()
    (net.root / "public/network.toml").write_text(text)
    net.run("nodes", "start", "validator/0..3")
    relay = lambda: net.spawn("relayer", "--network", "public/network.toml", name="relayer")
    relayer = relay()
    need(net.pays("london", "frankfurt", 30), "the public's relayer delivers nothing before the change")
    health = lambda: net.show("health", "--dir", "public").returncode == 0
    need(until(health), "the public's `health` fails before the change")
    if not CONTROL:
        net.change("--add-asset", "GOLD:london:0")
        need(until(lambda: all(it["epoch"] == 1 for it in net.json("committee", "show")["ledgers"])), "the ledgers did not end the epoch")
    need(net.settled(), "the handover")
    stop(relayer)
    relay()
    bugs = ["after a change of committee, the public's relayer reaches no validator, and no payment arrives"] * (not net.pays("london", "frankfurt", 30))
    if not health() and "Silent" in net.run("health", "--dir", "public", check=False).stdout:
        bugs.append("after a change of committee, the public's `health` calls running validators silent")
    if not bugs and not CONTROL:
        bugs += newcomer_is_reached(net, f"127.0.0.1:{next(ports)}")
    net.show("health")
    return bugs


main(play)
