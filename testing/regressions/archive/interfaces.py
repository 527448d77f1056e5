# test: commands_http_and_python_give_one_statement_and_call_none_complete_that_may_lack_a_payment
"""A reference ledger pays a database 300 times, and both statements are read in every way."""

import csv
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from urllib.request import urlopen

from fixture import Network, expect, main, until
from statements import await_outcome, statement
from tidewater import Order, Transfer
from tidewater.transaction import Send

ROUTE = "/v1/ledgers/london/statement"
AWKWARD = ['=HYPERLINK("x")', 'Müller; "7", & Co', "two\nlines", "007"]


def pay_many(net, client):
    references = [*AWKWARD, *(f"row {it}" for it in range(len(AWKWARD), 299))]
    orders = [Order(1, b"7", None, Transfer(0, 100, it.encode())) for it in references]
    client.execute(net.account(0, 1), Send(tuple(orders)))
    # The archive polls twice a second, so it has read this only if the question has woken it.
    net.pay("london/2", "frankfurt/nobody;=1", 3, "--reference", "last")
    found = statement(net, "london", "--reference", "last")
    expect(found["items"] or not found.get("complete"), "a final payment is denied")
    await_outcome(net, "london", "last", "refunded")
    until("every receipt", lambda: "pending" not in str(statement(net, "london")))
    return references


def pages(net, query):
    rows, after = [], ""
    while True:
        page = net.get(f"{ROUTE}?{query}{after}")[1]
        rows, after = rows + page["items"], f"&after={page['next']}"
        if not page["more"]:
            return rows, after


def check_agreement(net, client, references):
    listed = statement(net, "london/1")["items"]
    expect([bytes.fromhex(it["body"]["data"]).decode() for it in listed] == references, "rows lack")
    expect(pages(net, "account=1&limit=77")[0] == listed, "HTTP's pages have other rows")
    first = net.json("statement", "london/1", "--limit", 200)
    rest = statement(net, "london/1", "--after", first["next"])
    expect(first["items"] + rest["items"] == listed, "the command's pages have other rows")
    for ledger, account in ("london", 1), ("frankfurt", 7):
        found = until(
            "a complete statement",
            lambda of=(ledger, account): (it := client.reported_statement(*of)).complete and it,
        )
        rows = [(it.reference.decode(), it.amount, it.outcome) for it in found.rows]
        expect(rows == [(it, Decimal(1), "delivered") for it in references], f"Python has {rows}")
    for reference in AWKWARD:
        found = client.reported_statement("frankfurt", reference=reference).rows
        expect([it.reference.decode() for it in found] == [reference], f"{reference} gives {found}")
        again = client.reported_statement("frankfurt", b"7", reference=found[0].reference).rows
        expect(again == found, f"the bytes of {reference} give {again}")
    expect(len(client.reported_statement(0, limit=260).rows) == 260, "Python ignores its limit")

    with urlopen(f"{net.url}{ROUTE}.csv?account=1&partial=true") as answer:
        text = answer.read().decode()
    expect(text == net.run("statement", "london/1", "--csv", check=False).stdout, "two CSVs")
    cells = [it["reference"] for it in csv.DictReader(text.splitlines())]
    safe = [f"'{AWKWARD[0]}", AWKWARD[1], f"0x{AWKWARD[2].encode().hex()}", "'007"]
    expect(cells == safe + references[4:], f"the CSV has the references {cells[:5]}")
    refused = net.run("statement", "london/2", "--csv", check=False).stdout
    expect(b"nobody;=1".hex() in refused and ";" not in refused, f"an address can split {refused}")


def check_refusals(net):
    tomorrow = datetime.now(UTC).date() + timedelta(days=1)
    for query, status in [
        ("?from=10.1.2027", 400),
        ("?from=2027-01-02&to=2027-01-01", 400),
        ("?reference=", 400),
        (f"?account={'x' * 65}", 400),
        ("?limit=257", 400),
        ("?after=7", 404),
        (f".csv?to={tomorrow}", 404),
    ]:
        expect((got := net.get(ROUTE + query))[0] == status, f"{query} gets {got}")
    expect(not net.get(f"{ROUTE}?account=2&to={tomorrow}")[1]["complete"], "tomorrow is complete")


def check():
    net = Network.local("reference,postgres", "--archives=true", replicas=1)
    with net.client() as client:
        check_agreement(net, client, pay_many(net, client))
    check_refusals(net)

    after = pages(net, "account=2")[1]
    net.pay("london/2", "frankfurt/7", 4)
    later = until("a later row", lambda: net.get(f"{ROUTE}?account=2{after}")[1]["items"])
    expect([it["body"]["amount"] for it in later] == ["4.00"], f"the cursor leads to {later}")

    net.stop("archive/0")
    expect(net.get(ROUTE)[0] == 503, "a silent archive passes for an empty one")
    net.data("archive/0").rename(net.root / "aside")
    net.data("archive/0").mkdir()
    net.data("archive/0").chmod(0o755)
    net.start("archive/0")
    until("the new archive", lambda: net.get(f"{ROUTE}?account=2")[1].get("complete"))
    expect(not net.data("archive/0").stat().st_mode & 0o077, "every user can read the payments")
    expect(net.get(f"{ROUTE}?account=2{after}")[0] == 410, "another store's cursor is taken")

    net.stop("ledger/0/0")
    said = net.run("statement", "london", "--reference", "unheard of", check=False)
    expect(said.code == 3 and "may lack" in said.text, f"without its ledger it says: {said.text}")


main(check)
