# test: heavy::a_refused_transfer_whose_refund_is_pruned_is_not_called_credited
#   bug: a-refused-transfer-was-called-credited
"""frankfurt refuses a transfer, and both ledgers close their lanes before the refund arrives.

frankfurt then prunes that lane, and is recovered. london's governors try to pay the claim.
"""

import itertools
import json

from fixture import Network, expect, http, main, need, until
from steps import governors
from tidewater.encoding import encode
from tidewater.transaction import Notice, Order, Send


def check():
    parameters = "snapshot_ms = 500\nrecovery_delay_ms = 500\n"
    net = Network.init([1, 1, 1], "retention_s = 2\nkeep_bytes = 0\n", parameters)
    net.up()
    net.await_ready()
    network, account, nonces = net.client().genesis.network, net.account(1, 1), itertools.count()

    def order(ledger, *words, check=True):
        return net.run("limits", *words, *governors(net, ledger), check=check)

    def send_megabytes(destination, count):
        """Stores are pruned in segments of 32 MiB, so frankfurt needs some traffic."""
        notices = Send((Order(destination, b"1", None, Notice(bytes(10_000))),) * 100)
        for _ in range(count):
            signed = encode(account.sign(network, next(nonces), notices)).hex()
            status, answer = http(net.url + "/v1/transactions", {"transaction": signed})
            need(status == 200 and answer["outcome"] == "accepted", answer)

    def is_refund_pruned():
        send_megabytes(2, 2)
        return net.get("/v1/lanes/frankfurt/london/messages?limit=1")[0] == 410

    order(0, "pause", "frankfurt/london")
    transfer = net.pay("london/1", "frankfurt/nobody", 100)
    until("the refusal", lambda: "refused" in net.run("status", transfer, check=False).text)
    send_megabytes(0, 50)
    order(0, "close", "frankfurt/london")
    order(1, "close", "london/frankfurt")
    until("the claim", lambda: transfer in net.run("limits", "claims", "frankfurt/london").text)
    until("the pruning", is_refund_pruned)

    def check_answer():
        text = order(0, "pay-out", "frankfurt/london", "--claim", 0, check=False).text
        expect("Dismiss claim" not in text, "a refused transfer was called credited")
        need("cannot tell whether" in text or "may credit" in text, text)

    check_answer()
    net.run("recovery", "propose", "plan.toml")
    recover = "recovery", "order", "plan.toml", "--json"
    until("the new era", lambda: json.loads(net.govern(1, *recover).stdout)["in_effect"])
    check_answer()


main(check)
