# test: a_private_ledger_is_reconciled_with_only_its_own_keys
"""London is restored, and debits its lost payments to a reference ledger and to a database again.

Each ledger's governors have only the network file and their keys, which may read no other ledger's
blocks.
"""

import random
import shutil

from ops import is_free, main, need, until

NAMES = ["london", "frankfurt", "new-york"]


def start(net):
    starts = random.sample(range(2000, 7000, 125), 40)
    first = next(it for it in starts if all(map(is_free, range(it, it + 125))))
    nodes = ["ledger/0..1/0..3", "ledger/2/0", "database/2", "validator/0..3", "relayer/0"]
    (net.root / "topology.toml").write_text(
        "single_copy = true\n"
        "accounts = 300\n[parameters]\ncheckpoint_ms = 100\n[ledger.2]\nkind = 'postgres'\n"
        f"[[host]]\nname = 'local'\naddress = '127.0.0.1'\nfirst_port = {first}\nnodes = {nodes}\n"
    )
    net.run("init", "topology.toml")
    need(net.up(), "up")
    for name in [*NAMES, "reader"]:
        (net.root / name).mkdir()
        shutil.copy(net.dir / "network.toml", net.root / name)
    shutil.copy(net.key(0, 2), net.root / "reader/client.key")


def play(net):
    def at(name):
        return lambda *words: net.run(*words, "--dir", name)

    start(net)
    net.backup(0, "backup")
    for to in NAMES[1:] * 2:
        net.run(
            "send", "transfer", "--from", "london/1", "--to", f"{to}/2", "--amount", 5, "--wait"
        )
    paid = net.money("london/1")
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "no restore")
    refused = net.run(
        "recovery", "examine", "frankfurt", "--from", "new-york", "--dir", "reader", check=False
    )
    need("[access.frankfurt]" in refused.stderr, "london may read frankfurt's blocks")

    at("london")("recovery", "propose", "plan.toml")
    net.order("plan.toml", 0, run=at("london"))
    net.reconcile("plan.toml", 0, run=at("london"))
    for ledger in (1, 2):
        net.adopt("plan.toml", ledger, "london", run=at(NAMES[ledger]))
    at("frankfurt")("limits", "set", "london/frankfurt", "--cap", 5000, *net.governors(1))
    bugs = [f"no payment arrives at {to}" for to in NAMES[1:] if not net.pays("london", to, 120)]
    return bugs + ["the lost payments were not debited once"] * (net.money("london/1") != paid)


main(play)
