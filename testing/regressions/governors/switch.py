# test: a_network_switches_by_its_runbook
#   arguments: runbook
# test: a_ledger_that_stays_behind_a_switch_delays_only_its_own_lanes
#   arguments: behind
"""Switches a network from rules 1 to rules 2: `switch.py runbook|behind`."""

import re
import sys
from pathlib import Path

from ops import main, need, until

RUNBOOK = Path(__file__).resolve().parents[3] / "docs/operating/upgrade.md"


def prove(net, file):
    sent = net.json(
        "send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", 1, "--wait"
    )
    net.run("proof", sent["message"], "-o", file)


def rules(net):
    return [it["rules"] for it in net.json("health", check=False).get("ledgers", [])]


def runbook(net):
    net.start("--rules", 1, "--kinds", "reference,postgres")
    prove(net, "old.proof")
    for wrong in (["--rules", 1], ["--rules", 3], ["--rules", 2, "--remove", "validator/0"]):
        if net.show("committee", "propose", "wrong.toml", *wrong).returncode == 0:
            yield f"{wrong} was proposed"
    net.run("nodes", "stop", "validator/3", "relayer/0")
    said = net.show("committee", "propose", "wrong.toml", "--rules", 2).stderr
    if (
        "validator/3" not in said
        or "No listed relayer" not in said
        or (net.root / "wrong.toml").exists()
    ):
        yield "a switch was proposed without a validator and a relayer"
    net.run("nodes", "start", "validator/3", "relayer/0")
    need(net.pays("london", "frankfurt", 120), "the relayer's return")

    section = RUNBOOK.read_text().split("## Switching the rules")[1].split("\n## ")[0]
    commands = need(re.findall(r"(?m)^tidewater (.*)$", section), "the runbook's commands")
    for command in commands:
        if command == "health":
            need(net.settled(), "the switch")
            need(
                until(lambda: net.run("health", check=False).returncode == 0, 120),
                "a healthy network",
            )
            continue
        for member in range(3 if "VOTE_KEY" in command else 1):
            words = command.replace("VOTE_KEY", str(net.vote_key(member))).split()
            need(net.show(*words).returncode == 0, command)
    if not until(lambda: rules(net) == [2, 2], 120):
        yield "the ledgers are not under rules 2"
    prove(net, "new.proof")
    for file in ("old.proof", "new.proof"):
        if net.show("verify", file).returncode != 0:
            yield f"{file} does not verify"


def behind(net):
    net.start("--rules", 1, "--replicas", 1, ledgers=3)
    # A ledger with a pending recovery carries out no switch.
    net.run("recovery", "propose", "plan.toml")
    net.order("plan.toml", 2)
    need(net.pays("london", "new-york", 120), "a payment")
    net.change("--rules", 2)
    need(until(lambda: rules(net) == [2, 2, 1], 120), "the others' switch")
    for source, destination in (
        ("london", "frankfurt"),
        ("frankfurt", "london"),
        ("new-york", "london"),
    ):
        if not net.pays(source, destination, 120):
            yield f"the lane from {source} to {destination} waits"
    if net.pays("london", "new-york", 3):
        yield "a ledger under rules 1 took a delivery of rules 2"
    if not re.search(r"have not switched to rules 2.*: new-york", net.show("health").stdout):
        yield "`health` does not name the ledger"


main(lambda net: list({"runbook": runbook, "behind": behind}[sys.argv[1]](net)))
