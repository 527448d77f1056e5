# test: heavy::a_flood_pushes_out_no_record_that_another_ledgers_restore_needs
#   bug: agent-3
"""london is backed up under load, and pays on. new-york floods frankfurt, which prunes its blocks.

Each of frankfurt's disks is replaced, and london is then destroyed. Its books must end exact,
with five commands and no statement.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from ops import all_have_started, main, need, until
from tidewater import Client, Key, Notice, Order, reported_genesis
from tidewater.transaction import Send


def play(net):
    def exchange():
        for source, destination, amount in [("london", "frankfurt", 7), ("frankfurt", "london", 1)]:
            accounts = ["--from", f"{source}/1", "--to", f"{destination}/1"]
            net.run("send", "transfer", *accounts, "--amount", amount, "--wait")

    def balances():
        return [net.money(it) for it in ("london/1", "frankfurt/1")]

    def flood(client, account):
        client.execute(account, Send((Order(1, b"39", None, Notice(bytes(16_000))),) * 12))
        return not any(net.host.glob("data/ledger-1-*/store/blocks-0-1-*"))

    net.start("snapshot_ms = 1000", ledgers=3, retention=2, keep="keep_bytes = 4_000_000")
    exchange()
    with ThreadPoolExecutor(1) as pool:
        load = [pool.submit(exchange) for _ in range(10)]
        net.run("backup", "backups", "--ledger", "london")
        for it in load:
            it.result()
    exchange()
    expected = balances()
    with Client(net.url, reported_genesis(net.url)) as client:
        flooder = client.faucet("new-york", Key.generate())
        need(any(flood(client, flooder) for _ in range(1000)), "frankfurt has pruned nothing")
    for replica in range(4):
        net.run("nodes", "stop", f"ledger/1/{replica}")
        shutil.rmtree(net.host / f"data/ledger-1-{replica}")
        net.run("nodes", "start", f"ledger/1/{replica}")
        need(all_have_started(net.host), "the new disk")
    if net.json("health", "--lane", "london/frankfurt").get("archived") != 0:
        return ["`health` shows no archive of the quiet lane"]
    net.run("nodes", "stop", "ledger/0/0..3")
    for folder in net.host.glob("data/ledger-0-*"):
        shutil.rmtree(folder)

    net.run("restore", "backups", "--ledger", "london")
    net.run("nodes", "start", "ledger/0/0..3")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 120), "the restore")
    net.run("recovery", "propose", "plan.toml")
    net.order("plan.toml", 0)
    said = net.reconcile("plan.toml", 0, run=net.json)

    net.adopt("plan.toml", 1, "london")
    if not all(it["report"]["is_complete"] for it in said["lanes"]):
        return ["the list of a quiet lane is incomplete"]
    need(net.pays("london", "frankfurt", 60) and net.pays("frankfurt", "london", 60), "the lanes")
    return [f"the balances are {balances()}, and not {expected}"] * (balances() != expected)


main(play)
