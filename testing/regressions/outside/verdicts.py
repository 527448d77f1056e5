"""Checks the customers' record against the promises of testing/promises.md, by their numbers."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from customers import NOBODY
from fixture import expect, say, until, within
from stage import LIAR


def listed(net, lane):
    """The transfers of a lane, as (number, payer, payee, amount, reference)."""
    found, after = [], ""
    while True:
        path = f"/v1/lanes/{lane}/messages?limit=256{after}"
        code, page = until(path, lambda path=path: definite(*net.get(path)))
        expect(code == 200, f"P343: {path} gives {page}")
        if not page["items"]:
            return found
        after = f"&after={page['next']}"
        for it in (it for it in page["items"] if it["body"]["kind"] == "transfer"):
            body, number = it["body"], int(it["message"].split("/")[2].partition("@")[0])
            ends, reference = (body["from"], body["to"]), bytes.fromhex(body["data"]).decode()
            found.append((number, *ends, Decimal(body["amount"]), reference))


def definite(code, answer):
    return code != 503 and (code, answer)


def check_answers(stage, customers):
    ids = {}
    for customer in customers:
        for it in customer.payments:
            name = f"payment {it.key} on {customer.lane} was told {it.told}"
            expect(all(len(values) == 1 for values in it.told.values()), f"P344: {name}")
            expect(it.fact("era") in (None, stage.eras.get(customer.source, 0)), f"P345: {name}")
            wrong = "delivered" if it.payee == NOBODY else "refused"
            may_be_refused = it.payee != NOBODY and it.fact("applied_at") in customer.payee_is_lost
            expect(it.fact("outcome") != wrong or may_be_refused, f"P344: {name}")
            for id in it.ids:
                first = ids.setdefault((customer.source, id), it.key)
                expect(first == it.key, f"P365: the id {id} was given to {first} and to {it.key}")


def check_lanes(stage, scene):
    for lane in {it.lane for it in stage.customers}:
        customers = [it for it in stage.customers if it.lane == lane]
        told = Counter(
            (it.fact("sequence"), customer.payer, it.payee, it.amount, it.key)
            for customer in customers
            for it in customer.payments
        )
        payers = {it.payer for it in customers}
        held = Counter(it for it in listed(stage.net, lane) if it[1] in payers)
        difference = f"has {[*held - told][:5]}, and lacks {[*told - held][:5]}"
        expect(held == told, f"P346: after {scene}, {lane} {difference}")


def check_books(stage, scene):
    for it in stage.customers:
        paid = sum(each.amount for each in it.payments if each.fact("outcome") == "delivered")
        due = [it.opening[0] - paid, it.opening[1] + paid]

        def held(it=it):
            return [stage.balance(it.source, it.payer), stage.balance(it.destination, it.payee)]

        # A refund may still be on its way.
        is_right = within(60, lambda held=held, due=due: held() == due)
        expect(is_right, f"P347: after {scene}, {it.lane} of {it.payer} has {held()}, not {due}")

    for it in stage.listeners:

        def difference(it=it):
            held = {tuple(row[1:4]): {tuple(row[4:])} for row in it.rows_after(0)}
            seen = dict(it.seen)
            return [(key, seen.get(key)) for key in held | seen if held.get(key) != seen.get(key)]

        is_equal = within(30, lambda difference=difference: not difference())
        expect(is_equal, f"P77: after {scene}, a listener has {difference()[:5]}")


def check_network(stage, scene):
    net = stage.net
    for command in "health", "positions":
        is_well = within(120, lambda it=command: net.run(it, check=False).code == 0)
        expect(is_well, f"P348: after {scene}: {net.run(command, check=False).text}")
    for it in net.json("evidence", "list")["evidence"]:
        named = [each["name"] for each in it["validators"]]
        expect(named == [LIAR] and not it["freezes"], f"P348: after {scene}, there is {it}")


def check_all(stage, scene):
    """Lets every payment end, asks for each again, and compares lanes and books with the record."""
    customers = stage.customers
    for it in customers:
        it.set_paying(False)
    has_ended = within(180, lambda: not any(it.open_payments() for it in customers))
    waiting = [(it.lane, it.open_payments()[:1]) for it in customers]
    expect(has_ended, f"P343: after {scene}, payments get no outcome: {waiting}")
    for it in customers:
        for payment in it.payments:
            is_plain = payment.fact("outcome") in ("delivered", "refused")
            expect(is_plain and not payment.fact("denial"), f"P344: after {scene}, {payment}")
    with ThreadPoolExecutor() as pool:
        for it, lost in zip(customers, pool.map(lambda it: it.ask_again(), customers), strict=True):
            expect(not lost, f"P343: after {scene}, {it.lane} has lost {lost[:3]}")
    check_answers(stage, customers)
    check_lanes(stage, scene)
    check_books(stage, scene)
    check_network(stage, scene)
    say(f"after {scene}, all {sum(len(it.payments) for it in customers)} payments are as told")
    for it in customers:
        it.set_paying(True)


def play(stage, scenes, chosen):
    """Plays the chosen scenes, or all, each with new lies, and checks the record after each."""
    for scene in scenes:
        if scene.__name__ in (chosen or [scene.__name__]):
            stage.lie()
            stage.advance()
            scene(stage)
            stage.advance()
            check_all(stage, scene.__name__)
