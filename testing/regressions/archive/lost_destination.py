# test: no_row_stays_pending_after_its_destination_is_lost_and_its_lane_is_closed
"""One payment is applied while the archive is down, and one is sent after its destination ended."""

from fixture import Network, expect, main, until, within
from statements import statement


def outcomes(net):
    return [it["outcome"] for it in statement(net, "london/1")["items"]]


def check():
    net = Network.local("reference,reference", "--archives=true", replicas=1)
    net.stop("archive/0..1")
    applied = net.pay("london/1", "frankfurt/2", 8, "--wait")
    until("the source to learn that", lambda: net.json("status", applied)["source_outcome"])
    net.stop("ledger/1/0")
    lost = net.pay("london/1", "frankfurt/2", 9)
    net.run("send", "notice", "--from", "london/1", "--to", "frankfurt/2", "--text", "unread")
    net.start("archive/0")
    wanted = ["delivered", "pending", "pending"]
    expect(within(60, lambda: outcomes(net) == wanted), f"at first it has {outcomes(net)}")

    net.run("limits", "close", "frankfurt/london", *(f"--key={net.key(0, it)}" for it in (0, 1)))
    until("the claim", lambda: "is claim 0" in net.run("status", lost, check=False).text)
    wanted = ["delivered", "suspended", "unknown"]
    expect(within(60, lambda: outcomes(net) == wanted), f"in the end it has {outcomes(net)}")


main(check)
