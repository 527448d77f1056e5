# test: a_delivered_call_keeps_its_writes_if_its_onward_lane_has_closed
#   arguments: --closed
#   bug: xfix-1
# test: a_call_without_an_outcome_keeps_its_writes_if_its_onward_lane_has_closed
#   arguments: --closed --no-outcome
#   bug: xfix-1
# test: a_restore_does_not_repeat_a_contracts_reply
#   arguments: --reply
#   bug: xfix-2
# test: a_call_whose_onward_call_stands_does_not_expire_after_a_restore
#   arguments: --expiring --no-outcome
#   bug: xfix-5
"""New York calls a contract in Frankfurt, which calls one in London. Frankfurt is then restored.

--closed: Frankfurt has closed its lanes with London since the backup, and repeats that order.
--no-outcome: New York has paused its lane from Frankfurt, and so never learns the call's outcome.
--expiring: the call has expired when it is delivered again, which is before London's
  reconciliation.
--reply: the contract replies instead. New York applies the reply, but learns no outcome, since it
  has itself begun an era that Frankfurt has not adopted.
"""

import sys
import time
from pathlib import Path

from common import main, need, until

PROBE = Path(__file__).resolve().parents[1] / "plain/probe.wat"
CLOSED, NO_OUTCOME = "--closed" in sys.argv, "--no-outcome" in sys.argv
EXPIRING, REPLY = "--expiring" in sys.argv, "--reply" in sys.argv
LIFETIME_S = 40


def play(net):
    def deploy(ledger):
        return int(net.json("deploy", PROBE, "--from", f"{ledger}/16")["contract"].split("/")[1])

    def runs(ledger, contract):
        value = net.ask(f"/v1/ledgers/{ledger}/accounts/{contract}/storage?key=6e")["value"]
        return int.from_bytes(bytes.fromhex(value or ""), "little")

    def close():
        net.run("limits", "close", "london/frankfurt", *net.keys(1))

    def replies():
        return len(net.ask("/v1/ledgers/2/accounts/5/notices")["items"])

    def has_unadopted_era():
        return any(it["unadopted_era"] for it in net.json("lanes", check=False).get("lanes", []))

    net.start(ledgers=3, replicas=(1, 1, 1), parameters="recovery_delay_ms = 1500")
    last, middle = deploy(0), deploy(1)
    need(net.pays("frankfurt", "london", 60), "a payment before the backup")
    net.run("backup", "monday", "--ledger", "frankfurt")
    if NO_OUTCOME or REPLY:
        net.run("limits", "pause", "frankfurt/new-york", *net.keys(2))
        net.pay("frankfurt/1", "new-york/1", 1)  # No later outcome counts before this is applied.
    data = b"\2" if REPLY else bytes([7, 0]) + last.to_bytes(8, "little") + b"\1"
    flags = ["--from", "new-york/5", "--to", f"frankfurt/{middle}", "--hex", data.hex(), "--wait"]
    flags += ["--expires-in", LIFETIME_S] * EXPIRING
    status = f"/v1/messages/{net.json('send', 'call', *flags)['message']}"
    expiry = time.time() + LIFETIME_S * EXPIRING
    if REPLY:
        net.run("recovery", "propose", "first.toml")
        net.sign("order", "first.toml", 2)
        need(until(has_unadopted_era, 60), "New York's era")
        net.run("limits", "resume", "frankfurt/new-york", *net.keys(2))
        need(until(replies, 60), "the reply")
    else:
        need(until(lambda: runs(0, last), 60), "the onward call")
        need(NO_OUTCOME or until(lambda: net.ask(status)["source_outcome"], 60), "the outcome")
    if CLOSED:
        close()

    net.lose_and_restore(1, "monday")
    net.run("recovery", "propose", "plan.toml")
    net.sign("order", "plan.toml", 1)
    if CLOSED:
        close()
    until(lambda: time.time() > expiry, 2 * LIFETIME_S)
    net.sign("reconcile", "plan.toml", 1, "--with", "new-york", run=net.show)
    net.sign("adopt", "plan.toml", 2, "--from", "frankfurt")
    if REPLY:
        net.sign("adopt", "plan.toml", 1, "--from", "new-york")
    net.sign("reconcile", "plan.toml", 1, run=net.show)
    need(net.pays("new-york", "frankfurt", 60), "a payment behind the call")
    if NO_OUTCOME:
        net.run("limits", "resume", "frankfurt/new-york", *net.keys(2))
    need(net.pays("frankfurt", "new-york", 60), "a payment behind any answer")
    counts = runs(1, middle), replies() if REPLY else runs(0, last)
    return [f"one call has left {counts[0]} writes and {counts[1]} messages"] * (counts != (1, 1))


main(play)
