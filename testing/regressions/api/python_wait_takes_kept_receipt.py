# test: python_wait_takes_a_receipt_that_a_fork_kept
#   bug: python-wait-kept
"""After its destination's fork, Python's `wait` raises for a payment that both branches have.

The gateway is honest. `--control` leaves out the fork.
"""

import time

from common import CONTROL, Net, verdict
from fixture import Disks
from tidewater import Client, Key, VerifyError, reported_genesis

with Net() as net:
    net.open(2)
    frankfurt = Disks(net.root, 1)
    client = Client(net.url, reported_genesis(net.url))
    message = client.pay(client.faucet("london", Key.generate()), "frankfurt/7", "1.00", "EUR")
    before = client.wait(message)
    net.pay("london/1", "frankfurt/1")
    frankfurt.snapshot()
    net.pay("frankfurt/1", "london/1")
    # A client may take a receipt of the last few seconds without a look at its era.
    time.sleep(6)
    if not CONTROL:
        frankfurt.fork()
        frankfurt.be_adopted(0)
    net.pay("london/1", "frankfurt/1")
    try:
        after = Client(net.url, client.genesis).wait(message)
    except VerifyError as error:
        after = error
    verdict(after == before, f"`wait` gave {before!r}, and after the fork {after!r}")
