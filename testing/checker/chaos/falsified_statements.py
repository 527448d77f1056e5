"""The cases of doctor.py that spoil what an archive has said. The play must have read each ledger whole."""

import copy


def middle(record, kind, test):
    matches = [it for it in record if it["e"] == kind and it.get("status", 200) == 200 and test(it)]
    return matches[len(matches) // 2]


def page(record, kind, is_whole=False, least=3):
    def fits(event):
        return (event["about"][1] == "all") == is_whole and len(event["answer"]["items"]) >= least

    return middle(record, kind, fits)["answer"]


def closing_row(record, outcome):
    closings = (it for it in record if it["e"] == "closing statement" and it["about"][1] != "all")
    rows = (row for it in closings for row in it["answer"]["items"] if row["body"]["data"])
    return next(it for it in rows if it["outcome"] == outcome and it["body"]["amount"])


def credit(record):
    return middle(record, "webhook", lambda it: it["about"][1] != "all" and it["event"]["data"]["body"]["data"])


def repeats(record, event):
    return [it for it in record if it["e"] == "webhook" and (it["about"], it["id"]) == (event["about"], event["id"])]


def drop_credit(record):
    for it in repeats(record, credit(record)):
        record.remove(it)


def post_last(record):
    for it in repeats(record, credit(record)):
        record.remove(it)
        record.append(it)


def repeat_row(record):
    rows = page(record, "statement")["items"]
    rows.append(rows[0])


def shift_positions(record):
    for row in page(record, "statement", is_whole=True)["items"]:
        row["position"] += 500


def invent_gap(record):
    answer = page(record, "sample", is_whole=True)
    period = dict(from_ms=answer["time_ms"] + 600_000, to_ms=answer["time_ms"] + 601_000)
    answer.update(complete=False, gaps=[dict(missing="messages", source=0, destination=1, start=0, end=1, **period)])


def forget_a_proof(record):
    last = record[-1]["t"] + 60
    proof = copy.copy(middle(record, "proof", lambda _: True))
    record.append(proof | dict(t0=last, t=last, status=410, answer={"type": "/problems/pruned", "detail": ""}))


def refuse_cursor(record):
    """The first, since a later one may follow the loss of a disk."""
    next(it for it in record if it["e"] == "statement" and it["about"][2]).update(status=410, answer={})


def empty_search(record):
    middle(record, "search", lambda it: it["answer"]["complete"])["answer"]["items"].clear()


CASES = [
    (name, rule, False, spoil)
    for name, rule, spoil in [
        ("a statement lacks a row", "P388 not listed", lambda it: page(it, "closing statement")["items"].pop()),
        ("a cursor skips a row", "P389 a follower", lambda it: page(it, "statement")["items"].pop()),
        ("a row twice", "P389 a row is", repeat_row),
        ("a good cursor is refused", "P389 a good", refuse_cursor),
        ("another's row is lost", "P377 a lane's", lambda it: page(it, "sample", is_whole=True)["items"].pop(1)),
        ("earlier rows are invented", "P377 too few", shift_positions),
        ("a refusal is delivered", "P377 outcome", lambda it: closing_row(it, "refused").update(outcome="delivered")),
        ("a refund is not shown", "P377 outcome", lambda it: closing_row(it, "refunded").update(outcome="refused")),
        ("a row stays pending", "P380 never", lambda it: closing_row(it, "delivered").update(outcome="pending")),
        ("a row's amount", "P377 body", lambda it: closing_row(it, "delivered")["body"].update(amount="77.77")),
        ("a row's time", "P377 time", lambda it: credit(it)["event"]["data"].update(time_ms=1)),
        ("a search denies a payment", "P377 search", empty_search),
        ("a gap in calm", "P380 a gap", invent_gap),
        ("an archive forgets a proof", "P376", forget_a_proof),
        ("a credit is never posted", "P378 credits never", drop_credit),
        ("a credit is posted late", "P378 order", post_last),
        ("a credit under two ids", "P378 id", lambda it: it.append(credit(it) | dict(id="another"))),
        ("a wrong signature", "P390", lambda it: it.append(credit(it) | dict(event=None))),
    ]
]
