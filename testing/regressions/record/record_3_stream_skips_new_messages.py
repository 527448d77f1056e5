"""After its source's restore, a stream leaves out the receipts of new messages, and shows refused
ones' numbers as applied.

The backup holds a message that was not delivered yet, so one receipt covers both it and later
messages, which the restore loses. --control: that message is delivered before the later ones are
sent.
"""

import time

import tidewater
from lib import CONTROL, main, need, say


def play(net):
    net.start("rr")

    def pay(to, count):
        return net.send(0, 7, *[dict(dst=1, to=to, amount=100, mark="x")] * count)

    CONTROL or net.run("nodes", "stop", "relayer/0")
    pay("9", 1)
    net.backup(0, "backup")
    CONTROL and net.get("/v1/messages/0/1/0/receipt")
    pay("9", 30)
    CONTROL or (time.sleep(0.5), net.run("nodes", "start", "relayer/0"))
    net.get("/v1/messages/0/1/30/receipt")
    net.lose_and_restore(0, "backup")
    net.recover(0)
    span = pay("nobody", 5)["spans"][0]
    refused = list(range(span["start"], span["end"]))
    need(net.drained(), "the lanes")
    end = pay("9", 40)["spans"][0]["end"]
    need(net.drained(), "the lanes")
    say("their statuses:", {f"{n}@1": net.get(f"/v1/messages/0/1/{n}@1")["stage"] for n in refused})
    events = net.stream("/v1/lanes/london/frankfurt/receipts?from=0")
    say(
        "a new stream from 0:",
        [
            (name, it.get("start"), it.get("end"), [r["sequence"] for r in it.get("refusals", [])])
            for name, it in events
        ],
    )
    if any(name == "problem" for name, _ in events):
        return []
    shown, followed = [r["sequence"] for _, it in events for r in it["refusals"]], []
    with tidewater.Client(net.url, tidewater.reported_genesis(net.url), patience_s=10) as client:
        for outcome in client.follow("london", "frankfurt", start=0):
            outcome.refused and followed.append(outcome.message.sequence)
            if outcome.message.sequence == end - 1:
                break
    return [
        f"{who} reaches the lane's end without the refusals of {refused} in era 1"
        for who, got in (("the stream", shown), ("Python's `follow`", followed))
        if got != refused
    ]


main(play)
