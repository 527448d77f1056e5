# test: python_learns_the_outcome_of_a_payment_that_a_recovery_kept
#   bug: clients-34
"""Python learns the outcome of a payment that a recovery has kept. `--control` leaves out the restore. Needs sdk/python on PYTHONPATH."""

import sys

from common import SMALL, Net, shutil, until, verdict
from tidewater import Client, Key, Undecided, reported_genesis
from tidewater.transaction import Order, Send
from tidewater.units import address

with Net() as net:
    assert net.up(*SMALL)
    genesis = reported_genesis(net.url)
    client = Client(net.url, genesis)
    alice = client.faucet("london", Key.generate())
    payment = client.sign(alice, Send((Order(1, address(1), None, client.units.transfer("100", "EUR", "")),)))
    client.submit(payment)
    net.down()
    data = sorted(net.host.glob("data/ledger-0-*"))
    for folder in data:
        shutil.copytree(folder, net.root / folder.name)
    assert net.up()
    if "--control" not in sys.argv:
        net.run("send", "transfer", "--from", "london/1", "--to", "2/1", "--amount", "1", "--wait")
        until(lambda: False, 2)
        net.run("nodes", "stop", "ledger/0/0..3")
        for folder in data:
            shutil.rmtree(folder)
            shutil.copytree(net.root / folder.name, folder)
        net.run("nodes", "start", "ledger/0/0..3")
        assert until(lambda: "was restored" in net.run("health", check=False).stdout, 60)
        net.run("recovery", "propose", "plan.toml")
        for key in net.governors(0)[1::2]:
            net.run("recovery", "order", "plan.toml", "--key", key)
        assert until(lambda: net.run("balance", "london/1", check=False).returncode == 0, 60)
        net.reconcile(0)
    print("the payer holds", net.balance(f"london/{alice.number}"), "of 10000.00")
    outcomes = []
    for _ in range(3):
        try:
            outcomes.append(Client(net.url, genesis, patience_s=20).submit(payment))
        except Undecided as error:
            outcomes.append(error)
    print(*map(repr, outcomes), sep="\n")
    verdict(not isinstance(outcomes[-1], Undecided), "a payment that the ledger has kept is undecided for ever, through an honest gateway")
