# test: a_stream_of_receipts_tells_of_a_restore
#   bug: known-23
"""A reader of a lane's receipts is told of a restore, and a client that stays open can pay after it. Needs sdk/python on PYTHONPATH."""

import threading

from common import SMALL, Net, shutil, until, verdict
from tidewater import Client, Key, reported_genesis

with Net() as net:
    assert net.up(*SMALL)
    genesis = reported_genesis(net.url)
    alice = Client(net.url, genesis).faucet("london", Key.generate())
    net.down()
    data = sorted(net.host.glob("data/ledger-0-*"))
    for folder in data:
        shutil.copytree(folder, net.root / folder.name)
    assert net.up()
    client, seen, errors = Client(net.url, genesis), [], []

    def read():
        try:
            seen.extend(it.message.sequence for it in Client(net.url, genesis).follow("london", "frankfurt"))
        except Exception as error:
            errors.append(getattr(error, "kind", error))

    threading.Thread(target=read, daemon=True).start()
    for _ in range(12):
        client.wait(client.pay(alice, "frankfurt/1", "1", "EUR"))
    assert until(lambda: len(seen) == 12, 60)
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
    for key in net.governors(1)[1::2]:
        net.run("recovery", "adopt", "plan.toml", "--from", "london", "--key", key)
    message = client.pay(alice, "frankfurt/1", "50", "EUR")
    client.wait(message)
    until(lambda: errors, 30)
    print(f"{message.id} was applied. The reader has seen", seen, "and", errors)
    verdict(errors == ["recovered"], "a stream of receipts passes over a reused number without a word")
