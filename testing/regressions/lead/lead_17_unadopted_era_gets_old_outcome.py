# test: a_lost_payment_of_an_unadopted_era_gets_no_older_outcome
"""A lost `N@1` is called delivered, with the outcome of an older `N`.

London is restored from Monday's backup, and sends N@1. Before any adoption it is restored from
Tuesday's, which has an N.

--control: the second restore is from Monday's backup too.
"""

import time

from common import CONTROL, main, need, say, until


def play(net):
    net.start()
    net.run("backup", "monday")
    for _ in range(12):
        net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.run("backup", "tuesday")
    net.lose_and_restore(0, "monday")
    net.recover(0, "first.toml", adopters=[])
    opening = net.money("frankfurt/2")
    message = net.pay("london/2", "frankfurt/2", 500)
    time.sleep(2)
    net.lose_and_restore(0, "monday" if CONTROL else "tuesday")
    net.recover(0, "second.toml", adopters=[1])
    later = net.pay("london/3", "frankfurt/3", 3, "--wait")
    need(
        until(lambda: "has learnt" in net.run("status", later).text, 30),
        "london learns no outcomes",
    )
    need(net.money("frankfurt/2") == opening, "the payment was not lost")

    wrong = [it for it in ("status", "proof") if "delivered" in net.show(it, message).text]
    say("the gateway says:", net.ask(f"/v1/messages/{message}/receipt"))
    return [f"nobody got the 500 EUR of {message}, and {wrong} call it delivered"] * bool(wrong)


main(play)
