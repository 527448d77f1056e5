# test: a_sealer_reads_a_block_whose_bloom_lacks_its_logs
"""The chain's node gives each block a `logsBloom` of zeros. It needs anvil."""

import json

from chain import Chain
from fixture import Network, expect, main
from node_proxy import intercept


def check():
    net = Network.local("evm,reference", replicas=1)
    chain = Chain(net, 0)

    def without_bloom(body):
        request = json.loads(body)
        if request["method"] != "eth_getBlockByNumber":
            return True
        block = chain.ask(request["method"], *request["params"])
        result = block and {**block, "logsBloom": "0x" + "00" * 256}
        return {"jsonrpc": "2.0", "id": request["id"], "result": result}

    net.stop("ledger/0/0")
    intercept(net, chain, without_bloom)
    net.start("ledger/0/0")
    words = "--from", "frankfurt/1", "--to", "london/1", "--amount", 5, "--asset", "EUR"
    sent = net.run("send", "transfer", *words, "--wait", "--timeout", 120, check=False)
    expect(sent.code == 0, f"no receipt: {sent.text}")


main(check)
