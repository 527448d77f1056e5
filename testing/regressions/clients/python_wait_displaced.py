# test: python_calls_no_credited_payment_displaced
#   bug: clients-40
"""clients-40: while the source does not answer, Python's `wait` calls a credited payment displaced.

Needs sdk/python on PYTHONPATH. With --control london keeps running.
"""

import os
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from common import SMALL, Cut, Net, sys, until, verdict
from fixture import Disks
from tidewater import Client, Displaced, Key, reported_genesis

sys.excepthook = lambda *error: (traceback.print_exception(*error), sys.stdout.flush(), os._exit(2))
CONTROL = "--control" in sys.argv

with Net() as net:
    assert net.up(*SMALL, "--recovery-delay", 0)
    genesis = reported_genesis(net.url)
    alice = Client(net.url, genesis).faucet("london", Key.generate())
    london = Disks(net.root, 0)
    london.snapshot()
    net.down()
    link = Cut(net, ledger=1, replica=0)

    # Ten payments are made, and then lost in london's fork.
    assert net.up()
    client = Client(net.url, genesis)
    for _ in range(10):
        client.wait(client.pay(alice, "frankfurt/1", "1", "EUR"))
    until(lambda: False, 2)
    london.fork()

    # A new payment takes the number of one of them. One replica of frankfurt is cut off, and the others credit it.
    credited = float(net.balance("frankfurt/9"))
    message = Client(net.url, genesis).pay(alice, "frankfurt/9", "50", "EUR")
    assert message.id.sequence < 10
    link.cut()
    london.be_adopted(1, 2)
    assert until(lambda: float(net.balance("frankfurt/9")) == credited + 50)
    CONTROL or net.run("nodes", "stop", "ledger/0/0..3")

    def wait(_):
        try:
            return f"refused: {client.wait(message).refused}"
        except Displaced:
            return "displaced"
        except Exception as error:
            return type(error).__name__

    client = Client(net.url, genesis, patience_s=10)
    with ThreadPoolExecutor(5) as pool:
        answers = Counter(pool.map(wait, range(200)))
    print(f"frankfurt has credited {message.id}, and 200 calls of `wait` gave", dict(answers))
    verdict(not answers["displaced"], "Python's `wait` called a credited payment displaced")
