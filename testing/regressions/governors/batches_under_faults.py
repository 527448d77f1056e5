# soak: batches_with_repeats_and_junk_pay_once_while_replicas_fail
"""P156: batches with repeats, rivals for a nonce, bad signatures and junk, while replicas fail."""

import collections
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from load import ACCOUNTS, OPENING, Faults, Gateway, Load, tagged, u
from nacl.signing import SigningKey
from ops import main, need, say

SECONDS = 40


def sign(load, ledger, account, nonce, amount):
    key = SigningKey(tagged("tidewater/faucet/account", load.faucet + u(2, ledger) + u(8, account)))
    request = u(2, 1 - ledger) + b"\x0210\0\0" + u(4, 0) + u(16, amount) + u(4, 0)
    body = u(2, ledger) + u(8, account) + u(8, nonce) + bytes(key.verify_key)
    body += b"\0\0" + u(4, 1) + request
    return body + key.sign(b"\0" + tagged("tidewater/transaction/2", load.network + body)).signature


def decide(gateway, batch):
    """Posts the whole batch until each has had an answer, and returns all of those."""
    answers = collections.defaultdict(set)
    while len(answers) < len(set(batch)):
        status, reply = gateway.ask("/v1/batches", {"transactions": [it.hex() for it in batch]})
        need(status in (0, 200, 503), reply)
        for body, it in zip(batch, reply["results"], strict=True) if status == 200 else ():
            if receipt := it["receipt"]:
                answers[body].add((receipt["height"], receipt["spans"][0]["start"]))
            elif it["problem"]["status"] != 503:
                answers[body].add(it["problem"]["type"])
    return answers


def pay(load, account):
    gateway, draw, end = Gateway(load.net), random.Random(account), time.time() + SECONDS
    for first in itertools.takewhile(lambda _: time.time() < end, itertools.count(0, 5)):
        places = list(itertools.product((0, 1), range(first, first + 5)))
        rivals = [[sign(load, at, account, nonce, it) for it in (1, 2)] for at, nonce in places]
        bad = [b"junk", sign(load, 0, account, first, 3)[:-64] + rivals[0][0][-64:]]
        batch = [*bad, *itertools.chain(*rivals, *rivals)]
        draw.shuffle(batch)
        answers, again = decide(gateway, batch), decide(gateway, batch)
        if answers != again or any(len(it) > 1 for it in answers.values()):
            yield f"P37: answers changed from {list(answers.values())} to {list(again.values())}"
        paid = {body: it for body, (it, *_) in answers.items() if isinstance(it, tuple)}
        if any(it in paid for it in bad):
            yield "P22: an invalid transaction has a receipt"
        for (ledger, nonce), pair in zip(places, rivals, strict=True):
            winners = [(amount, paid[it][1]) for amount, it in enumerate(pair, 1) if it in paid]
            if len(winners) != 1:
                yield f"P23: nonce {nonce} of {ledger}/{account} has the receipts {winners}"
            ends = {"source": ledger, "destination": 1 - ledger, "payer": account, "payee": "10"}
            load.sent += [{**ends, "amount": it[0], "sequence": it[1]} for it in winners]


def play(net):
    net.start()
    load, faults = Load(net, []), Faults(net, r"ledger/\d/\d|relayer/0")
    load.opening = {0: OPENING, 1: OPENING}
    with ThreadPoolExecutor(len(ACCOUNTS)) as pool:
        found = list(pool.map(lambda it: list(pay(load, it)), ACCOUNTS))
    faults.stop()
    say("the load has ended")
    return [*itertools.chain(*found), *load.check()]


main(play)
