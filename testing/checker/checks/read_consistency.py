"""What the gateway said, in the midst of the faults, when it was asked for a receipt that a replica had just given."""

import json
from collections import Counter

from .. import verification
from ..formats import bodies, body_bytes, read, unstamped
from .fault_model import absences, count
from .gateway import check_message_receipt, check_transaction_receipt, origins

FOUND, DENIED, DISPLACED, UNAVAILABLE = 200, 404, 409, 503


def forgeries(history, source, destination):
    return [run.entry for run in history.arrivals[source, destination] if history.is_forged(run)]


def not_yet_never_follows_a_receipt(history, tally):
    """Nor does "too old to know", since a play is shorter than the retention. An adoption takes a forgery's back."""
    probes = history.notes["transaction probe"] + history.notes["message probe"]
    for _, name, entry, code, body in probes:
        if isinstance(name, bytes) or read("entry", entry) not in forgeries(history, *name[:2]):
            told = name.hex()[:8] if isinstance(name, bytes) else name
            tally.expect(code in (FOUND, UNAVAILABLE), "after the receipt of", told, "the gateway gave", code, body)
    codes = Counter(code for *_, code, _ in probes)
    tally.expect(codes[FOUND], "the gateway gave no receipt while the play lasted")
    tally.figures = f"{codes[FOUND]:,} found, {codes[UNAVAILABLE]} unavailable"


def a_receipt_is_of_the_senders_own_bytes(history, tally):
    if "done" not in history.scenes:
        return
    origin, displaced = origins(history), 0
    for _, id, _, code, body in history.notes["transaction probe"]:
        if code == FOUND:
            check_transaction_receipt(history, tally, json.loads(body), *origin[id])
    sent = {(m.source, m.order.destination, m.sequence): body_bytes(m.sender, m.order) for m in history.messages}
    for _, name, _, code, body in history.notes["message probe"]:
        if code == DISPLACED:
            forged = any(entry.start <= name[2] < entry.end for entry in forgeries(history, *name[:2]))
            displaced += tally.expect(forged, name, "is said to be displaced, and nothing displaced it")
        elif code == FOUND and tally.expect(run := history.arrival(*name)[0], name, "was never applied"):
            check_message_receipt(history, tally, told := json.loads(body), run)
            excerpt = read("excerpt", bytes.fromhex(told["excerpt"]))
            said = [*map(unstamped, bodies(excerpt))]
            tally.expect((excerpt[:3], said) == (name, [sent[name]]), name, "has another's excerpt")
            leaves = verification.leaves_of(excerpt)
            tally.verify(
                f"the excerpt of {name}", verification.check_range, leaves, name[2], run.entry.head, *excerpt[-2:]
            )
    tally.figures = f"{displaced} told that they were displaced" if history.forged else ""


def an_account_is_never_older_than_a_receipt(history, tally):
    """The gateway was asked for the sender's account as soon as a replica had given the receipt for a nonce."""
    found = 0
    for _, ledger, account, nonce, code, body in history.notes["account probe"]:
        name = f"after nonce {nonce} of account {ledger}/{account}"
        if tally.expect(code in (FOUND, UNAVAILABLE), name, "the gateway gave", code, body) and code == FOUND:
            found += tally.expect(json.loads(body)["next_nonce"] > nonce, name, "the gateway showed", body)
    tally.expect(found, "the gateway showed no account while the play lasted")


def without_a_quorum_the_gateway_denies_nothing(history, tally):
    """It was asked about what never happens, once a ledger had lost its quorum. A denial must wait for its return."""
    for answered, ledger, path, asked, code, body in history.notes["doubt"]:
        is_quorum = lambda out: count(out, f"ledger/{ledger}/") <= verification.tolerated(4)
        returned = any(is_quorum(out) for time, until, out in absences(history) if time < answered and until > asked)
        unknown = code == UNAVAILABLE or code == FOUND and json.loads(body).get("stage") == "unknown"
        tally.expect(unknown or code == DENIED and returned, f"with no quorum on {ledger}, {path} gave", code, body)
    codes = Counter(code for *_, code, _ in history.notes["doubt"])
    tally.figures = f"{codes[UNAVAILABLE]} unavailable, {codes[DENIED]} denied once the quorum was back"
