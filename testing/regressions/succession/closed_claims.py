# test: a_closed_lanes_claim_is_paid_only_when_its_transfer_cannot_be_credited
"""London closes its lanes with frankfurt, which was only thought dead. Of its three transfers,
frankfurt has credited one, has refused one, and never comes to the last."""

from fixture import Network, expect, main, need, until
from steps import governors

LANE = "frankfurt/london"


def check():
    net = Network.local("reference,reference", replicas=1)
    opening = net.balance("london/1")

    def pay_out(claim, *flags):
        words = "limits", "pay-out", LANE, "--claim", claim, *governors(net, 0), *flags
        return net.run(*words, check=False)

    def is_void(*words):
        net.run("limits", *words, "--valid-for", 0, "--order", "late.order", "--key", net.key(0))
        deadline_ms = net.json("limits", "show", "late.order")["deadline_ms"]
        net.pay("london/2", "frankfurt/2", 1, "--wait")
        done = net.run("limits", "approve", "late.order", "--key", net.key(0, 1), check=False)
        (net.root / "late.order").unlink()
        return done.code == 1 and f"its deadline, {deadline_ms}" in done.stderr

    expect(is_void("pause", LANE), "an order was taken after its deadline")
    expect(is_void("close", LANE), "a closing was taken after its deadline")

    net.stop("ledger/1/0")
    net.pay("london/1", "frankfurt/1", 1)
    net.pay("london/1", "frankfurt/999999", 2)
    net.run("limits", "pause", LANE, *governors(net, 0))
    net.start("ledger/1/0")
    net.await_ready("ledger/1/0")
    until("the credit", lambda: net.balance("frankfurt/1") == opening + 1)
    net.pay("london/2", "frankfurt/2", 1, "--wait")
    net.run("limits", "pause", "london/frankfurt", *governors(net, 1))
    net.pay("london/1", "frankfurt/1", 4)
    net.run("limits", "close", LANE, "--from", 2, *governors(net, 0))
    claims = until("the claims", lambda: net.json("limits", "claims", LANE)["claims"])
    need([it["amount"] for it in claims] == ["1.00", "2.00", "1.00", "4.00"], claims)

    expect("has credited that transfer" in pay_out(0).stderr, "a delivered transfer was paid back")
    expect(pay_out(1).code == 0, "a refused transfer cannot be paid back")
    expect("can still credit" in pay_out(3).stderr, "a transfer on its way was paid back")
    net.run("limits", "close", "london/frankfurt", *governors(net, 1))
    expect(pay_out(3).code == 0, "a transfer that is never applied cannot be paid back")
    total = net.balance("london/1") + net.balance("frankfurt/1")
    expect(total == 2 * opening, f"the two accounts have {total}")


main(check)
