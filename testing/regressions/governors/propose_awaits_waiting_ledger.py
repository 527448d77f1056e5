# test: a_recovery_needs_no_ledger_that_waits_for_it
#   bug: governors-77
"""After the fix of promises-18, a healthy ledger waits for a restored one's recovery, and `recovery propose` refuses for want of the healthy one's answer.

Everything restarts, london from a backup and the validators with empty disks. --control: the validators keep their disks."""

from ops import CONTROL, main, need, shutil, time, until


def play(net):
    net.start()
    net.backup(0, "backup")
    net.run("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", 70, "--wait")
    net.run("nodes", "stop", "ledger/0..1/0..3", "validator/0..3")
    for it in [] if CONTROL else (net.host / "data").glob("validator-*"):
        shutil.rmtree(it)
    net.restore(0, "backup"), net.run("nodes", "start", "ledger/1/0..3", "validator/0..3")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    time.sleep(6)
    if net.show("recovery", "propose", "plan.toml").returncode != 0:
        return ["the runbook's first step refuses until a ledger answers that waits for the runbook"]
    net.order("plan.toml", 0), net.reconcile("plan.toml", 0), net.adopt("plan.toml", 1, "london")
    return ["no payment arrives after the runbook"] * (not net.pays("london", "frankfurt", 120))


main(play)
