# test: an_ordinary_restore_credits_a_refund_that_arrives_between_two_reconciliations
#   bug: uops-1
"""A refund is in flight at London's backup, and arrives again before the last reconciliation.

No account is lost and no lane is deferred, so it must be credited without a pay-out.
"""

from common import main, need, until


def play(net):
    net.start(ledgers=3, replicas=(1, 1, 1))
    opening = net.money("london/7")
    net.run("nodes", "stop", "relayer/0")
    net.pay("london/7", "frankfurt/nobody", 500)
    net.run("backup", "monday")
    net.run("nodes", "start", "relayer/0")
    need(net.pays("london", "frankfurt", 60), "a payment behind the refused one")
    need(net.pays("frankfurt", "london", 60), "a payment behind the refund")

    net.lose_and_restore(0, "monday")
    net.run("recovery", "propose", "plan.toml")
    net.sign("order", "plan.toml", 0)
    net.sign("reconcile", "plan.toml", 0, "--with", "frankfurt")
    net.sign("adopt", "plan.toml", 1, "--from", "london")
    need(until(lambda: net.offers_backlog(1, 0), 60), "the refund's arrival")
    net.sign("reconcile", "plan.toml", 0)
    need(net.pays("frankfurt", "london", 60), "a payment after the restore")
    net.show("limits", "claims", "frankfurt/london")
    lacking = opening - net.money("london/7")
    return [f"the refund was not credited: its sender lacks {lacking} EUR"] * (lacking != 0)


main(play)
