# test: a_gateway_that_knows_of_a_restore_gives_no_lost_receipt_while_the_source_is_silent
#   bug: clients-80
"""As receipt_of_a_lost_payment.py, but london falls silent after the new payment. A gateway that has seen london's new era, and has rightly said that the payment waits,
then gives it the lost payment's receipt. The payment is never credited.

--control: london keeps answering."""

from ops import CONTROL, http, main, need, say, until


def play(net):
    net.start()
    pay = lambda *flags: net.json("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", 500, *flags, check=False)
    net.backup(0, "backup")
    # The new era's lane begins with a few announcements.
    for _ in range(10):
        need(pay("--wait").get("receipt"), "a payment")
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0), net.reconcile("plan.toml", 0)

    opening = net.money("frankfurt/1")
    url = f"{net.url}/v1/messages/{need(pay().get('message'), 'the new payment')}"
    need(until(lambda: http(url)[1].get("stage") in ("final", "certified"), 60), "the gateway did not say that the payment waits")
    CONTROL or net.run("nodes", "stop", "ledger/0/0..3")
    stage, (code, _) = http(url)[1].get("stage"), http(f"{url}/receipt")
    say("its stage is", stage, "and its receipt's status", code)
    need(net.money("frankfurt/1") == opening, "the payee was credited")
    return ["a gateway that knew of the restore gave the lost payment's receipt"] * (stage == "applied" or code == 200)


main(play)
