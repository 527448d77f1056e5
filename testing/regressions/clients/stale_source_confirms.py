# test: one_stale_replica_of_a_source_makes_no_payment_displaced
#   bug: clients-50
"""clients-50: one source replica with the lost history "confirms" the lost bytes, so Python's `wait`
calls a payment displaced that is then credited.

Needs sdk/python on PYTHONPATH. With --control that replica stays paused.
"""

import os
import traceback

from common import SMALL, Net, http, signal, sys, until, verdict
from fixture import Disks
from tidewater import Client, Displaced, Key, reported_genesis

sys.excepthook = lambda *error: (traceback.print_exception(*error), sys.stdout.flush(), os._exit(2))
CONTROL = "--control" in sys.argv

with Net() as net:
    assert net.up(*SMALL, "--recovery-delay", 0)
    genesis = reported_genesis(net.url)
    alice = Client(net.url, genesis).faucet("london", Key.generate())
    london = Disks(net.root, 0, range(3))
    london.snapshot()

    # Ten payments are made, and then lost in a fork of three of london's replicas. The fourth replica is paused.
    client = Client(net.url, genesis)
    for _ in range(10):
        client.wait(client.pay(alice, "frankfurt/1", "1", "EUR"))
    until(lambda: False, 2)
    stale = net.pid("ledger/0/3")
    os.kill(stale, signal.SIGSTOP)
    london.fork()

    # A new payment takes the number of one of them. Then the three go down, and the fourth goes on.
    credited = float(net.balance("frankfurt/9"))
    message = Client(net.url, genesis).pay(alice, "frankfurt/9", "50", "EUR")
    assert message.id.sequence < 10
    until(lambda: False, 2)
    net.run("nodes", "stop", "ledger/0/0..2")
    CONTROL or os.kill(stale, signal.SIGCONT)
    until(lambda: False, 3)

    def wait(url):
        try:
            return f"refused: {Client(url, genesis, patience_s=10).wait(message).refused}"
        except Displaced:
            return "displaced"
        except Exception as error:
            return type(error).__name__

    answers = []
    for name, url in ("a new gateway", net.explorer()[1]), ("the running gateway", net.url):
        answers.append(wait(url))
        code = http(f"{url}/v1/messages/{message.id}/receipt?confirmed=true")[0]
        print(f"{name}: `wait` gave {answers[-1]}, and confirmed=true gave {code}")

    os.kill(stale, signal.SIGKILL)
    net.run("nodes", "stop", "ledger/0/3", check=False)
    net.run("nodes", "start", "ledger/0/0..2")
    assert until(lambda: net.run("balance", "london/1", check=False).returncode == 0)
    london.be_adopted(1, 2)
    assert until(lambda: float(net.balance("frankfurt/9")) == credited + 50)
    print(f"frankfurt has credited {message.id}, and `wait` now gives", wait(net.url))
    verdict("displaced" not in answers, "a stale source replica made `wait` call a payment displaced that was then credited")
