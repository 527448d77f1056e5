# test: heavy::a_restored_ledger_refunds_again_although_a_newcomer_is_gone
#   bug: ycore-3
"""ycore-3: a ledger that is gone must not keep a restored one from refunding (P26, P27, P327).

new-york joins, opens no lane, and is marked as gone. frankfurt is later backed up and restored,
and goes on by its operator's word. london then pays a mistyped account.
--control: new-york goes on running.
"""

from fixture import Disks
from lib import CONTROL, main, need, say, until
from runbooks import Runbooks


def play(net):
    books = Runbooks(net, "rr", "open = true")
    books.join(2)
    if not CONTROL:
        books.stop_for_good(2)
    books.deliver(0, 1)
    net.backup(1, "backup")
    books.deliver_and_confirm(0, 1)
    with Disks(net.root, 1).refusing("backup"):
        pass
    books.do("limits", "close", "new-york/frankfurt", *net.governors(1))
    books.deliver(0, 1)

    opening = books.balance(0, 1)
    mistyped = books.send(0, 1, "9999", 10000)
    need(until(lambda: net.ask(f"/v1/messages/{mistyped}/receipt")[0] == 200), "no receipt")
    need(until(lambda: net.get(f"/v1/messages/{mistyped}")["source_outcome"]), "no outcome")
    until(lambda: books.balance(0, 1) == opening, 30)
    net.show("status", mistyped)
    net.show("limits", "claims", "london/frankfurt")
    say("missing:", missing := opening - books.balance(0, 1))
    if missing:
        yield f"a payment to an account that never existed is {books.stage(mistyped)}, not refunded"


main(lambda net: list(play(net)))
