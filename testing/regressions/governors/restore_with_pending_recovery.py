# test: a_backup_with_a_pending_recovery_can_be_recovered
#   bug: governors-16
"""A ledger whose pending recovery replaced an earlier one can be recovered after a restore.

London's governors order a recovery and then correct it, as docs/operating allows. During the delay london is backed up, and
later restored. The runbook's `recovery order` must then bring it back. --control: the first order was not replaced."""

from ops import CONTROL, main, need, time, until


def play(net):
    net.start()
    for it in range(1 if CONTROL else 2):
        net.run("recovery", "propose", f"pending-{it}.toml")
        net.order(f"pending-{it}.toml", 0)
    net.backup(0, "backup")
    need(net.pays("london", "frankfurt", 30), "a payment after the backup")
    time.sleep(6)
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 30), "`health` did not report the restore")
    need(until(lambda: net.run("recovery", "propose", "plan.toml", check=False).returncode == 0, 30), "the plan")
    for it in (0, 1):
        done = net.show("recovery", "order", "plan.toml", "--key", net.key(0, it), "--timeout", 25)
    return ["the governors' order does not recover a restored ledger whose backup holds a replaced recovery"] * (done.returncode != 0)


main(play)
