# test: a_lost_payment_between_two_recoveries_is_debited
#   arguments: --between
#   bug: governors-56
# test: a_lost_payment_under_a_replaced_committee_is_debited
#   bug: governors-56
"""governors-56: the backup is older than a recovery that replaced the committee. A payment under the replaced one is debited from nobody, though nothing is pruned.

--control: the replaced committee is that of genesis. --between: it is that of an earlier recovery."""

from ops import CONTROL, main, need, sys, time, until


def runbook(net, ledger, plan="plan.toml", meanwhile=lambda: None):
    """Restores a ledger of two, and follows steps 1 to 4 of docs/operating/after-a-restore.md."""
    net.restore(ledger, f"backup-{ledger}")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", plan), net.order(plan, ledger)
    meanwhile()
    net.run("recovery", "reconcile", plan, "--key", net.key(ledger, 0))
    said = net.show("recovery", "reconcile", plan, "--key", net.key(ledger, 1)).stdout
    net.adopt(plan, 1 - ledger, net.names[ledger])
    return said


def replace(net, plan, leaver, joiner, signers):
    """Recovers both ledgers with a committee that has another member."""
    net.run("recovery", "propose", plan, "--remove", f"validator/{leaver}", "--add", f"validator-{joiner}.member")
    net.run("recovery", "trust", plan, "--key", *map(net.vote_key, signers))
    net.order(plan, 0), net.order(plan, 1)
    for it in (0, 1):
        need(until(lambda: "has adopted" in net.adopt(plan, it, net.names[1 - it], run=net.show).stdout, 30), "the adoption")
    need(net.settled(), "the recovery"), time.sleep(2)


def play(net):
    net.start("--recovery-delay", 1)
    total = lambda: net.money("london/1") + net.money("frankfurt/1")
    opening = total()
    net.backup(0, "backup-0")
    for it in (4, 5):
        net.run("committee", "candidate", f"validator/{it}")
    if "--between" in sys.argv:
        replace(net, "earliest.toml", 0, 4, (4, 1, 2, 3))
    elif not CONTROL:
        net.change("--remove", "validator/0", "--add", "validator-4.member")
        need(net.settled(), "the change")
    net.run("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", 500, "--wait")
    replace(net, "earlier.toml", 1, 5, (0 if CONTROL else 4, 2, 3, 5))
    runbook(net, 0), net.adopt("plan.toml", 0, "frankfurt")
    need(net.pays("frankfurt", "london") and net.pays("london", "frankfurt"), "the lanes")
    return [f"a lost payment under a replaced committee is debited from nobody: the ledgers hold {total() - opening} too much"] * (total() != opening)


main(play)
