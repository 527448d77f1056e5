# test: a_network_switches_by_its_runbook
#   arguments: runbook
# test: a_ledger_that_stays_behind_a_switch_delays_only_its_own_lanes
#   arguments: behind
# test: a_backup_from_before_a_switch_is_refused_and_the_ledgers_own_disks_go_on
#   arguments: restored
"""Switches a network from rules 1 to rules 2: `switch.py runbook|behind|restored`."""

import re
import shutil
import sys
from pathlib import Path

import first_rules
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
    if net.show("up", "--rules", 1).returncode == 0 or net.dir.exists():
        yield "`up` makes a network under rules 1"
    first_rules.start(net, ["reference", "postgres"])
    topology = (net.root / "topology.toml").read_text()
    (net.root / "first.toml").write_text(f"rules = 1\n{topology}")
    if "rules 1" not in net.show("init", "first.toml", "--dir", "first").stderr:
        yield "`init` makes a network under rules 1"
    need(first_rules.announce(net, 0, 1), "a message")
    net.run("proof", "london/frankfurt/0", "-o", "old.proof")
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
    need(first_rules.announce(net, 1, 0), "the relayer's return")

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
    first_rules.start(net, ["reference"] * 3, replicas=1)
    # A ledger with a pending recovery carries out no switch.
    net.run("recovery", "propose", "plan.toml")
    net.order("plan.toml", 2)
    need(first_rules.announce(net, 0, 2), "a message")
    net.change("--rules", 2)
    need(until(lambda: rules(net) == [2, 2, 1], 120), "the others' switch")
    if not first_rules.announce(net, 2, 0):
        yield "the lane from new-york to london waits"
    if net.pays("new-york", "london", 3):
        yield "a ledger under rules 1 took a payment"
    for source, destination in (("london", "frankfurt"), ("frankfurt", "london")):
        if not net.pays(source, destination, 120):
            yield f"the lane from {source} to {destination} waits"
    if net.pays("london", "new-york", 3):
        yield "a ledger under rules 1 took a delivery of rules 2"
    if not re.search(r"have not switched to rules 2.*: new-york", net.show("health").stdout):
        yield "`health` does not name the ledger"


def restored(net):
    first_rules.start(net, ["reference", "reference"])
    net.backup(0, "backup")
    need(first_rules.announce(net, 0, 1), "london's return from its backup")
    net.change("--rules", 2)
    need(net.settled(), "the switch")
    opening = net.money("london/1")
    prove(net, "paid.proof")

    net.run("nodes", "stop", "ledger/0/0..3")
    folders = [net.host / f"data/ledger-0-{it}" for it in range(4)]
    for index, folder in enumerate(folders):
        folder.rename(net.root / folder.name)
        shutil.copytree(net.root / f"backup/{index}", folder)
    net.run("nodes", "start", "ledger/0/0..3")
    if not until(lambda: "backup" in net.run("health", check=False).stdout, 120):
        yield "`health` does not say that london's data is old"
    if net.pays("london", "frankfurt", 3):
        yield "london goes on without its payment"

    net.run("nodes", "stop", "ledger/0/0..3")
    for folder in folders:
        shutil.rmtree(folder)
        (net.root / folder.name).rename(folder)
    net.run("nodes", "start", "ledger/0/0..3")
    if not until(lambda: net.pays("london", "frankfurt", 30), 120) or rules(net) != [2, 2]:
        yield "london does not go on under rules 2 with its own disks"
    if net.money("london/1") != opening - 1:
        yield "the payment under rules 2 is not debited once"


main(
    lambda net: list({"runbook": runbook, "behind": behind, "restored": restored}[sys.argv[1]](net))
)
