# test: a_file_pays_once_from_a_database_however_it_is_killed_or_repeated
#   arguments: postgres
# test: a_file_pays_once_from_a_reference_ledger_however_it_is_killed_or_repeated
#   arguments: reference
"""`send file` is killed, run twice at once, and given the same ids in other files."""

import csv
import random
import re
import shutil
import signal
import sys
import time
from collections import Counter
from decimal import Decimal

from fixture import Network, expect, main, within

KIND = sys.argv[1]
PAYEES = ["frankfurt/2", "frankfurt/3"]
RIVAL_PAYMENT = "--from", "london/1", "--to", "frankfurt/4", "--amount", "0.01"
Row = tuple[str, str, Decimal, str]


def write(net: Network, name: str, rows: list[Row]) -> list[object]:
    """Writes a file, and returns the command that pays it."""
    with open(net.root / name, "w", newline="") as file:
        csv.writer(file).writerows(
            [("id", "to", "amount", "reference", "asset"), *((*it, "EUR") for it in rows)]
        )
    total = sum(it[2] for it in rows)
    return ["send", "file", name, "--from", "london/1", "--sum", total, "--timeout", 150]


def report(net: Network, name: str) -> list[dict[str, str]]:
    with open(net.root / name, newline="") as file:
        return list(csv.DictReader(file))


def deliver(net: Network, command: list[object]) -> None:
    """Runs a command whose rows an earlier run may have sent."""
    said = net.run(*command, check=False)
    expect(said.code in (0, 4), said.text)
    expect_code(said.code, report(net, f"{command[2]}.report.csv"))


def expect_code(code: int, found: list[dict[str, str]]) -> None:
    expect({it["status"] for it in found} == {"delivered"}, "a row is not delivered")
    repeats = sum(it["repeat"] == "yes" for it in found)
    expect(code == (4 if repeats else 0), f"the exit code is {code}, with {repeats} repeats")


def payroll(name: str, count: int) -> list[Row]:
    cents = Decimal("0.01")
    return [(f"{name}-{it}", PAYEES[it % 2], cents * (1 + it % 7), "May") for it in range(count)]


def check() -> None:
    net = Network.local(f"{KIND},reference", replicas=1)
    opening = {it: net.balance(it) for it in PAYEES}
    paid: list[Row] = []

    def expect_paid(rows: list[Row]) -> None:
        # The lane keeps its order, so a second payment would arrive before this one.
        marker = (f"marker-{len(paid)}", PAYEES[0], Decimal(1), "")
        net.run(*write(net, "marker.csv", [marker]))
        paid.extend([*rows, marker])
        due = {it: opening[it] + sum(row[2] for row in paid if row[1] == it) for it in PAYEES}
        is_exact = within(60, lambda: {it: net.balance(it) for it in PAYEES} == due)
        expect(is_exact, f"the payees have {[net.balance(it) for it in PAYEES]}, and not {due}")

    # Nothing of an invalid file is sent.
    rows = [*payroll("first", 3), ("gone", "frankfurt/999999", Decimal(5), "=1+1")]
    command = write(net, "first.csv", [*rows, rows[0]])
    said = net.run(*command, "--start-journal", check=False)
    expect(said.code == 1 and "line 6: line 2 has the id" in said.text, said.text)
    command = write(net, "first.csv", rows)
    said = net.run(*command[:5], "--sum", "5.07", "--start-journal", check=False)
    expect(said.code == 1 and "add up to 5.06" in said.text, said.text)
    if KIND == "reference":
        said = net.run(*command, check=False)
        expect(said.code == 1 and "has no journal" in said.text, said.text)

    for repeat in "no", "yes":
        said = net.run(*command, "--start-journal", check=False)
        found = report(net, "first.csv.report.csv")
        expected = [(it, repeat) for it in ["delivered"] * 3 + ["refused"]]
        expect([(it["status"], it["repeat"]) for it in found] == expected, f"it reports {found}")
        expect(said.code == 1 and found[3]["reference"] == "'=1+1", f"{said.text} {found}")
    expect("applied" in net.run("status", found[0]["message"]).text.lower(), "no such message")
    expect_paid(rows[:3])

    # Another file has one id again, one with another amount, and a new one.
    others = [rows[0], (*rows[1][:2], Decimal(9), "May"), *payroll("second", 1)]
    net.run(*write(net, "second.csv", others), check=False)
    found = report(net, "second.csv.report.csv")
    expected = [("delivered", "yes"), ("conflict", "no"), ("delivered", "no")]
    expect([(it["status"], it["repeat"]) for it in found] == expected, f"it reports {found}")
    expect_paid(others[2:])

    # A file whose ids were all paid before must not pass for paid now.
    said = net.run(*write(net, "june.csv", rows[:3]), check=False)
    expect(said.code == 4 and "NOT paid again" in said.text, said.text)

    # A row that fails leaves its id free.
    said = net.run(*write(net, "big.csv", [("big", PAYEES[0], Decimal(10**20), "")]), check=False)
    found = report(net, "big.csv.report.csv")
    expect(said.code == 1 and found[0]["status"] == "failed", f"it reports {found}")
    rows = [("big", PAYEES[0], Decimal(2), "")]
    net.run(*write(net, "big.csv", rows))
    expect_paid(rows)

    # A database that cannot look a key up must not say that its row has failed.
    if KIND == "postgres":
        database = net.database(0)
        database.sql("create role stranger login password 'x' in role tidewater_app")
        database.passwords["stranger"] = "x"
        url = database.url("stranger")
        said = net.run(*write(net, "big.csv", rows), "--database", url, check=False)
        found = report(net, "big.csv.report.csv")
        expect(said.code == 3 and found[0]["status"] == "unknown", f"it reports {found}")

    # The moments of the kills are spread over the time that a whole run takes.
    rows, began = payroll("timed", 1200), time.monotonic()
    net.run(*write(net, "timed.csv", rows))
    took = time.monotonic() - began
    killed = payroll("killed", 1200)
    command = write(net, "killed.csv", killed)
    for step in range(8):
        process = net.spawn(*command, name="killed")
        time.sleep(took * (step + random.random()) / 12)
        process.send_signal(signal.SIGKILL)
        process.wait()
    deliver(net, command)
    expect_paid(rows + killed)

    # Two runs share a file, and a third has another. A signer races them for the nonces.
    rows, others = payroll("twice", 1200), payroll("rival", 600)
    command = write(net, "twice.csv", rows)
    rival = write(net, "rival.csv", others)
    commands = [(*command, "--out", "a.csv"), (*command, "--out", "b.csv"), rival]
    runs = [net.spawn(*it, name="twice") for it in commands]
    while KIND == "reference" and any(it.poll() is None for it in runs):
        net.run("send", "transfer", *RIVAL_PAYMENT, check=False)
    codes = [it.wait() for it in runs]
    expect(set(codes) <= {0, 4}, f"{codes}: {(net.root / 'twice.err').read_text()}")
    for code, name in zip(codes, ["a.csv", "b.csv", "rival.csv.report.csv"], strict=True):
        expect_code(code, report(net, name))
    both = report(net, "a.csv") + report(net, "b.csv")
    new = Counter(it["id"] for it in both if it["repeat"] == "no")
    expect(new == Counter(it[0] for it in rows), "not exactly one run has reported each row as new")
    expect_paid(rows + others)

    if KIND == "reference":
        expect_paid(pay_from_copies(net))

    # A run that gives up has paid, and its repeat learns the outcomes.
    net.stop("ledger/1/0")
    rows = payroll("late", 2)
    command = write(net, "late.csv", rows)

    def is_pending() -> bool:
        if net.run(*command[:-1], 3, check=False).code != 3:
            return False
        is_written = (net.root / "late.csv.report.csv").exists()
        return is_written and report(net, "late.csv.report.csv")[1]["status"] == "pending"

    expect(within(120, is_pending), "without its destination, no row is reported as pending")
    if KIND == "reference":
        rows += kill_after_signing(net)
    net.start("ledger/1/0")
    net.await_ready()
    deliver(net, write(net, "late.csv", rows))
    expect_paid(rows)


def pay_from_copies(net: Network) -> list[Row]:
    """Pays with copies of the journal and with a new one, and returns the rows that are due."""
    rows, later = payroll("copied", 600), payroll("resumed", 2)
    command, journals = write(net, "copied.csv", rows), ["tidewater-journal", "twin"]
    for name in "twin", "old":
        shutil.copytree(net.root / journals[0], net.root / name)
    runs = [net.spawn(*command, "--journal", it, "--out", f"{it}.csv", name=it) for it in journals]
    codes = [it.wait() for it in runs]
    expect(sorted(codes) == [0, 3], f"two copies at once have ended with {codes}")
    for name in "old", journals[codes.index(3)], "new":
        said = net.run(*command, "--journal", name, "--start-journal", check=False)
        found = re.search(r"--resume-at (\d+)", said.text)
        consent = expect(found if said.code == 3 else None, f"with {name}: {said.text}")

    # The payer's consent counts once.
    command = [*write(net, "resumed.csv", later), "--resume-at", consent[1], "--journal"]
    net.run(*command, "old")
    said = net.run(*command, "new", check=False)
    expect(said.code == 3 and "--resume-at" in said.text, said.text)
    shutil.rmtree(net.root / journals[0])
    (net.root / "old").rename(net.root / journals[0])
    return rows + later


def kill_after_signing(net: Network) -> list[Row]:
    """Leaves transactions in the journal that have most likely not left, and takes a nonce."""
    rows, pages = payroll("signed", 600), "tidewater-journal/*/*.page"
    before = len(list(net.root.glob(pages)))
    process = net.spawn(*write(net, "signed.csv", rows), name="signed")
    while len(list(net.root.glob(pages))) == before and process.poll() is None:
        time.sleep(0.001)
    process.send_signal(signal.SIGKILL)
    process.wait()
    said = net.run(*write(net, "signed.csv", rows[1:]), check=False)
    expect(said.code == 3 and "that this file lacks" in said.text, f"with a row less: {said.text}")
    net.pay("london/1", "frankfurt/4", 1)
    return rows


main(check)
