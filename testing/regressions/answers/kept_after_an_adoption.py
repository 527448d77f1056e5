# test: heavy::python_takes_a_kept_receipt_after_an_adoption_through_the_sources_own_gateway
#   bug: replaced-receipt
"""A database adopts london's recovery, which reopens nothing, so its older receipts still count.

The gateway has only a key of london, and so may read only that lane's part of the adoption's block.
A gateway that withholds the adoption, or passes another receipt off as it, gets none accepted.
"""

import shutil
import time
from contextlib import suppress

from fixture import Bug, Network, expect, main, until
from tidewater import Client, VerifyError, reported_genesis
from tidewater.client import ERA_TTL_MS


def gateway_of_london(net):
    (folder := net.root / "gateway").mkdir()
    shutil.copy(net.dir / "network.toml", folder)
    shutil.copy(net.key(0), folder / "client.key")
    net.spawn("explorer", "--dir", folder, "--http", "127.0.0.1:0", "--http-open", name="gateway")
    out = net.root / "gateway.out"
    words = until("the gateway", lambda: "http://" in out.read_text() and out.read_text().split())
    return next(it for it in words if it.startswith("http://")).rstrip("/.")


def check():
    net = Network.local("reference,postgres", replicas=1, recovery_delay=0)
    paid = net.pay("london/1", "frankfurt/2", 5, "--wait")
    net.run("recovery", "propose", "plan.toml")
    net.govern(0, "recovery", "order", "plan.toml", "--timeout", 120)
    net.govern(1, "recovery", "adopt", "plan.toml", "--from", "london", "--timeout", 120)
    net.pay("london/1", "frankfurt/2", 5, "--wait")

    # A receipt's own header counts as the newest for a few seconds.
    served = net.get(f"/v1/messages/{paid}/receipt")[1]
    until("the receipt to age", lambda: time.time() * 1000 > served["time_ms"] + ERA_TTL_MS)
    url = gateway_of_london(net)
    client = Client(url, reported_genesis(url))
    expect(client.wait(paid).refused is None, "`wait` refuses a kept receipt")
    expect(client.proof(paid).receipts, "`proof` refuses a kept receipt")
    expect(next(client.follow(0, 1)).message.sequence == 0, "`follow` refuses a kept receipt")

    for lie in None, served["receipt"]:
        victim = Client(url, client.genesis)

        def ask(*path, honest=victim._gateway.ask, lie=lie, **query):
            return {**honest(*path, **query), "adoption": lie}

        victim._gateway.ask = ask
        with suppress(VerifyError):
            victim.wait(paid)
            raise Bug("an older receipt counts without the proof of a later adoption")


main(check)
