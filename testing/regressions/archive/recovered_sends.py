# test: heavy::an_archive_recovers_what_both_ledgers_have_pruned_from_the_other_ends_archive
#   arguments: archive
# test: heavy::an_archive_recovers_outcomes_that_their_destination_has_pruned_from_its_own_ledger
#   arguments: source
# test: heavy::an_archive_recovers_sends_that_its_own_ledger_has_pruned_from_their_destination
#   arguments: destination
"""London pays while its archive is down. Then only the argument's copy has all records."""

import sys

from fixture import Network, expect, main, until, within
from statements import accounted_for, await_outcome, proven, references, statement
from tidewater import Notice, Order
from tidewater.transaction import Send

COPY = sys.argv[1]
PRUNING = {"archive": (0, 1), "source": (1,), "destination": (0,)}[COPY]
TABLES = "snapshot_ms = 500\n[parameters.limits]\nbytes_per_s = 64_000_000"


def start():
    net = Network.init((1, 1), tables=TABLES, nodes=["archive/0..1"])
    for ledger in PRUNING:
        config = net.config(f"ledger/{ledger}/0")
        config.write_text(f"retention_s = 1\nkeep_bytes = 0\n{config.read_text()}")
    net.up()
    net.await_ready()
    return net


def lane(net):
    return next(it for it in net.json("lanes")["lanes"] if it["source"] == 0)


def prune(net):
    """Sends notices, which the other archive reads before the next, until all so far is pruned."""
    notices = Send((Order(1, b"39", None, Notice(bytes(64_000))),) * 12)
    heights = [it["height"] for it in net.json("health", check=False)["ledgers"]]

    def has_pruned():
        with net.client(patience_s=120) as client:
            for _ in range(10):
                client.execute(net.account(0, 38), notices)
        until("their delivery", lambda: lane(net)["backlog"] == 0)
        if COPY == "archive":
            until("the other archive", lambda: statement(net, "frankfurt/2").get("current"))
        oldest = {it["ledger"]: it["height"] for it in net.json("health", check=False)["reach"]}
        has_messages = 0 in PRUNING and net.get("/v1/lanes/0/1/messages?limit=1")[0] != 410
        return all(oldest.get(it, 0) > heights[it] for it in PRUNING) and not has_messages

    until("the ledgers to prune", has_pruned, 600)


def check():
    net = start()
    until("the archive", lambda: statement(net, "london").get("complete"))
    net.stop("archive/0" if COPY == "archive" else "archive/0..1")
    paid = [net.pay("london/1", "frankfurt/2", 5, "--reference", it, "--wait") for it in "ab"]
    timeline = net.json("status", paid[0])["timeline"]
    [sent_ms] = [it["time_ms"] for it in timeline if it["stage"] == "final"]
    wanted = [("a", "delivered"), ("b", "delivered")]
    # A refund is a credit, of which only the other archive keeps this ledger's receipt.
    if COPY != "destination":
        refused = net.pay("london/1", "frankfurt/nobody", 7, "--reference", "c")
        until("the refund", lambda: net.json("status", refused)["stage"] == "refunded")
        wanted.append(("c", "refunded"))
    if COPY == "archive":
        until("its receipt", lambda: "pending" not in str(statement(net, "frankfurt")))
    prune(net)

    net.start("archive/0")
    until("a gap", lambda: "was pruned before the archive could read it" in net.log("archive/0"))

    def whole():
        found = statement(net, "london/1")
        told = [it["outcome"] for it in found["items"] if it["body"]["kind"] == "transfer"]
        lacks = [it for it in found["gaps"] if it["missing"] != "times"]
        return not lacks and list(zip(references(found), told, strict=True)) == wanted

    expect(within(120, whole), f"it has {statement(net, 'london/1')}")
    row = statement(net, "london/1", "--reference", "a")["items"][0]
    period = row["time_ms"] if row["earliest_ms"] is None else row["earliest_ms"], row["time_ms"]
    expect(period[0] <= sent_ms <= period[1], f"it was sent at {sent_ms}, and is dated {period}")
    net.pay("london/1", "frankfurt/2", 5, "--reference", "later", "--wait")
    await_outcome(net, "london", "later", "delivered")
    found = statement(net, "london")
    expect(accounted_for(found, "0/1") == list(range(lane(net)["sent"])), "a number is repeated")

    # With only this archive left, the proofs are its own.
    net.stop("archive/1", "ledger/0/0", *(["ledger/1/0"] if COPY == "source" else []))
    last_notice = f"0/1/{len(wanted) + 5}"
    for message, flags in (paid[0], ()), (paid[1], ("--from-source",)), (last_notice, ()):
        shown = proven(net, message, *flags)["outcome"]
        expect("delivered" in shown, f"the proof of {message} shows {shown}")


main(check)
