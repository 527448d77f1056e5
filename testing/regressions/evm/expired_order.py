# test: heavy::a_chain_refuses_an_order_that_has_all_its_votes_after_its_deadline
#   bug: expired-order-on-a-chain
"""An order gets every vote, but the sealer cannot execute it. Two days later a stranger tries."""

import json

from chain import Chain
from fixture import Network, expect, main, until
from node_proxy import intercept


def check():
    net, executions = Network.local("evm,reference", replicas=1), []
    chain = Chain(net, 0)

    def withhold_executions(body):
        """A sealer estimates the gas of nothing else."""
        request = json.loads(body)
        if request["method"] != "eth_estimateGas":
            return True
        executions.append({**request["params"][0], "from": "0x" + "77" * 20, "gas": hex(10**6)})
        return False

    net.stop("ledger/0/0")
    intercept(net, chain, withhold_executions)
    net.start("ledger/0/0")
    net.await_ready()
    keys = ["--key", net.key(0, 0), "--key", net.key(0, 1)]
    net.spawn("limits", "set", "1/0", "--asset=EUR", "--cap=50", *keys, name="order")
    until("the order", lambda: net.json("evm", "actions", 0)["actions"])
    net.spawn("evm", "approve", 0, "--all", name="approve")
    execution = until("the votes", lambda: executions)[0]
    chain.ask("eth_call", execution, "latest")

    chain.ask("evm_increaseTime", 2 * 24 * 3600)
    sent = chain.ask("eth_sendTransaction", {**execution, "gasPrice": "0x0"})
    receipt = until("a block", lambda: chain.ask("eth_getTransactionReceipt", sent))
    expect(receipt["status"] == "0x0", "the chain executed an order after its deadline")


main(check)
