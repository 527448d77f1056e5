# test: python_learns_the_outcome_of_a_payment_that_a_recovery_kept
#   bug: clients-34
"""Python learns the outcome of a payment that a recovery has kept. `--control` leaves out the fork. Needs sdk/python on PYTHONPATH."""

import sys

from common import SMALL, Net, until, verdict
from fixture import Disks
from tidewater import Client, Key, Undecided, reported_genesis
from tidewater.transaction import Order, Send
from tidewater.units import address

with Net() as net:
    assert net.up(*SMALL, "--recovery-delay", 0)
    genesis = reported_genesis(net.url)
    client = Client(net.url, genesis)
    alice = client.faucet("london", Key.generate())
    payment = client.sign(alice, Send((Order(1, address(1), None, client.units.transfer("100", "EUR", "")),)))
    client.submit(payment)
    london = Disks(net.root, 0)
    london.snapshot()
    if "--control" not in sys.argv:
        net.run("send", "transfer", "--from", "london/1", "--to", "2/1", "--amount", "1", "--wait")
        until(lambda: False, 2)
        london.fork()
    print("the payer holds", net.balance(f"london/{alice.number}"), "of 10000.00")
    outcomes = []
    for _ in range(3):
        try:
            outcomes.append(Client(net.url, genesis, patience_s=20).submit(payment))
        except Undecided as error:
            outcomes.append(error)
    print(*map(repr, outcomes), sep="\n")
    verdict(not isinstance(outcomes[-1], Undecided), "a payment that the ledger has kept is undecided for ever, through an honest gateway")
