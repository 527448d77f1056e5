"""Shows that check.py can fail: spoils the record of a short play with a database in one way at a time, and expects one more complaint of the right kind."""

import sys
from unittest import mock

import orjson

import falsified_statements, wire
from check import check, lines

LINES, PLAY = open(sys.argv[1] + "/record.jsonl", "rb").readlines(), list(lines(sys.argv[1] + "/faults.jsonl"))
GENESIS = wire.genesis(next(v for v in map(orjson.loads, LINES) if v["e"] == "network" and v["status"] == 200)["answer"]["genesis"])


def pick(R, kind, test=lambda v: True):
    matches = [v for v in R if v["e"] == kind and v.get("status", 200) == 200 and test(v)]
    return matches[len(matches) // 2]


def flip(answer, at, field="receipt"):
    data = bytearray.fromhex(answer[field])
    data[at] ^= 1
    answer[field] = data.hex()


def flip_event(a, at): flip(a, bytes.fromhex(a["receipt"]).rindex(wire.receipt(a["receipt"])[1].raw) + at)
def flip_signer(a):  # drops a signer, or claims one who did not sign
    if not (c := certificate(a)).bitmap: return flip_vote(a, -1)
    flip(a, bytes.fromhex(a["proof"]).index(wire.formats.signature_bytes(c.signature)) - 1, "proof")
def flip_vote(a, at=5): flip(a, bytes.fromhex(a["proof"]).index(certificate(a).signature[0][1][0][1]) + at, "proof")
def certificate(a): return wire.read_with_ring("outcome_proof", a["proof"], GENESIS)[0].signed
def deny(v, status, word): v.update(status=status, answer={"type": "/problems/" + word, "detail": ""})
def late(R): return pick(R, "tx", lambda v: wire.receipt(v["answer"]["receipt"])[1].failure == 6)["about"]
def shift(R, seconds): [v.update({k: v[k] + seconds for k in ("t", "t0") if k in v}) for v in R]
def order_of(R, test): return next(filter(test, pick(R, "send", lambda v: v["kind"] == "plain" and not v["deadline"] and any(map(test, v["orders"])))["orders"]))
def page(R): return pick(R, "notices", lambda v: len(v["answer"]["items"]) > 2)["answer"]["items"]
def rich(R): return pick(R, "balance", lambda v: float(v["answer"]["balances"]["EUR"]) > 100)["answer"]["balances"]
def add(balances, amount): balances["EUR"] = f"{float(balances['EUR']) + amount:.2f}"
def refunded(o): return o["amount"] and o["to"] == str(1 << 40)
def rows(R, view): return pick(R, view)["rows"]
def row(R, view, **like): return [r for r in rows(R, view) if like.items() <= r.items()][-1]
def own_books(R, first_kind): return pick(R, "own books", lambda v: v["books"]["kinds"][0] == first_kind)["books"]
def plain(R): return pick(R, "send", lambda v: v["kind"] == "plain" and not v["deadline"])


def again(R, kind, first_kind=None, test=lambda a: True):
    """A question that was asked after its first answer had come, and well within the retention."""
    first = {}
    for v in R:
        if v["e"] == (first_kind or kind) and v.get("status") == 200: first.setdefault(str(v["about"]), v["t"])
    return pick(R, kind, lambda v: 0.5 < v["t0"] - first.get(str(v["about"]), 0) < 5 and test(v["answer"]))


def status(R, stage="applied"): return again(R, "status", "message", lambda a: a["stage"] == stage and a["source_outcome"])["answer"]


def reuse_nonce(R):
    first = plain(R)
    pick(R, "send", lambda v: (v["kind"], v["ledger"], v["account"]) == ("resent", first["ledger"], first["account"]))["nonce"] = first["nonce"]


def swap_sends(R):
    pays = [v for v in R if v["e"] == "pay" and v["kind"] == "plain"]
    pays[0]["t"] = pays[-1]["t"]


def delay(R, read=wire.formats.Reader.header):
    def slow(r): return (h := read(r))._replace(time_ms=h.time_ms + 15_000 * (h.ledger == 1))
    return mock.patch.object(wire.formats.Reader, "header", slow)


def thin_proof(R):
    """A proof of sending alone, 11 s after the receipt, while the destination's keys change."""
    first = {str(v["about"]): v["t"] for v in reversed(R) if v["e"] == "message" and v["status"] == 200}
    v = pick(R, "aggregate", lambda v: str(v["about"]) in first)
    v.update(e="proof", t0=(t := first[str(v["about"])] + 11), t=t)
    PLAY.append(dict(e="healed", name="new keys", who=[f"ledger/{v['about'][1]}"], beyond=False, start=t - 12, t=t + 1))


CASES = [  # what is done, the complaint that must follow, and whether the replicas are in on it
    ("a bit of a signed header", "P36 proof", False, lambda R: flip(pick(R, "stream")["answer"], 60)),
    ("a bit of a receipt's event", "P36 proof", False, lambda R: flip_event(pick(R, "stream")["answer"], 10)),
    ("a certificate's signers", "P36 proof", False, lambda R: flip_signer(pick(R, "proof")["answer"])),
    ("a bit of a batch vote", "P36 proof", False, lambda R: flip_vote(pick(R, "proof")["answer"])),
    ("a bit of an excerpt", "P36 proof", False, lambda R: flip(pick(R, "message")["answer"], 30, "excerpt")),
    ("a bit of a source's proof", "P36 proof", False, lambda R: flip_vote(status(R)["source_outcome"])),
    ("the JSON says otherwise", "P36 JSON", False, lambda R: pick(R, "tx", lambda v: v["answer"]["spans"])["answer"].update(outcome="failed")),
    ("the source's outcome is reversed", "P36 JSON", False, lambda R: status(R)["source_outcome"].update(delivered=False)),
    ("a lane skips", "P2 order", False, lambda R: R.remove(pick(R, "stream"))),
    ("a lane repeats", "P2 order", False, lambda R: R.insert(R.index(v := pick(R, "stream")), dict(v))),
    ("a stream is 25 s behind", "P46 stream behind", False, lambda R: [v.update(t=v["t"] + 25) for v in R if v["e"] == "stream" and v["about"][:2] == [0, 1]]),
    ("two blocks at one height", "P14", True, lambda R: flip(again(R, "tx")["answer"], 100)),
    ("applied under another root", "P14", True, lambda R: flip_event(pick(R, "stream")["answer"], 50)),
    ("a resend gets new numbers", "P37", True, lambda R: flip_event(again(R, "tx", test=lambda a: a["spans"])["answer"], 63)),
    ("a receipt is denied later", "P38", False, lambda R: deny(again(R, "by id", "tx"), 404, "not-yet")),
    ("a message is denied later", "P38", False, lambda R: deny(again(R, "message"), 404, "not-yet")),
    ("a stage goes back", "P43 stage behind", False, lambda R: status(R).update(stage="certified", acknowledged=None)),
    ("a refund is forgotten", "P43 stage behind", False, lambda R: status(R, "refunded").update(stage="refused")),
    ("applied is called refused", "P43 untrue", False, lambda R: status(R).update(stage="refused")),
    ("a wrong time in a timeline", "P44 timeline", False, lambda R: [s.update(time_ms=s["time_ms"] + 1) for s in status(R)["timeline"]]),
    ("our own nonce is another's", "P41 untrue", False, lambda R: deny(again(R, "tx"), 409, "nonce-used")),
    ("a valid one is called invalid", "P41 invalid", False, lambda R: deny(again(R, "tx"), 422, "invalid")),
    ("too old, too soon", "P40", False, lambda R: deny(again(R, "tx"), 410, "pruned")),
    ("accepted after its deadline", "P25", False, lambda R: plain(R).update(deadline=1)),
    ("failed before its deadline", "P25", False, lambda R: pick(R, "send", lambda v, i=late(R): v["id"] == i).update(deadline=None)),
    ("block time is an hour fast", "P20", False, lambda R: shift(R, -3600)),
    ("a nonce works twice", "P23", False, reuse_nonce),
    ("a badly signed one is final", "P23", False, lambda R: plain(R).update(kind="forged")),
    ("one never becomes final", "P63", False, lambda R: pick(R, "send", lambda v: v["kind"] == "forged").update(kind="plain")),
    ("one that we never sent", "P22", False, lambda R: R.remove(plain(R))),
    ("another body arrives", "P26 another body", False, lambda R: plain(R)["orders"][0].update(mark="?")),
    ("a wrong refund", "P27", False, lambda R: order_of(R, refunded).update(amount=1001)),
    ("a needless refusal", "P26 outcome", False, lambda R: order_of(R, refunded).update(to="5")),
    ("one coin too many", "P28", False, lambda R: add(pick(R, "closing")["answer"]["balances"], 0.01)),
    ("a notice twice", "P32", False, lambda R: page(R).append(page(R)[-1])),
    ("a notice lost", "P47 notices skipped, within", False, lambda R: page(R).pop(0)),
    ("an old balance", "P39 stale balance", False, lambda R: rich(R).update(EUR="0")),
    ("money before it was sent", "P39 money", False, lambda R: add(rich(R), 10 ** 7)),
    ("a committed payment is lost", "P72 lost", False, lambda R: rows(R, "sends").pop()),
    ("a rolled back payment leaves", "P72 left", False, lambda R: pick(R, "pay", lambda v: v["kind"] == "plain").update(kind="forged")),
    ("a repeated key pays again", "P73", False, lambda R: R.append({**(v := pick(R, "paid", lambda v: v["ids"])), "ids": [i + 10 ** 6 for i in v["ids"]]})),
    ("sends overtake each other", "P74", False, swap_sends),
    ("a refused send is delivered", "P75", False, lambda R: row(R, "sends", status="refused").update(status="delivered")),
    ("a row has another amount", "P76", False, lambda R: row(R, "all received", kind="transfer").update(amount="77.77")),
    ("the listener misses a row", "P77", False, lambda R: rows(R, "outcomes").pop()),
    ("a ledger is 15 s late", "P4", False, delay),
]
if PLAY[0]["arguments"].get("evm"): CASES += [
    ("a chain credits twice", "P139 arrivals", False, lambda R: (rows := own_books(R, "transfer")["arrivals"]).append(rows[-1])),
    ("a chain logs a refusal twice", "P145", False, lambda R: (rows := own_books(R, "transfer")["refused"]).append(rows[-1]))]
if PLAY[0]["arguments"].get("connector"): CASES += [
    ("a connector loses a notice", "P83 arrivals", False, lambda R: own_books(R, "notice")["arrivals"].pop()),
    ("a connector misses a refusal", "P83 refusals", False, lambda R: own_books(R, "notice")["refused"].pop())]
if PLAY[0]["arguments"].get("archives"): CASES += falsified_statements.CASES
CASES.append(("new keys excuse an old proof", "P29 a proof", False, thin_proof))  # the last, since it adds a fault


def complaints(spoil, colluding=False):
    record = [orjson.loads(line) for line in LINES]
    patch = spoil(record)
    trust = dict(signed_by=lambda *_: True, check_range=lambda *_: None) if colluding else dict(require=wire.need)
    with mock.patch.multiple(wire.verification, **trust), patch if spoil is delay else mock.patch.dict({}):
        return {rule: len(cases) for rule, cases in check(record, PLAY, say=lambda *_: None).items()}


missed, before = 0, complaints(lambda R: None)
print("complaints about the true record:", before)
for name, rule, colluding, spoil in CASES:
    new = [r for r, count in complaints(spoil, colluding).items() if count > before.get(r, 0)]
    missed += not (is_caught := any(r.startswith(rule) for r in new))
    print(f"{'caught' if is_caught else 'MISSED'}  {name:34} {', '.join(new)[:120]}", flush=True)
print(f"{len(CASES) - missed} passed, {missed} failed")
sys.exit(bool(missed))
