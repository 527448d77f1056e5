# test: a_restore_does_not_repeat_a_contracts_call_to_a_third_ledger
#   bug: ucore-1
# test: a_delivered_call_keeps_its_outcome_while_a_third_lane_waits
#   arguments: --deferred
#   bug: ucore-1
# test: a_call_without_an_outcome_does_not_repeat_its_onward_call
#   arguments: --no-outcome
#   bug: ucore-1
# test: a_restore_keeps_a_contracts_writes_only_with_its_onward_call
#   arguments: --unapplied
#   bug: vops-1
# test: an_onward_call_that_has_waited_leaves_with_its_lanes_reconciliation
#   arguments: --unapplied --deferred
#   bug: vops-1
# test: a_restore_does_not_repeat_an_onward_call_that_holds_the_time
#   arguments: --timed
#   fails with: BUG: one call ran its two contracts 1 and 2 times
#   bug: ucore-1
"""New York calls a contract in Frankfurt, which calls one in London. Frankfurt is then restored.

--deferred: the call is delivered again before the lanes with London are reconciled (ucore-2).
--no-outcome: New York has paused its lane from Frankfurt, and so never learns the call's outcome.
--unapplied: London has paused its lane from Frankfurt, and so never applies the onward call.
--timed: the onward call's input has the block's time, and so differs when it is made again.
"""

import sys
from pathlib import Path
from tempfile import NamedTemporaryFile

from common import main, need, until

PROBE = Path(__file__).resolve().parents[1] / "plain/probe.wat"
DEFERRED, NO_OUTCOME = "--deferred" in sys.argv, "--no-outcome" in sys.argv
UNAPPLIED, TIMED = "--unapplied" in sys.argv, "--timed" in sys.argv
# Sets the probe's counter to 1, and calls the contract that its input names with 1 and the time.
CLOCK = """(module
  (import "tidewater" "input" (func $input (param i32 i32)))
  (import "tidewater" "time_ms" (func $time (result i64)))
  (import "tidewater" "set" (func $set (param i32 i32 i32 i32)))
  (import "tidewater" "call" (func $call (param i32 i64 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "n")
  (func (export "handle")
    (call $input (i32.const 32) (i32.const 11))
    (call $set (i32.const 0) (i32.const 1) (i32.const 42) (i32.const 1))
    (i64.store (i32.const 43) (call $time))
    (call $call (i32.const 0) (i64.load (i32.const 34)) (i32.const 42) (i32.const 9))))"""


def play(net):
    def deploy(ledger, code=PROBE):
        return int(net.json("deploy", code, "--from", f"{ledger}/16")["contract"].split("/")[1])

    def runs(ledger, contract):
        value = net.ask(f"/v1/ledgers/{ledger}/accounts/{contract}/storage?key=6e")["value"]
        return int.from_bytes(bytes.fromhex(value or ""), "little")

    net.start(ledgers=3, replicas=(1, 1, 1))
    with NamedTemporaryFile("w", suffix=".wat") as clock:
        print(CLOCK, file=clock, flush=True)
        last, middle = deploy(0), deploy(1, clock.name if TIMED else PROBE)
    need(net.pays("frankfurt", "london", 60), "a payment before the backup")
    net.run("backup", "monday", "--ledger", "frankfurt")
    if NO_OUTCOME:
        net.run("limits", "pause", "frankfurt/new-york", *net.keys(2))
        net.pay("frankfurt/1", "new-york/1", 1)  # No later outcome counts before this is applied.
    if UNAPPLIED:
        net.run("limits", "pause", "frankfurt/london", *net.keys(0))
    onward = bytes([7, 0]) + last.to_bytes(8, "little") + b"\1"
    flags = "--from", "new-york/5", "--to", f"frankfurt/{middle}", "--hex", onward.hex(), "--wait"
    status = f"/v1/messages/{net.json('send', 'call', *flags)['message']}"
    need(UNAPPLIED or net.pays("frankfurt", "london", 60), "a payment behind the onward call")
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
    if UNAPPLIED:
        net.run("limits", "resume", "frankfurt/london", *net.keys(0))
    need(net.pays("frankfurt", "london", 60), "a payment behind any second onward call")
    counts = runs(1, middle), runs(0, last)
    return [f"one call ran its two contracts {counts[0]} and {counts[1]} times"] * (
        counts != (1, 1)
    )


main(play)
