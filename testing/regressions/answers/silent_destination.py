# test: a_proof_does_not_hide_an_outcome_that_its_source_has_seen_acknowledged
#   arguments: proof
#   bug: proof-lacked-a-known-outcome
# test: a_stranger_is_refused_while_the_destination_is_down
#   arguments: stranger
#   bug: stranger-was-answered-during-an-outage
# test: a_lanes_rate_leaves_out_its_destinations_outage
#   arguments: rate
#   bug: explorer-denied-payments-and-showed-old-figures
"""What is answered while a destination is down, and just after it is back."""

import shutil
import sys
import time

from fixture import Network, expect, folder, main, need, until


def lane(net):
    return next(it for it in net.json("lanes", check=False)["lanes"] if it["source"] == 0)


def proof():
    net = Network.local("reference,reference", replicas=1)
    # A refusal that waits on the paused reverse lane keeps london from learning the outcome.
    keys = "--key", net.key(0, 0), "--key", net.key(0, 1)
    net.run("limits", "pause", "frankfurt/london", *keys)
    message = net.pay("london/1", "frankfurt/nobody", 1)
    until("the acknowledgement", lambda: lane(net)["acknowledged"] == 1)
    net.stop("ledger/1/0")
    need(net.run("proof", message, "--from-source", check=False).code, "the source can tell")
    said = net.run("proof", message, check=False)
    expect(said.code and "cannot tell" in said.text, f"`proof` says: {said.text}")
    status, answer = net.get(f"/v1/messages/{message}/proof")
    expect(status == 503, f"the gateway answers {status}: {str(answer)[:200]}")
    waiting = net.pay("london/1", "frankfurt/2", 1)
    outcome = net.json("proof", waiting)["outcome"]
    expect(outcome == "sent, outcome not shown", f"a payment that waits is proved as {outcome}")


def stranger():
    net = Network.init((1, 1))
    net.up()
    net.await_ready()
    message = net.pay("london/1", "frankfurt/2", 1, "--wait")
    shutil.copy(net.dir / "network.toml", home := folder())
    net.run("keys", "new", home / "client.key")
    net.stop("ledger/1/0")
    for name in message, "london/frankfurt/9":
        said = net.run("status", name, "--dir", home, check=False).text
        expect("not allowed to read" in said, f"a stranger's `status {name}` says: {said}")


def rate():
    net = Network.local("reference,reference", replicas=1, checkpoint_ms=1000)
    net.stop("ledger/1/0")
    time.sleep(25)
    net.start("ledger/1/0")
    net.await_ready()
    for number in range(3):
        net.pay("frankfurt/1", "london/1", number + 1)

    def measured():
        net.pay("london/1", "frankfurt/2", 1, "--wait")
        return lane(net)["rate"]

    # Whatever counts was applied within ten seconds.
    found = until("a rate", measured)
    expect(found >= 0.1, f"after an outage the lane's rate is {found} a second")


main({it.__name__: it for it in (proof, stranger, rate)}[sys.argv[1]])
