# test: a_backup_that_an_earlier_restore_abandoned_pays_nothing_twice
#   bug: governors-70
"""london is restored from Monday's backup, and later from Tuesday's, which the first restore had abandoned. Payments are credited twice, or debited from nobody.

--control: the second restore is from Monday's backup again."""

from ops import CONTROL, main, need, say, time, until


def runbook(net, backup, plan):
    """Steps 1 to 4 of docs/operating/after-a-restore.md. Returns False if a step refuses the backup, which is safe."""
    net.restore(0, backup)
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", plan)
    if net.order(plan, 0, run=lambda *it: net.run(*it, check=False)).returncode:
        return False
    net.run("recovery", "reconcile", plan, "--key", net.key(0, 0), check=False)
    if "is reconciled" not in net.show("recovery", "reconcile", plan, "--key", net.key(0, 1)).stdout:
        return False
    net.run("recovery", "adopt", plan, "--from", "london", "--key", net.key(1, 0))
    net.show("recovery", "adopt", plan, "--from", "london", "--key", net.key(1, 1))
    return need(net.pays("london", "frankfurt") and net.pays("frankfurt", "london"), "the lanes after the restore")


def play(net):
    net.start()
    pay = lambda who, amount: net.run("send", "transfer", "--from", f"london/{who}", "--to", f"frankfurt/{who}", "--amount", amount, "--wait")
    books = lambda: {who: net.money(f"london/{who}") + net.money(f"frankfurt/{who}") for who in (1, 2)}
    opening = books()
    net.backup(0, "monday")
    for _ in range(12):
        pay(1, 100)
    time.sleep(2)
    net.backup(0, "tuesday")
    need(net.pays("london", "frankfurt"), "a payment"), time.sleep(2)
    need(runbook(net, "monday", "first.toml") and books() == opening, "the first restore")
    pay(2, 7), time.sleep(2)
    if not runbook(net, "monday" if CONTROL else "tuesday", "second.toml"):
        # The other ledger's governors do not wait for the reconciliation, and london follows the advice.
        net.adopt("second.toml", 1, "london", run=net.show), time.sleep(2)
        need(runbook(net, "monday", "third.toml"), "the third restore")
    time.sleep(2)
    net.show("positions"), net.show("limits", "claims", "frankfurt/london")
    extra = {who: it - opening[who] for who, it in books().items()}
    say("too much:", extra)
    return [f"{extra[1]} of payments from before the first restore were credited twice"] * (extra[1] != 0) + [f"{extra[2]} paid between the restores is debited from nobody"] * (extra[2] != 0)


main(play)
