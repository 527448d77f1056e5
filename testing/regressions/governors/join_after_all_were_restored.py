# test: a_ledger_can_join_after_every_ledger_was_restored_from_before_a_change
#   bug: governors-96
# test: a_joined_ledger_is_found_after_every_founder_was_restored_from_before_it
#   arguments: --joined-before --rules-1
#   bug: governors-96
# test: restored_founders_show_a_lost_join_without_any_validator
#   arguments: --joined-before
#   bug: governors-96
"""Both founders are restored by the runbook from backups that are older than a change of committee, so no founder has that change.
A ledger that joins later starts all the same, and the commands find it.

--joined-before: the lost change is the one that admitted that ledger. --control: frankfurt's backup is newer than the change.
--rules-1: no recovery carries the change, so only the validators show it."""

from ops import CONTROL, main, need, sys, until

JOINED_BEFORE = "--joined-before" in sys.argv
RULES = 1 if "--rules-1" in sys.argv else 2


def play(net):
    def join():
        net.run("ledger", "candidate", "madrid", "--accounts", 100)
        net.change("--add-ledger", "madrid.ledger", name="join.toml")

    def insist(*args):
        """Repeats a step of the runbook, which fails while the restored replicas are still starting."""
        return until(lambda: net.run(*args, check=False).returncode == 0, 90) or net.run(*args)

    is_found = lambda: until(lambda: net.run("balance", "madrid/0", check=False).returncode == 0, 60)
    founders_pay = lambda: net.pays("london", "frankfurt", 60) and net.pays("frankfurt", "london", 60)
    net.start("--rules", RULES)
    net.backup(0, "backup-0"), CONTROL or net.backup(1, "backup-1")
    need(until(founders_pay, 120), "the ledgers' return from their backups")
    if JOINED_BEFORE:
        join(), need(is_found(), "the join")
    else:
        net.run("committee", "candidate", "validator/4"), net.change("--add", "validator-4.member", name="first.toml")
    need(net.settled(), "the change")
    CONTROL and net.backup(1, "backup-1")
    for ledger in (0, 1):
        need(until(founders_pay, 120), "payments to lose")
        net.restore(ledger, f"backup-{ledger}")
        need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
        plan, name = f"plan-{ledger}.toml", net.names[ledger]
        insist("recovery", "propose", plan), net.order(plan, ledger, run=insist)
        if JOINED_BEFORE and not is_found():
            return ["the commands have lost the ledger that had joined"]
        if JOINED_BEFORE and ledger == 1 and not CONTROL:
            need(until(lambda: any(it["unadopted_era"] and it["source"] == 1 for it in net.json("lanes")["lanes"]), 60), "the new era")
            net.run("nodes", "stop", "validator/0..3")
            said = net.json("recovery", "reconcile", plan, "--key", net.key(ledger, 0), check=False)
            if [it["stage"] for it in said["lanes"] if it["lane"] == "2/1"] != ["unanswered" if RULES == 1 else "signed"]:
                return [f"while no validator shows the join, `reconcile` passes over madrid's lane: {said}"]
            net.run("nodes", "start", "validator/0..3")
            need(is_found(), "the validators' return")
        net.reconcile(plan, ledger, run=insist), net.adopt(plan, 1 - ledger, name, run=insist)
        JOINED_BEFORE and net.adopt(plan, 2, name, run=insist)
    net.adopt("plan-0.toml", 1, "london", run=insist)
    need(until(founders_pay, 120), "the founders' lanes")
    if JOINED_BEFORE:
        for lane, destination in (("frankfurt/madrid", 2), ("madrid/frankfurt", 1)):  # A newcomer's lanes begin paused, with a cap of 0.
            insist("limits", "set", lane, "--asset", "EUR", "--cap", 50000, *net.governors(destination))
            insist("limits", "resume", lane, *net.governors(destination))
        return ["a restored founder and madrid cannot pay each other"] * (not (net.pays("frankfurt", "madrid", 60) and net.pays("madrid", "frankfurt", 60)))
    join()
    if not is_found():
        return ["the ledger that has joined never starts"]
    for ledger in (0, 1):
        net.adopt(f"plan-{ledger}.toml", 2, net.names[ledger], run=insist)
    return ["the change that admitted madrid never settles"] * (not net.settled()) + ["the founders' lanes have stopped"] * (not founders_pay())


main(play)
