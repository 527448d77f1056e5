# test: a_refund_that_two_restores_lost_is_paid_once
#   bug: governors-49
# test: a_payment_that_was_debited_again_outlives_its_destinations_restore
#   arguments: payment
#   bug: governors-50
"""governors-49 and -50: london is restored and reconciled, and later frankfurt, from a backup that is older than london's restore. Value vanishes.

Usage: [payment], which is governors-50. --control: frankfurt's backup is made after london's restore."""

from ops import CONTROL, main, need, say, sys, time, until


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


def pay(net, payer, payee, amount, *flags):
    return net.run("send", "transfer", "--from", payer, "--to", payee, "--amount", amount, "--wait", *flags, check="nobody" not in payee)


def play(net):
    net.start()
    total = lambda: net.money("london/1") + net.money("frankfurt/1")
    opening, is_refund = total(), "payment" not in sys.argv
    net.backup(0, "backup-0")
    if is_refund:  # The payment is under way when frankfurt's backup is made.
        net.run("nodes", "stop", "relayer/0")
        net.run("send", "transfer", "--from", "frankfurt/1", "--to", "london/nobody", "--amount", 70)
    CONTROL or net.backup(1, "backup-1")
    net.run("nodes", "start", "relayer/0") if is_refund else pay(net, "london/1", "frankfurt/1", 70)
    need(net.pays("frankfurt", "london") and net.pays("london", "frankfurt") and total() == opening, "the payment did not end")
    runbook(net, 0, "first.toml")
    need(net.pays("frankfurt", "london") and net.pays("london", "frankfurt") and total() == opening, "the first restore")
    CONTROL and net.backup(1, "backup-1")
    need(net.pays("frankfurt", "london"), "a payment"), time.sleep(2)
    runbook(net, 1, "second.toml")
    if not net.pays("london", "frankfurt", 8):
        say("The runbook has ended, and london's lane to frankfurt stands.")
        net.show("health"), net.adopt("first.toml", 1, "london", run=net.show)
    need(net.pays("london", "frankfurt") and net.pays("frankfurt", "london"), "the lanes after the second restore")
    time.sleep(2)
    net.show("positions"), is_refund and net.show("status", "frankfurt/london/0")
    for ledger, lane in enumerate(("frankfurt/london", "london/frankfurt")):
        for it in net.json("limits", "claims", lane)["claims"]:
            say("claim:", it)
            net.run("limits", "pay-out", lane, "--claim", it["claim"], *net.governors(ledger))
    what = "a refused payment was never refunded" if is_refund else "a payment was debited again and is credited to nobody"
    return [f"after two restores {what}: {opening - total()} is missing, and no claim holds it"] * (total() != opening)


main(play)
