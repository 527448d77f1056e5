# test: a_gateway_gives_no_receipt_from_memory_that_a_fork_has_replaced
"""A client keeps polling a lane, so the gateway has its receipts in memory. Then london forks.

A new payment, which frankfurt will refuse, has the number of a lost one that it credited. No poll
and no new stream may give the new payment the lost one's outcome, before the adoption or after it.
"""

import json
import threading
import time
import urllib.request
from typing import Any

from fixture import Disks, Network, expect, main, need, until

LOST = 5
REPEATS = 20


def first_event(url: str) -> Any:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as stream:
        return next(json.loads(it[5:]) for it in stream if it.startswith(b"data:"))


def check() -> None:
    net = Network.local("reference,reference", replicas=1, recovery_delay=0)
    london, is_done = Disks(net.root, 0), threading.Event()
    london.snapshot()
    lost = [net.pay("london/1", "frankfurt/1", 500, "--wait") for _ in range(LOST)]

    def poll() -> None:
        while not is_done.is_set():
            for message in lost:
                net.get(f"/v1/messages/{message}/receipt?any_bytes=true")
            time.sleep(0.05)

    def answers(name: str, query: str = "") -> list[Any]:
        return [net.get(f"/v1/messages/{name}/receipt{query}") for _ in range(REPEATS)]

    (poller := threading.Thread(target=poll, daemon=True)).start()
    need(all(code == 200 for it in lost for code, _ in answers(it)), "a receipt is missing")
    london.fork()
    message = net.pay("london/1", "frankfurt/nobody", 7)
    number = message.partition("@")[0]
    need(number in lost, f"{message} has a new number")
    for query in "", "?any_bytes=true":
        found = [it for code, it in answers(message, query) if code == 200]
        expect(not found, f"before the adoption {message} has the receipt {found[:1]}")

    london.be_adopted(1)
    until("the refusal", lambda: net.get(f"/v1/messages/{message}/receipt")[0] == 200)
    for name, query in (message, ""), (message, "?any_bytes=true"), (number, "?any_bytes=true"):
        wrong = [it for code, it in answers(name, query) if code != 200 or not it["refusals"]]
        expect(not wrong, f"after the adoption {name}{query} gets {wrong[:1]}")
    expect(all(code != 200 for code, _ in answers(number)), "an ambiguous id has a receipt")
    lane, sequence = number.rsplit("/", 1)
    event = first_event(f"{net.url}/v1/lanes/{lane}/receipts?from={sequence}")
    expect(event.get("refusals"), f"a new stream begins with {event}")
    is_done.set()
    poller.join()


main(check)
