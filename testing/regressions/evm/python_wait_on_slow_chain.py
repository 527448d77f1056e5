# test: heavy::python_wait_takes_the_receipt_of_a_chain_with_slow_finality
#   bug: python-wait-chain
"""Python's `wait` times out for an applied payment, if finality is slower than `patience_s`.

A block of this chain is final after 16 s. It needs anvil on the PATH.
"""

import socket
import subprocess

from combined import main, need, until
from tidewater import Account, Client, Key, reported_genesis

ANVIL = (
    "anvil --quiet --hardfork prague --port 8545 --block-time 1 --slots-in-an-epoch 8"
    " --base-fee 0 --gas-price 0 --no-priority-fee --prune-history 200"
)
TOPOLOGY = """
accounts = 20
single_copy = true
[[host]]
name = "local"
address = "127.0.0.1"
first_port = 7100
nodes = ["ledger/0..1/0", "validator/0..3", "relayer/0"]
[ledger.0]
kind = "evm"
chain = { rpc = "http://127.0.0.1:8545", chain_id = 31337 }
"""


def chain_listens():
    with socket.socket() as it:
        return it.connect_ex(("127.0.0.1", 8545)) == 0


def play(net):
    need(not chain_listens(), "a free port, as under testing/isolate")
    net.children.append(subprocess.Popen(ANVIL.split()))
    need(until(chain_listens), "the chain")
    (net.root / "topology.toml").write_text(TOPOLOGY)
    net.run("init", "topology.toml")
    owner = net.run("evm", "key", "owner.key").stdout.strip()
    net.run("evm", "deploy", "london", "--key", "owner.key", "--owner", owner)
    need(net.up("--host", "local"), "up")
    net.run("keys", "export", "1/1", "payer.key")
    payer = Account(1, 1, Key.load(net.root / "payer.key"))
    client = Client(net.url, reported_genesis(net.url))
    message = client.pay(payer, f"london/{owner}", "1.00", "EUR")
    need(until(lambda: client.reported_status(message).stage == "applied", 120), "the payment")
    try:
        need(Client(net.url, client.genesis, patience_s=8).wait(message).refused is None, "a payee")
    except TimeoutError as error:
        yield f"the payment is applied, and `wait` raises {error!r}"


main(lambda net: list(play(net)))
