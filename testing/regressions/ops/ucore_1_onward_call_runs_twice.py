# test: a_restore_does_not_repeat_a_contracts_call_to_a_third_ledger
#   bug: ucore-1
# test: a_delivered_call_keeps_its_outcome_while_a_third_lane_waits
#   arguments: --deferred
#   bug: ucore-1
# test: a_call_without_an_outcome_does_not_repeat_its_onward_call
#   arguments: --no-outcome
#   fails with: BUG: one call ran its two contracts 1 and 2 times
#   bug: ucore-1
"""New York calls a contract in Frankfurt, which calls one in London. Frankfurt is then restored.

--deferred: the call is delivered again before the lanes with London are reconciled (ucore-2).
--no-outcome: New York has paused its lane from Frankfurt, and so never learns the call's outcome.
"""

import sys
from pathlib import Path

from common import main, need, until

PROBE = Path(__file__).resolve().parents[1] / "plain/probe.wat"
DEFERRED, NO_OUTCOME = "--deferred" in sys.argv, "--no-outcome" in sys.argv


def play(net):
    def deploy(ledger):
        return int(net.json("deploy", PROBE, "--from", f"{ledger}/16")["contract"].split("/")[1])

    def runs(ledger, contract):
        value = net.ask(f"/v1/ledgers/{ledger}/accounts/{contract}/storage?key=6e")["value"]
        return int.from_bytes(bytes.fromhex(value or ""), "little")

    net.start(ledgers=3, replicas=(1, 1, 1))
    last, middle = deploy(0), deploy(1)
    need(net.pays("frankfurt", "london", 60), "a payment before the backup")
    net.run("backup", "monday", "--ledger", "frankfurt")
    if NO_OUTCOME:
        net.run("limits", "pause", "frankfurt/new-york", *net.keys(2))
        net.pay("frankfurt/1", "new-york/1", 1)  # No later outcome counts before this is applied.
    onward = bytes([7, 0]) + last.to_bytes(8, "little") + b"\1"
    flags = "--from", "new-york/5", "--to", f"frankfurt/{middle}", "--hex", onward.hex(), "--wait"
    status = f"/v1/messages/{net.json('send', 'call', *flags)['message']}"
    need(net.pays("frankfurt", "london", 60), "a payment behind the onward call")
    need(NO_OUTCOME or until(lambda: net.ask(status)["source_outcome"], 60), "the call's outcome")

    net.lose_and_restore(1, "monday")
    net.run("recovery", "propose", "plan.toml")
    net.sign("order", "plan.toml", 1)
    if DEFERRED:
        net.sign("reconcile", "plan.toml", 1, "--without", "london")
    net.sign("reconcile", "plan.toml", 1, *(["--with", "new-york"] if DEFERRED else []))
    net.sign("adopt", "plan.toml", 2, "--from", "frankfurt")
    need(net.pays("new-york", "frankfurt", 60), "a payment behind the call")
    net.sign("reconcile", "plan.toml", 1)
    net.sign("adopt", "plan.toml", 0, "--from", "frankfurt")
    need(net.pays("frankfurt", "london", 60), "a payment behind any second onward call")
    counts = runs(1, middle), runs(0, last)
    return [f"one call ran its two contracts {counts[0]} and {counts[1]} times"] * (
        counts != (1, 1)
    )


main(play)
