# test: heavy::a_chain_whose_node_takes_half_a_second_still_says_not_yet
"""Every request of the sealers to their chain's node takes half a second. It needs anvil."""

import time

from chain import Chain
from fixture import Network, expect, main, until
from node_proxy import intercept


def check():
    net = Network.local("evm,reference", replicas=1)
    chain = Chain(net, 0)
    net.stop("ledger/0/0")
    intercept(net, chain, lambda _: time.sleep(0.5) is None)
    net.start("ledger/0/0")
    net.await_ready()
    until("a block", lambda: net.get("/v1/ledgers/london/header")[0] == 200)
    for route, due in [
        ("messages/london/frankfurt/999", 404),
        ("messages/frankfurt/london/999/receipt", 404),
        ("lanes/london/frankfurt/messages?after=999", 200),
    ]:
        code, answer = net.get(f"/v1/{route}")
        expect(code == due, f"{route} gives {code}: {answer}")


main(check)
