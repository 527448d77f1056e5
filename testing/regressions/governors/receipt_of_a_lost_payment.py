# test: a_payment_does_not_get_the_receipt_of_an_equal_one_that_a_restore_lost
#   bug: governors-91
"""london is restored and reconciled, and frankfurt has yet to adopt that. A new payment has the number and the bytes of a lost one, as a standing order's has.
`send --wait`, `status` and `proof` give it the lost payment's receipt: it is called applied, and proved delivered, before frankfurt can apply it. It is then refunded.

--control: the new payment has another amount."""

from ops import CONTROL, main, need, say, until


def play(net):
    net.start()
    pay = lambda amount, *flags: net.json("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", amount, *flags, check=False)
    net.backup(0, "backup")
    # The new era's lane begins with a few announcements.
    for _ in range(10):
        need(pay(500, "--wait").get("receipt"), "a payment")
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0), net.reconcile("plan.toml", 0)

    opening = net.money("frankfurt/1")
    name = need(pay(501 if CONTROL else 500).get("message"), "the new payment")
    stage = net.json("status", name, check=False).get("stage")
    net.show("status", name), net.show("proof", name, "--out", "new.proof")
    is_proved = net.show("verify", "new.proof", "--network", net.dir / "network.toml").returncode == 0

    net.run("limits", "set", "london/frankfurt", "--asset", "EUR", "--cap", 0, *net.governors(1))
    net.adopt("plan.toml", 1, "london")
    need(until(lambda: net.json("status", name, check=False).get("stage") in ("refunded", "suspended"), 60), "the payment was not refunded")
    need(net.money("frankfurt/1") == opening, "the payee was credited")
    say("its stage had been", stage)
    return ["a payment that was never credited was called applied"] * (stage == "applied") + ["`verify` said that it was delivered"] * is_proved


main(play)
