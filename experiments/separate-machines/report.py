"""Summarises one run of narrow.toml.

    python3 report.py START LOAD_JSON SAMPLES...

START is the load's --start-at, LOAD_JSON its --json result, and SAMPLES what sample.py printed
beside each replica of the narrow ledger.
"""

import json
import sys

NARROW, HEAL, END, RATE = range(10, 70), 70, 94, 20_000

start, load = int(sys.argv[1]), json.load(open(sys.argv[2]))
seconds = load["latency"]["timeline"]
applied = [second["applied"] for second in seconds]
p99 = [second["end_to_end_p99_ms"] or 0 for second in seconds]
# The first second's receipts are partly of messages that passed before the links narrowed.
measured = NARROW[1:]
print("goodput", sum(applied[at] for at in measured) // len(measured))
print("seconds without a receipt", [at for at in NARROW if applied[at] == 0])
print("p99 of the median and the worst second", sorted(p99[at] for at in NARROW)[30], max(p99))
slow = [at for at in range(HEAL, END) if applied[at] < 0.85 * RATE or p99[at] > 500]
print("seconds to recover", max(slow, default=HEAL) + 1 - HEAL)

for path in sys.argv[3:]:
    samples = {it["time"] - start: it for it in map(json.loads, open(path))}
    narrow = [samples[at] for at in NARROW if at in samples and "ledger_view" in samples[at]]
    print(path)
    print("  overloaded", sum(it["ledger_overloaded"] for it in narrow), "of", len(narrow), end=", ")
    print("not ready", sum(it["ready"] != 200 for it in narrow), end=", ")
    print("leaders seen", sorted({int(it["ledger_leader"]) for it in narrow}), end=", ")
    print("failed views", narrow[-1]["ledger_failed_views_total"] - narrow[0]["ledger_failed_views_total"])
    print("  longest timeout", max(it["view_timeout_ms"] for it in narrow), end=", ")
    print("least block limit", min(it["block_limit_bytes"] for it in narrow))
    print("  /readyz", "".join({200: ".", 503: "X"}.get(samples.get(at, {}).get("ready"), " ") for at in range(END)))
