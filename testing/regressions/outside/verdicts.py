"""Checks the customers' record against the promises of testing/promises.md, by their numbers."""

from collections import Counter
from decimal import Decimal

from customers import NAMES, NOBODY
from fixture import Bug, expect, need, say, until, within

DATABASE = 1


def balance(net, ledger, account):
    """`ledger` is a number, or the name of a reference ledger."""
    if ledger == DATABASE:
        rows = f"account = '{account}' and asset = 'EUR'"
        return Decimal(net.books.sql(f"select sum(balance) from ledger.balances where {rows}") or 0)
    path = f"/v1/ledgers/{ledger}/accounts/{account}"
    return Decimal(until(path, lambda: net.get(path)[1].get("balances"))["EUR"])


def listed(net, lane):
    """The transfers of a lane, as (number, payer, payee, amount, reference)."""
    found, after = [], ""
    while True:
        path = f"/v1/lanes/{lane}/messages?limit=256{after}"
        code, page = until(path, lambda path=path: (it := net.get(path))[0] != 503 and it)
        expect(code == 200, f"P343: {path} gives {page}")
        if not page["items"]:
            return found
        after = f"&after={page['next']}"
        for it in (it for it in page["items"] if it["body"]["kind"] == "transfer"):
            body, number = it["body"], int(it["message"].split("/")[2])
            reference = bytes.fromhex(body["data"]).decode()
            found.append((number, body["from"], body["to"], Decimal(body["amount"]), reference))


def check_answers(customers):
    for customer in customers:
        for it in customer.payments:
            name = f"payment {it.key} on {customer.lane} was told {it.told}"
            expect(all(len(values) == 1 for values in it.told.values()), f"P344: {name}")
            expect(not it.fact("era"), f"P345: {name}")
            expect(it.payee != NOBODY or it.fact("outcome") != "delivered", f"P344: {name}")


def check_all(net, customers, scene):
    """Lets every payment end, asks for each again, and compares lanes and books with the record."""
    for it in customers:
        it.set_paying(False)
    has_ended = within(180, lambda: not any(it.open_payments() for it in customers))
    waiting = [(it.lane, it.open_payments()[:1]) for it in customers]
    expect(has_ended, f"P343: after {scene}, payments get no outcome: {waiting}")
    for it in customers:
        if not within(60, lambda it=it: not it.ask_again()):
            raise Bug(f"P343: after {scene}, {it.lane} has lost {it.ask_again()[:3]}")
        for payment in it.payments:
            is_plain = payment.fact("outcome") in ("delivered", "refused")
            expect(is_plain and not payment.fact("denial"), f"P344: after {scene}, {payment}")
    check_answers(customers)

    for lane in {it.lane for it in customers}:
        told = Counter(
            (it.fact("sequence"), customer.payer, it.payee, it.amount, it.key)
            for customer in customers
            if customer.lane == lane
            for it in customer.payments
        )
        held = Counter(listed(net, lane))
        expect(held == told, f"P346: after {scene}, {lane} has {held - told}, lacks {told - held}")

    for it in customers:
        paid = sum(each.amount for each in it.payments if each.fact("outcome") == "delivered")
        due = [it.opening[0] - paid, it.opening[1] + paid]

        def held(it=it):
            return [balance(net, it.source, it.payer), balance(net, it.destination, it.payee)]

        # A refund may still be on its way.
        is_right = within(60, lambda held=held, due=due: held() == due)
        expect(is_right, f"P347: after {scene}, {it.lane} of {it.payer} has {held()}, not {due}")
    check_network(net, scene)
    say(f"after {scene}, all {sum(len(it.payments) for it in customers)} payments are as told")
    for it in customers:
        it.set_paying(True)


def check_network(net, scene):
    for command in "health", "positions":
        is_well = within(120, lambda it=command: net.run(it, check=False).code == 0)
        expect(is_well, f"P348: after {scene}: {net.run(command, check=False).text}")
    evidence = net.json("evidence", "list")["evidence"]
    expect(not evidence, f"P348: after {scene}, somebody is named: {evidence}")


def check_succession(net, customers, ended, file, known_before):
    """`known_before` has the keys of the payments that had an outcome before the backup began."""
    check_answers(customers)
    expect(not file["suspense"], f"P360: not every cent is explained: {file['suspense']}")
    ids = Counter(entry["message"] for lane in file["lanes"] for entry in lane["entries"])
    need(ids, "no payment was in flight")
    expect(max(ids.values()) == 1, f"P360: an id has two entries: {ids.most_common(1)}")
    made = {it["reference"]: it for it in file["made"]}
    sent = {it.key: it for each in customers if each.source == ended for it in each.payments}
    for key, it in made.items():
        is_true = key in sent and (it["to"], it["amount"]) == (sent[key].payee, sent[key].cents)
        expect(is_true and it["to"] != NOBODY, f"P361: {it} was not made")

    for it in customers:
        ends = ["madrid" if end == ended else end for end in (it.source, it.destination)]
        lost = it.opening[0] - balance(net, ends[0], it.payer)
        gained = balance(net, ends[1], it.payee) - it.opening[1]
        good = [each for each in it.payments if each.payee != NOBODY]
        certain = sum(each.amount for each in good if each.fact("outcome") == "delivered")
        name = f"{it.lane} of {it.payer} lost {lost} and gained {gained}"
        expect(lost == gained, f"P360: {name}")
        expect(certain <= gained <= sum(each.amount for each in good), f"P362: {name} of {certain}")
        if it.source == ended:
            # An application repeats whatever has no outcome in its old books, and is not listed.
            paid = sum(each.amount for each in good if each.key in made or each.key in known_before)
            expect(paid == gained, f"P361: {name}, but {NAMES[ended]}'s file accounts for {paid}")
