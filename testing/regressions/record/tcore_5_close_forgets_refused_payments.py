# test: heavy::closing_a_paused_lane_makes_claims_of_its_refused_payments
#   bug: tcore-5
"""tcore-5: closing a lane must refund, or make claims of, the payments that the peer refused.

london pauses its lane from frankfurt, so three refunds wait there. It prunes those payments,
frankfurt dies, and london closes the lanes. --control: nothing is pruned.
"""

from decimal import Decimal

from lib import CONTROL, main, need, until
from runbooks import Runbooks


def play(net):
    top = "" if CONTROL else "retention_s = 3\nkeep_bytes = 0"
    books = Runbooks(net, "rr", top, "snapshot_ms = 1000", "bytes_per_s = 50_000_000")
    books.deliver(0, 1)
    need(net.drained(), "the first payment was not acknowledged")
    opening = books.balance(0, 1)
    books.do("limits", "pause", "frankfurt/london", *net.governors(0))
    refused = [books.send(0, 1, "nobody", 10000) for _ in range(3)]

    def is_pruned():
        first = net.ask("/v1/lanes/0/1/messages?limit=1")[1].get("items") or [{}]
        return books.stage(refused[0]) == "pruned" and first[0].get("message") != "0/1/0"

    for _ in range(5 if CONTROL else 14):
        for _ in range(12):
            net.send(0, 3, *[dict(kind="notice", dst=1, to="3", mark="", pad=1000)] * 1000)
        if until(is_pruned, 3):
            break
    books.nodes("stop", 1)
    books.do("limits", "close", "frankfurt/london", *net.governors(0))

    def lost():
        claims = net.json("limits", "claims", "frankfurt/london")["claims"]
        return opening - books.balance(0, 1) - sum(Decimal(it["amount"]) for it in claims)

    if not until(lambda: lost() == 0, 10):
        yield f"refused payments are neither refunded nor claims: {lost()} EUR"


main(lambda net: list(play(net)))
