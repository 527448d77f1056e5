# test: a_validator_that_is_seated_after_every_ledger_was_restored_votes
#   bug: governors-110
"""Both founders are restored by the runbook from backups that are older than a change of committee. A validator that is seated later must vote.

--control: frankfurt's backup is newer than the first change."""

from ops import CONTROL, main, need, until


def play(net):
    def insist(*args):
        return until(lambda: net.run(*args, check=False).returncode == 0, 90) or net.run(*args)

    def replace(old, new):
        net.run("committee", "candidate", f"validator/{new}")
        net.change("--remove", f"validator/{old}", "--add", f"validator-{new}.member", name=f"replace-{old}.toml")
        need(net.settled(), f"the replacement of validator {old}")
        need(until(lambda: "4 of 4 validators" in net.run("health", check=False).stdout, 90), f"the votes of validator {new}")

    founders_pay = lambda: net.pays("london", "frankfurt", 30) and net.pays("frankfurt", "london", 30)
    net.start()
    net.backup(0, "backup-0"), CONTROL or net.backup(1, "backup-1")
    need(until(founders_pay, 120), "the ledgers' return from their backups")
    replace(0, 4)
    CONTROL and net.backup(1, "backup-1")
    for ledger in (0, 1):
        need(until(founders_pay, 120), "payments to lose")
        net.restore(ledger, f"backup-{ledger}")
        need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
        plan = f"plan-{ledger}.toml"
        insist("recovery", "propose", plan), net.order(plan, ledger, run=insist)
        net.reconcile(plan, ledger, run=insist), net.adopt(plan, 1 - ledger, net.names[ledger], run=insist)
    net.adopt("plan-0.toml", 1, "london", run=insist)
    net.run("committee", "candidate", "validator/5")
    net.change("--remove", "validator/1", "--add", "validator-5.member", name="second.toml")
    need(net.settled(), "the second change")
    if until(lambda: "4 of 4 validators" in net.run("health", check=False).stdout, 30):
        return []
    net.show("health")
    return ["a validator that is seated after every ledger lost a change never votes"]


main(play)
