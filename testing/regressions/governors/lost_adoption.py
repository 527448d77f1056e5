# test: a_restored_ledger_is_told_of_the_adoptions_that_it_lacks
#   bug: governors-51
"""governors-51: the backup is older than another ledger's recovery. After the runbook, the lane from that ledger stands.

--control: the backup is made after the recovery."""

from ops import CONTROL, main, need, time, until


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


def play(net):
    net.start("--recovery-delay", 1)
    CONTROL or net.backup(0, "backup-0")
    net.run("recovery", "propose", "earlier.toml"), net.order("earlier.toml", 1)
    need(until(lambda: "has adopted" in net.adopt("earlier.toml", 0, "frankfurt", run=net.show).stdout, 30), "the adoption")
    CONTROL and net.backup(0, "backup-0")
    need(net.pays("frankfurt", "london") and net.pays("london", "frankfurt"), "the payments"), time.sleep(2)
    said = runbook(net, 0)
    # A fix may have the commands name the missing step.
    if "adopt" in said:
        net.adopt("plan.toml", 0, "frankfurt")
    moves = net.pays("frankfurt", "london")
    net.show("health")
    return ["after the runbook a lane stands: no step and no command told the restored ledger to adopt an earlier recovery again"] * (not moves)


main(play)
