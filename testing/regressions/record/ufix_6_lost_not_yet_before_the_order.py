# test: a_lost_message_is_not_called_pending_before_the_order
#   bug: ufix-6
"""Until its order, a restored ledger's lost message must not get 404 "not yet".

--control: ask after the order and its adoption.
"""

from lib import CONTROL, main, need, until


def play(net):
    net.start("rr")
    net.backup(0, "backup")
    payment = dict(dst=1, to="9", amount=100, mark="x")
    net.send(0, 7, payment)
    net.get("/v1/messages/0/1/0/receipt")
    net.run("nodes", "stop", "relayer/0")
    net.send(0, 7, payment)
    net.lose_and_restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health`")
    CONTROL and net.recover(0)
    answers = {
        it: net.ask(f"/v1/messages/0/1/1/{it}") for it in ("receipt", "receipt?confirmed=true")
    }
    return [f"a lost message's {it} gets 404" for it, (code, _) in answers.items() if code == 404]


main(play)
