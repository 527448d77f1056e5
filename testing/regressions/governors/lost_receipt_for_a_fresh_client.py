# test: a_client_that_has_not_heard_of_a_restore_gives_no_lost_receipt
#   bug: clients-81
"""What remains of governors-91. As receipt_of_a_lost_payment.py, but london is silent when `status` asks, so the command has not heard of the restore.
It calls the new payment applied, with the receipt of the lost one.

--control: london keeps answering."""

from ops import CONTROL, main, need, until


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
    name = need(pay().get("message"), "the new payment")
    CONTROL or net.run("nodes", "stop", "ledger/0/0..3")
    is_called_applied = until(lambda: net.json("status", name, check=False).get("stage") == "applied", 60)
    need(net.money("frankfurt/1") == opening, "the payee was credited")
    return ["a payment that was not credited was called applied"] * bool(is_called_applied)


main(play)
