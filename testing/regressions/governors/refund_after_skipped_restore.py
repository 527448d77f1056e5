# test: a_refund_is_not_dropped_after_an_adoption_that_skips_a_restore
#   bug: governors-90
"""london is restored, and then frankfurt, before london has had frankfurt's messages again. frankfurt has a further recovery before london adopts its restore.
london takes frankfurt's new messages for those of the lost history: it drops a refund, and learns that the refused payment was delivered.

--control: london adopts frankfurt's restore before the further recovery begins."""

from ops import CONTROL, main, need, say, until


def restore(net, ledger, plan):
    net.restore(ledger, f"backup-{ledger}")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", plan), net.order(plan, ledger), net.reconcile(plan, ledger)


def play(net):
    net.start("recovery_delay_ms = 1000", retention=600)
    pay = lambda source, to, amount, *flags: net.json("send", "transfer", "--from", source, "--to", to, "--amount", amount, *flags)
    net.backup(0, "backup-0"), net.backup(1, "backup-1")
    for _ in range(12):
        pay("frankfurt/1", "london/1", 1, "--wait")
    net.run("nodes", "stop", "relayer/0")
    restore(net, 0, "london.toml")
    restore(net, 1, "frankfurt.toml")
    net.adopt("london.toml", 1, "london")
    net.run("nodes", "start", "relayer/0")
    CONTROL and net.adopt("frankfurt.toml", 0, "frankfurt")

    opening = net.money("london/2")
    name = pay("london/2", "frankfurt/nobody", 500)["message"]
    status = lambda: net.json("status", name, check=False)
    need(until(lambda: status().get("receipt"), 60), "frankfurt did not refuse the payment")
    net.run("recovery", "propose", "further.toml"), net.order("further.toml", 1)
    need(until(lambda: "has begun era 2" in net.order("further.toml", 1).stdout, 60), "the further recovery")
    net.adopt("further.toml", 0, "frankfurt", run=net.show)
    # The refund is ahead of this payment in its lane.
    need(net.pays("frankfurt", "london", 60), "the lane")
    outcome = until(lambda: status().get("source_outcome"), 10)
    net.show("status", name), net.show("positions")
    claims = net.json("limits", "claims", "frankfurt/london")["claims"]
    missing = opening - net.money("london/2")
    say("missing:", missing, "claims:", claims)
    return [f"a refused payment was never refunded: {missing} is missing"] * bool(missing and not claims) + [
        "its source has learnt that it was delivered"] * bool(outcome and outcome["delivered"])


main(play)
