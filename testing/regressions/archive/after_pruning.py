# test: heavy::an_archive_answers_for_pruned_payments_shows_its_gaps_and_tells_only_their_ledgers
"""Two payments are archived. A third is made and pruned while the archives are down."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from fixture import Network, expect, main, until, within
from statements import accounted_for, await_outcome, caller, proven, statement
from tidewater import Notice, Order
from tidewater.transaction import Send

TABLES = "snapshot_ms = 500\n[parameters.limits]\nbytes_per_s = 64_000_000"
IBAN = "DE89370400440532013000"


def fill(net):
    """Sends 38 MB each way, which is more than the least that is ever pruned."""

    def send(source, account):
        notices = Send((Order(1 - source, b"39", None, Notice(bytes(16_000))),) * 12)
        with net.client(patience_s=120) as client:
            for _ in range(100):
                client.execute(net.account(source, account), notices)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(send, (0, 0, 1, 1), (38, 39, 38, 39)))


def is_too_old(net, message):
    said = net.run("proof", message, "--out", "old.proof", check=False).text
    (net.root / "old.proof").unlink(missing_ok=True)
    return "too old to know" in said and net.get(f"/v1/messages/{message}/receipt")[0] == 410


def check_answers(net, paid, refused, period):
    stages = [net.json("status", it)["stage"] for it in (paid, refused)]
    expect(stages == ["applied", "refunded"], f"the stages are {stages}")
    expect(net.get(f"/v1/messages/{paid}")[1]["stage"] == "applied", "HTTP has no status")
    with net.client() as client:
        expect(client.wait(paid).refused is None, "Python has no verified outcome")
        expect(client.proof(paid), "Python has no verified proof")
    shown = proven(net, paid)
    expect(shown["outcome"] == "delivered", f"the proof shows {shown}")
    times = [period[0] - 5, shown["time_ms"] / 1000, shown["applied_ms"] / 1000, period[1] + 5]
    expect(times[0] < min(times[1:3]) and max(times[1:3]) < times[3], f"it is dated {times}")
    expect(proven(net, refused)["outcome"] == "failed and refunded", "the refund is not proved")


def check_privacy(net, paid):
    """With the ledgers stopped, only an archive can answer."""
    net.stop("ledger/0..1/0", "archive/1")
    peer, third = (caller(net, net.key(it)) for it in (1, 2))
    expect(proven(net, paid, *peer)["outcome"] == "delivered", "the payee's key gets no proof")
    for who in (third, caller(net)):
        expect(net.run("proof", paid, *who, check=False).code != 0, "a stranger got a proof")
    for who in (peer, third, caller(net)):
        said = net.run("statement", "london", *who, check=False).text
        expect("not allowed to read" in said, f"another's key is told: {said}")


def check():
    top = "retention_s = 1\nkeep_bytes = 0"
    net = Network.init((1, 1, 1), top=top, tables=TABLES, nodes=["archive/0..1"])
    net.up()
    net.await_ready()
    refused = net.pay("london/1", "frankfurt/nobody", 7, "--reference", "lost")
    began = time.time()
    paid = net.pay("london/1", f"frankfurt/{IBAN}", "12.50", "--reference", "=1+1", "--wait")
    period = began, time.time()
    await_outcome(net, "london/1", "lost", "refunded")
    await_outcome(net, "london/1", "=1+1", "delivered")
    await_outcome(net, "frankfurt/0", "=1+1", "delivered")
    await_outcome(net, "frankfurt", "lost", "refused")
    until("the refund's receipt", lambda: "pending" not in str(statement(net, "frankfurt")))
    days = [datetime.fromtimestamp(it, UTC).date() for it in (began - 5, time.time() + 5)]
    table = net.run("statement", "london/1", "--csv", "--from", days[0]).stdout
    expect('"12.50","\'=1+1","delivered"' in table, f"the CSV is {table}")
    early = net.run("statement", "london/1", "--to", days[1], check=False)
    expect(early.code == 3, "a day that has not ended passes for complete")
    expect(not statement(net, "london", "--to", "2020-01-01")["items"], "a day is ignored")

    net.stop("archive/0..1")
    unread = net.pay("london/1", "frankfurt/2", 3, "--wait")

    def has_pruned():
        fill(net)
        return within(4, lambda: all(is_too_old(net, it) for it in (paid, refused, unread)))

    until("the ledgers to prune", has_pruned, 600)
    sent = {f"{it['source']}/{it['destination']}": it["sent"] for it in net.json("lanes")["lanes"]}
    for ledger in (0, 1):
        net.start(f"archive/{ledger}")

        def is_whole(ledger=ledger):
            found = statement(net, ledger)
            return all(accounted_for(found, it) == list(range(sent[it])) for it in ("0/1", "1/0"))

        expect(within(120, is_whole), f"archive/{ledger} hides a gap, or has a duplicate")
        expect(net.run("statement", ledger, "--limit", 1, check=False).code == 3, "no gap is told")
        check_answers(net, paid, refused, period)
        expect(is_too_old(net, unread), "there is an answer about a payment that no archive read")
        net.stop(f"archive/{ledger}")
    # It still answers when its disk is too full to store more.
    config = net.config("archive/0")
    config.write_text(f"{config.read_text()}min_free_bytes = {2**62}\n")
    net.start("archive/0")
    expect(within(120, lambda: "min_free_bytes" in net.log("archive/0")), "it would fill its disk")
    check_privacy(net, paid)


main(check)
