# test: a_new_stream_has_every_receipt_after_a_fork
#   bug: api-6
"""A stream that is opened AFTER a fork's recovery, on an honest gateway, leaves out the receipts
of new payments, and gives their numbers the outcomes of lost ones.

The trigger is one delivery with payments from both sides of the fork, as under load. Here the
relayer is down for a moment. `--control` keeps the fork, and lets the payment from before the
fork be delivered by itself.
"""

import itertools

from common import _OPENER, CONTROL, Net, json, until, verdict
from fixture import Disks
from tidewater import Client, MessageId, reported_genesis

with Net() as net:
    net.open(2)
    london = Disks(net.root, 0)

    def send(to, *more):
        return net.json(
            "send",
            "transfer",
            "--from",
            "london/1",
            "--to",
            to,
            "--amount",
            "100",
            *more,
            check=False,
        )

    if CONTROL:
        send("frankfurt/1", "--wait")
    net.run("nodes", "stop", "relayer/0")
    if not CONTROL:
        send("frankfurt/1")
    london.snapshot()
    last = [send("frankfurt/1") for _ in range(12)][-1]["message"]
    assert until(lambda: net.json("status", last).get("stage") == "certified")
    net.run("nodes", "start", "relayer/0")
    assert until(lambda: net.json("status", last).get("stage") == "applied")
    london.fork()
    london.be_adopted(1)
    new = [send(to, "--wait", "--timeout", 90) for to in ["frankfurt/nobody", "frankfurt/7"] * 5]
    end = MessageId.parse(new[-1]["message"]).sequence + 1

    receipts = []
    with _OPENER.open(f"{net.url}/v1/lanes/london/frankfurt/receipts?from=0", timeout=30) as stream:
        for line in itertools.islice(stream, 500):
            if line.startswith(b"data:"):
                receipts.append(json.loads(line[5:]))
                if receipts[-1]["end"] >= end:
                    break
    print(
        "the stream:", [f"{it['start']}..{it['end']} at height {it['height']}" for it in receipts]
    )
    client = Client(net.url, reported_genesis(net.url))
    followed = {
        it.message: it for it in itertools.islice(client.follow("london", "frankfurt"), end)
    }
    wrong = []
    for it in new:
        told, true = followed[MessageId.parse(it["message"])], it["receipt"]
        print(
            f"{it['message']} was {it['stage']} at height {true['height']}. `follow`: "
            f"{told.message} {told.refused or 'applied'} at {told.height}"
        )
        if not any(receipt["height"] == true["height"] for receipt in receipts):
            wrong.append(f"{it['message']} ({it['stage']})")
    verdict(not wrong, f"a new stream has no `problem`, and no receipt of {wrong}")
