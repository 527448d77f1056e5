# test: heavy::a_ledger_whose_peer_is_a_chain_is_succeeded
"""London is a chain. Frankfurt ends with payments both ways after its backup, and two on their way
from the chain, of which one is for nobody."""

import threading
import time

from fixture import Network, expect, main
from steps import euros, write_file


def approve_everything(net):
    """Plays the chain's owner."""
    while net.root.exists():
        net.run("evm", "approve", "london", "--all", check=False)
        time.sleep(1)


def check():
    net = Network.local("evm,reference", replicas=1)
    threading.Thread(target=approve_everything, args=[net], daemon=True).start()
    opening, payer = net.balance("frankfurt/1"), net.balance("london/2")
    net.run("backup", "backup", "--ledger", "frankfurt")
    net.pay("frankfurt/1", "london/1", 5, "--wait")
    net.pay("london/2", "frankfurt/2", 7, "--wait")
    net.stop("ledger/1/0")
    net.pay("london/2", "frankfurt/2", 20)
    net.pay("london/2", "frankfurt/999999", 40)

    file = write_file(net, "frankfurt", "madrid", {"london": 0}, "--copy", "backup")
    gains = {it: euros(file)[it] / 100 - float(opening) for it in "12"}
    expect(gains == {"1": -5, "2": 27}, f"the accounts have gained {gains}")
    expect(not file["suspense"] and len(file["made"]) == 1, f"the file has {file}")
    expect(net.balance("london/2") == payer - 27, "the payment to nobody was not paid back")
    net.run("ledger", "check", "madrid.succession/for-london.json")

    words = "ledger", "succeed", "london", "--as", "leeds", "--copy", "backup"
    done = net.run(*words, check=False)
    expect(done.code == 1 and "leaving.md" in done.stderr, f"a chain gets no advice: {done.text}")


main(check)
