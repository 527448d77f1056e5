# test: a_payment_that_had_a_receipt_is_never_called_not_yet
#   bug: record-2
"""After a restore, the look-up by account and nonce says "not yet", for ever, of a payment that was
made.

--control: the backup is made after the payment, and only another account's payment is lost.
"""

from lib import CONTROL, main, need, say, short


def play(net):
    net.start("rr")
    CONTROL or net.backup(0, "backup")
    receipt = net.send(0, 7, dict(dst=1, to="9", amount=50000, mark="invoice-1"))
    net.get("/v1/messages/0/1/0/receipt")
    net.get(path := "/v1/ledgers/london/accounts/7/transactions/0")
    CONTROL and net.backup(0, "backup")
    net.send(0, 8, dict(dst=1, to="8", amount=1, mark="other"))
    net.get("/v1/messages/0/1/1/receipt")
    net.lose_and_restore(0, "backup")
    net.recover(0)
    need(net.drained(), "the lanes")
    payer, payee = (
        net.json("balance", it)["balances"]["EUR"] for it in ("london/7", "frankfurt/9")
    )
    need((payer, payee) == ("9999999500.00", "10000000500.00"), "the payment was not made")
    say("by its id:", short(net.ask(f"/v1/transactions/{receipt['id']}")))
    code, answer = net.ask(path)
    say("by its account and nonce:", code, short(answer))
    return [
        f"a payment that had a receipt, and is debited and credited, gets 404 {answer.get('type')}"
    ] * (code == 404)


main(play)
