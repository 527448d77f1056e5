"""Checks a play's record while it is written, and prints each promise's verdict: `verdicts.py DIR`.

A promise has held if the play exercised it and none of its rules was broken.
"""

import re
import sys
import time
from collections import Counter
from pathlib import Path

import orjson
from check import check, lines, report

PROMISES = Path(__file__).resolve().parents[2] / "promises.md"
# Of the offered load. The load begins a few seconds after the record.
LEAST_SHARE = 0.9
SAFETY = "P1 P2 P14 P26 P27 P28 P37"
ANSWERS = "P29 P35 P36 P37 P38 P39 P40 P41 P43 P44 P45 P47"
RETURN = SAFETY + " P17 P18 P38 P39"
DATABASE = "P72 P73 P74 P75 P76 P77"
# A promise's number: its subject, the counts that show it was exercised, and the other rules that break it.
CHECKED = {
    1: ("only certified messages are applied", "applied heads", "P14 P26 P36"),
    2: ("exactly once, in order", "messages on all lanes", ""),
    3: ("an applied message survives a power cut", "event lost writes", f"{SAFETY} {DATABASE} P38"),
    4: ("99% within 10 s", "messages on all lanes", ""),
    6: ("the rate is carried", "messages a second", ""),
    7: ("a needed validator catches up", "fault (kill|cut|pause) validators", "P4 P18"),
    9: ("a fault costs no right answer", "fault ", f"{SAFETY} {ANSWERS}"),
    10: ("a replica's lost disk", "fault kill replica,", RETURN),
    11: ("a validator's lost disk", "fault kill validators,", RETURN + " P64"),
    12: ("a whole ledger or network is killed", "fault kill (ledger|everything)", RETURN),
    14: ("a ledger has one chain", "headers", ""),
    17: ("no node ends or hangs", "fault ", ""),
    18: ("lanes move again unaided", "event settled", ""),
    20: ("block time", "headers", ""),
    22: ("only signed transactions", "send forged", "P23"),
    23: ("a nonce works once", "send (twin|resent)", ""),
    24: ("a transaction is whole", "our transactions", ""),
    25: ("deadlines", "our transactions, failure 6", ""),
    26: ("a message's bytes and effect", "our messages whose", ""),
    27: ("refunds", r"our transfers, refusal \d", ""),
    28: ("every balance", "our transfers", ""),
    29: ("a source learns the outcome", "proofs of kind 3", ""),
    32: ("notices", "notices read", "P47"),
    33: ("calls and replies", "our calls", ""),
    35: ("true, or cannot tell", r".* \d{3}$", ANSWERS),
    36: ("receipts and proofs verify", "(stream|message|proof|aggregate|tx) 200", ""),
    37: ("a receipt never changes", "(message|tx|by id|by nonce) 200", ""),
    38: ("no not-yet after a receipt", "(message|tx|by id|by nonce) ", ""),
    39: ("no stale balance", "balance 200", ""),
    40: ("too old to know", "too old", ""),
    41: ("denials", ".* (409|422)$", ""),
    42: ("a receipt is of the sender's bytes", "our messages whose", "P26 P41"),
    43: ("stages", "stage ", ""),
    44: ("a status's fields", "stage ", ""),
    45: ("the cause of a wait", "stage .* for (?!None)", ""),
    46: ("streams", "stream 200", ""),
    47: ("pages", "(page|notices) 200", ""),
    48: ("503 in time", ".* 503$", ""),
    49: ("the form of errors", r".* [45]\d\d$", ""),
    55: ("no cap between honest ledgers", "messages on all lanes", ""),
    62: ("positions agree", "positions 0", ""),
    63: ("a valid transaction becomes final", "our transactions", ""),
    64: ("no false evidence or freeze", "(health|evidence) 200", ""),
    72: ("a payment leaves if it commits", "database's sends", ""),
    73: ("a repeated key", "pay (twin|resent)", ""),
    74: ("the order of sends", "database's sends", ""),
    75: ("each send ends once", "database's sends", ""),
    76: ("a database's credits and refunds", "database's sends, refused", "P27"),
    77: ("a listener misses no row", "(outcomes|received) ", ""),
    82: ("a failover loses nothing", "fault failover", f"{SAFETY} {DATABASE}"),
    83: ("a connector's books", "(sends|arrivals) of kind connector", "P2 P28"),
    86: ("an agent outlasts its store", "fault kill (database|connector)", "P17 P18"),
    89: ("a change of committee", "event rotated", RETURN + " P4"),
    91: ("a join", "event opened", RETURN + " P41"),
    93: ("proofs after changes", r"proofs of kind \d in epoch [1-9]", "P36"),
    94: ("commands work at the first try", "event (rotated|revised|opened|switched)", ""),
    139: ("a chain's payments", "(sends|arrivals) of kind evm", "P2 P28"),
    142: ("a sealer's lost store", "fault kill sealer", "P14 P18"),
    143: ("a halted chain catches up", "fault pause chain", "P18"),
    145: ("a chain's refusals", "refusals of kind evm", ""),
    151: ("new keys under load", "event revised", RETURN),
    163: ("answers beside new keys", "event revised", ANSWERS),
    164: ("proofs under new keys", "proofs under new keys", "P36"),
    343: ("a replay loses no signed block", "event replayed", f"{SAFETY} {DATABASE}"),
    344: ("a replay changes no answer", "event replayed", f"{ANSWERS} {DATABASE}"),
    350: ("payments arrive after a replay", "event replayed", "P17 P18 P94"),
    376: ("an archive answers after pruning", "statuses of pruned messages", "P26 P36 P37 P43"),
    377: ("a statement is whole and true", "rows of statements", "P388"),
    378: ("a webhook gets each credit in order", "credits posted", ""),
    380: ("an archive catches up", "fault kill archive", "P17 P18"),
    381: ("the cap of an asset without a home", "blocks at the cap", ""),
    384: ("the total of an asset without a home", "transfers of an asset without", "P27 P28"),
    388: ("an account's statement", "our messages in statements", ""),
    389: ("a statement's cursors", "pages after a cursor", ""),
    390: ("a webhook's signature", "credits posted", ""),
}


def followed(folder, play):
    """The record's events, until the file `over` exists. `play` then has all the faults."""
    with open(folder / "record.jsonl", "rb") as record:
        line = b""
        while True:
            is_over = (folder / "over").exists()
            while (line := line + record.readline()).endswith(b"\n"):
                yield orjson.loads(line)
                line = b""
            if is_over:
                break
            time.sleep(0.2)
    play[:] = lines(folder / "faults.jsonl")


def print_verdicts(found, counts):
    broken = {rule.split()[0] for rule in found}
    for number, (subject, shown_by, others) in CHECKED.items():
        cases = sum(count for name, count in counts.items() if re.match(shown_by, name))
        causes = sorted(broken & {f"P{number}", *others.split()})
        is_broken = causes and (cases or f"P{number}" in broken)
        verdict = "BROKEN: " + " ".join(causes) if is_broken else "held" if cases else "not exercised"
        print(f"P{number:<4}{subject:40}{cases:>10}  {verdict}")
    listed = re.findall(r"(?m)^\| P(\d+) ", PROMISES.read_text())
    print("Not checked by this play:", *(it for it in listed if int(it) not in CHECKED))


def main(folder):
    while not (folder / "record.jsonl").exists():
        if (folder / "over").exists():
            sys.exit("the play ended in its set-up")
        time.sleep(0.2)
    play, counts = list(lines(folder / "faults.jsonl")), Counter()
    found = check(followed(folder, play), play, counts=counts)
    counts.update(f"fault {it['name']}" if it["e"] == "healed" else f"event {it['e']}" for it in play)
    if not counts["event ended"]:
        sys.exit("the play was cut short, so its record gives no verdict")
    offered, carried = play[0]["arguments"]["load"], counts["messages a second"]
    if carried < LEAST_SHARE * offered:
        found["P6 rate"].append((f"{carried} of {offered} a second",))
    print_verdicts(found, counts)
    report(found)
    return bool(found)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
