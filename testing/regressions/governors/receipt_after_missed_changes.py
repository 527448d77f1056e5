# test: a_source_that_missed_changes_proves_its_outcomes_to_a_newcomer
#   bug: safety-12, agent-9
"""A ledger that was restored to before a join and a later change of committee proves its outcomes on the lane to the newcomer.

The newcomer is down when the proof is made."""

import re

from ops import main, need, until


def play(net):
    net.start("--recovery-delay", 1)
    net.backup(0, "backup")
    net.run("ledger", "candidate", "madrid", "--accounts", 100)
    net.change("--add-ledger", "madrid.ledger")
    net.change("--add-asset", "GOLD:london:0", name="gold.toml")
    need(net.settled() and net.pays("london", "frankfurt"), "the changes")
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml")
    net.order("plan.toml", 0), net.reconcile("plan.toml", 0)
    net.adopt("plan.toml", 1, "london"), net.adopt("plan.toml", 2, "london")
    net.run("limits", "resume", "london/madrid", *net.governors(2)), net.run("limits", "resume", "madrid/london", *net.governors(0))
    sent = net.run("send", "notice", "--from", "london/1", "--to", "madrid/7", "--text", "hello", "--wait").stdout
    message = re.search(r"london/madrid/\d+@1", sent)[0]
    proves = lambda: net.run("proof", message, "--from-source", "--out", "receipt", check=False).returncode == 0
    if not until(proves, 20):
        return ["london cannot prove the outcome of its message to madrid"]
    net.run("nodes", "stop", "ledger/2/0..3")
    (net.root / "receipt").unlink()
    return ["the proof needs the newcomer"] * (not until(proves, 20))


main(play)
