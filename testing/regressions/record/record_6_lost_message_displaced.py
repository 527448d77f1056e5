"""Between a restore's order and its adoption, a lost payment that was delivered is called
`displaced`, and one that can never arrive gets "not yet". --control: ask after the adoption.
"""

import time

from lib import CONTROL, main, need, say


def play(net):
    net.start("rr")

    def pay(count):
        return net.send(0, 7, *[dict(dst=1, to="9", amount=100, mark="x")] * count)

    net.backup(0, "backup")
    pay(20)
    net.get("/v1/messages/0/1/19/receipt")
    net.run("nodes", "stop", "relayer/0")
    pay(1)
    net.lose_and_restore(0, "backup")
    said = net.recover(0, adopt=CONTROL)
    net.run("nodes", "start", "relayer/0")
    time.sleep(2)
    need(
        ("0/1/19", True)
        in [(it["message"], it["is_delivered"]) for it in said["lanes"][0]["report"]["lost"]],
        "0/1/19 is not listed",
    )
    answers = {
        it: net.ask(f"/v1/messages/0/1/{it}") for it in ("19", "19/receipt", "20", "20/receipt")
    }
    [say(it, code, a.get("stage") or a.get("detail")) for it, (code, a) in answers.items()]
    net.show("status", "london/frankfurt/19")
    return [
        f"0/1/{it} was applied with its own bytes, and is debited, but is called displaced"
        for it, (_, a) in answers.items()
        if "displaced" in (a.get("stage") or a.get("type", ""))
    ] + [
        f"0/1/{it} can never come, but gets 404: {a['detail']}"
        for it, (code, a) in answers.items()
        if code == 404
    ]


main(play)
