# test: a_local_chain_that_is_stopped_in_a_block_or_in_its_start_comes_back_whole
# test: a_local_chain_that_is_killed_after_a_minute_does_not_go_back_to_older_blocks
#   arguments: --killed
"""A local chain goes on from its newest block, or not at all."""

import json
import os
import signal
import sys
import time
import urllib.request

from chain import DIRECT, Chain
from fixture import Network, expect, main, until, within

# Each round of the precompile BLAKE2 F costs one gas, and these take more than a second.
BLAKE2, ROUNDS = f"0x{9:040x}", 200_000_000


def is_in_a_block(chain):
    """anvil answers no question about its state while it executes a block."""
    call = {"jsonrpc": "2.0", "id": 1, "method": "eth_getBalance", "params": [BLAKE2, "latest"]}
    kind = {"Content-Type": "application/json"}
    try:
        request = urllib.request.Request(chain.shown["rpc"], json.dumps(call).encode(), kind)
        DIRECT.open(request, timeout=0.3).close()
    except TimeoutError:
        return True
    return False


def answers(chain):
    try:
        return chain.ask("eth_blockNumber")
    except OSError:
        return None


def begin_a_long_block(chain, sender):
    chain.ask("anvil_autoImpersonateAccount", True)
    chain.ask("evm_setBlockGasLimit", hex(2 * ROUNDS))
    data = "0x" + (ROUNDS.to_bytes(4) + bytes(209)).hex()
    call = {"from": sender, "to": BLAKE2, "data": data, "gas": hex(ROUNDS + 100_000)}
    sent = chain.ask("eth_sendTransaction", {**call, "gasPrice": "0x0"})
    until("the long block", lambda: is_in_a_block(chain) or receipt(chain, sent))
    return sent


def receipt(chain, transaction):
    return chain.ask("eth_getTransactionReceipt", transaction)


def stopped(net, chain):
    def restart_the_node():
        net.stop("chain/1")
        net.start("chain/1")

    def restart_the_network():
        net.down()
        net.up()

    for number, restart in enumerate([restart_the_node, restart_the_network]):
        sender = f"0x{0xABC0 + number:040x}"
        sent = begin_a_long_block(chain, sender)
        restart()
        until("the chain", lambda: answers(chain))
        nonce = chain.ask("eth_getTransactionCount", sender, "latest")
        expect(receipt(chain, sent), f"{restart.__name__} lost a block, and the nonce is {nonce}")
        expect(nonce == "0x1", f"{restart.__name__} kept a block without its state")

    # This start has taken the saved file away, and cannot answer yet.
    net.stop("chain/1")
    starting = net.spawn("nodes", "start", "chain/1", name="start")
    while (net.data("chain/1") / "saved.json").exists() and starting.poll() is None:
        time.sleep(0.001)
    os.kill(until("its process", lambda: net.pid("chain/1")), signal.SIGSTOP)
    starting.wait()
    restart_the_node()
    expect(within(120, lambda: answers(chain)), "a stop during its start lost the chain")
    net.pay("london/1", "frankfurt/2", 5, "--wait")


def killed(net, chain):
    net.stop("ledger/0/0", "ledger/1/0", "validator/0..3", "relayer/0")
    first = int(chain.ask("eth_blockNumber"), 16)
    until("a minute's blocks", lambda: int(chain.ask("eth_blockNumber"), 16) > first + 63, 600)
    net.kill("chain/1")
    until("its restart", lambda: "was not saved" in net.log("chain/1") or answers(chain))
    expect("was not saved" in net.log("chain/1"), "the chain goes on without its newest blocks")


def check():
    net = Network.local("reference,evm", replicas=1)
    (killed if "--killed" in sys.argv else stopped)(net, Chain(net, 1))


main(check)
