# test: heavy::a_restored_ledger_refunds_again_although_a_newcomer_is_gone
#   bug: ycore-3
"""ycore-3: a ledger that is gone must not keep a restored one from refunding (P26, P27, P327).

new-york joins, opens no lane, and is marked as gone. frankfurt is later backed up and restored.
It can never reconcile with new-york, so it goes on without, and closes those lanes. london then
pays a mistyped account. --control: new-york goes on running.
"""

from lib import CONTROL, main, need, say, until
from runbooks import Runbooks


def play(net):
    books = Runbooks(net, "rr", "open = true")
    books.join(2)
    if not CONTROL:
        books.stop_for_good(2)
    books.deliver(0, 1)
    net.backup(1, "backup")
    books.deliver(0, 1)
    net.lose_and_restore(1, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "no loss was seen")
    books.do("recovery", "propose", "plan.toml")
    net.both(1, "order", "plan.toml")
    if not CONTROL:
        net.both(1, "reconcile", "plan.toml", "--without", "new-york")
    for governor in 0, 1:
        done = net.show("recovery", "reconcile", "plan.toml", "--key", net.key(1, governor))
    if done.returncode != 0:
        yield "`reconcile` fails for a gone ledger, although the governors went on without it"
        return
    net.both(0, "adopt", "plan.toml", "--from", "frankfurt")
    books.do("limits", "close", "new-york/frankfurt", *net.governors(1))
    books.deliver(0, 1)

    opening = books.balance(0, 1)
    mistyped = books.send(0, 1, "9999", 10000)
    need(until(lambda: net.ask(f"/v1/messages/{mistyped}/receipt")[0] == 200, 60), "no receipt")
    need(until(lambda: net.get(f"/v1/messages/{mistyped}")["source_outcome"], 60), "no outcome")
    until(lambda: books.balance(0, 1) == opening, 30)
    net.show("status", mistyped)
    net.show("limits", "claims", "london/frankfurt")
    say("missing:", missing := opening - books.balance(0, 1))
    if missing:
        yield f"a payment to an account that never existed is {books.stage(mistyped)}, not refunded"


main(lambda net: list(play(net)))
