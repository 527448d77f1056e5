# test: a_stream_of_receipts_tells_of_a_fork
#   bug: known-23
"""A reader of a lane's receipts is told of a fork's recovery, and a client that stays open can pay after it. Needs sdk/python on PYTHONPATH."""

import threading

from common import SMALL, Net, until, verdict
from fixture import Disks
from tidewater import Client, Key, reported_genesis

with Net() as net:
    assert net.up(*SMALL, "--recovery-delay", 0)
    genesis = reported_genesis(net.url)
    alice = Client(net.url, genesis).faucet("london", Key.generate())
    london = Disks(net.root, 0)
    london.snapshot()
    client, seen, errors = Client(net.url, genesis), [], []

    def read():
        try:
            seen.extend(it.message.sequence for it in Client(net.url, genesis).follow("london", "frankfurt"))
        except Exception as error:
            errors.append(getattr(error, "kind", error))

    threading.Thread(target=read, daemon=True).start()
    for _ in range(12):
        client.wait(client.pay(alice, "frankfurt/1", "1", "EUR"))
    assert until(lambda: len(seen) == 12)
    london.fork()
    london.be_adopted(1)
    message = client.pay(alice, "frankfurt/1", "50", "EUR")
    client.wait(message)
    until(lambda: errors, 30)
    print(f"{message.id} was applied. The reader has seen", seen, "and", errors)
    verdict(errors == ["recovered"], "a stream of receipts passes over a reused number without a word")
