# test: a_payment_whose_refund_is_in_a_gap_is_unknown_and_a_filled_gap_is_not_posted
"""A database prunes a refund while its archive is down, and keeps the send."""

from fixture import expect, main, until, within
from pruning import await_outcomes, network, prune
from receiver import Receiver
from statements import await_outcome, statement


def outcome(net):
    rows = statement(net, "london", "--reference", "lost")["items"]
    return rows and rows[0]["outcome"] != "pending" and rows[0]["outcome"]


def check():
    net = network()
    london = net.database(0)
    until("the archive", lambda: statement(net, "london").get("complete"))
    net.stop("archive/0")
    london.sql("select ledger.pay('k', '1', 'frankfurt', 'nobody', 'EUR', 5, 'lost')", "ledger_app")
    await_outcomes(london)
    await_outcome(net, "frankfurt", "lost", "refused")
    until("the refund's receipt", lambda: "pending" not in str(statement(net, "frankfurt")))
    net.stop("archive/1")
    prune(net)

    net.start("archive/0")
    shown = until("an outcome", lambda: outcome(net))
    expect(shown == "unknown", f"a payment whose refund is in a gap is {shown}")
    net.start("archive/1")
    expect(within(90, lambda: outcome(net) == "refunded"), "the refund is not recovered")

    receiver = Receiver(net, "archive/0")
    until("an event", lambda: receiver.bodies)
    expect(not receiver.gaps, f"a new webhook is told the filled gaps {receiver.gaps}")


main(check)
