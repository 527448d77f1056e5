# test: a_lost_message_is_neither_displaced_nor_awaited_before_the_adoption
#   bug: api-7
"""Between a restore's order and its adoption, a lost payment that was delivered is called
`displaced`, and one that can never arrive gets "not yet". --control: ask after the adoption.
"""

from lib import CONTROL, main, need, say, until


def play(net):
    net.start("rr")

    def pay(count):
        return net.send(0, 7, *[dict(dst=1, to="9", amount=100, mark="x")] * count)

    def wrong(when, *paths):
        for path in paths:
            code, answer = net.ask(f"/v1/{path}")
            say(when, path, code, answer.get("stage") or answer.get("detail"))
            if "displaced" in (answer.get("stage") or answer.get("type", "")):
                yield f"{path} was applied with its own bytes, but is called displaced {when}"
            if code == 404:
                yield f"{path} is lost, but gets 404 {when}: {answer['detail']}"

    delivered = "messages/0/1/19", "messages/0/1/19/receipt", "ledgers/0/accounts/7/transactions/0"
    net.backup(0, "backup")
    pay(20)
    net.get("/v1/messages/0/1/19/receipt")
    net.run("nodes", "stop", "relayer/0")
    pay(1)
    net.lose_and_restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health`")
    bugs = [*wrong("before the order", *delivered)]
    said = net.recover(0, adopt=CONTROL)
    net.run("nodes", "start", "relayer/0")
    need(
        ("0/1/19", True)
        in [(it["message"], it["is_delivered"]) for it in said["lanes"][0]["report"]["lost"]],
        "0/1/19 is not listed",
    )
    net.show("status", "london/frankfurt/19")
    undelivered = "messages/0/1/20", "messages/0/1/20/receipt"
    return [*bugs, *wrong("after the order", *delivered, *undelivered)]


main(play)
