# test: a_call_that_came_after_a_backup_keeps_its_outcome_and_runs_once_across_a_restore
#   bug: acore-1, acore-2, ucore-1, vops-1, xfix-1, xfix-2, xfix-5, ycore-1, ycore-2
"""Frankfurt's backup lacks its contracts, and the calls that they have had from new-york.

Those calls reply, pass a call on to london, read the time, or had expired. The last two are made
while both peers have paused their lanes from frankfurt, so no other ledger knows their outcomes.
Frankfurt refuses that backup, and goes on from its newest. No call runs again or changes its fate.
"""

from pathlib import Path

from fixture import NAMES, Disks, Network, expect, main, need, until, within

PROBE = Path(__file__).resolve().parents[1] / "plain/probe.wat"
LONDON, FRANKFURT, NEW_YORK = range(3)
# Stores the time, and calls the contract that its input names with 1 and that time.
CLOCK = """(module
  (import "tidewater" "input" (func $input (param i32 i32)))
  (import "tidewater" "time_ms" (func $time (result i64)))
  (import "tidewater" "set" (func $set (param i32 i32 i32 i32)))
  (import "tidewater" "call" (func $call (param i32 i64 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "n")
  (func (export "handle")
    (call $input (i32.const 32) (i32.const 11))
    (i64.store (i32.const 43) (call $time))
    (call $set (i32.const 0) (i32.const 1) (i32.const 43) (i32.const 8))
    (call $call (i32.const 0) (i64.load (i32.const 34)) (i32.const 42) (i32.const 9))))"""


def deploy(net, ledger, code):
    return net.json("deploy", code, "--from", f"{ledger}/16")["contract"].split("/")[1]


def stored(net, ledger, contract):
    """The probe's count of its runs, or the clock's time."""
    value = net.get(f"/v1/ledgers/{ledger}/accounts/{contract}/storage?key=6e")[1]["value"]
    return int.from_bytes(bytes.fromhex(value or ""), "little")


def call(net, contract, data, *flags):
    words = "--from", "new-york/5", "--to", f"frankfurt/{contract}", "--hex", data.hex(), "--wait"
    return net.json("send", "call", *words, *flags, check=False)["message"]


def order_peers(net, verb):
    for peer in LONDON, NEW_YORK:
        keys = "--key", net.key(peer, 0), "--key", net.key(peer, 1)
        net.run("limits", verb, f"frankfurt/{NAMES[peer]}", *keys)


def check():
    net = Network.local("reference,reference,reference", replicas=1)
    net.run("backup", "monday", "--ledger", "frankfurt")
    (net.root / "clock.wat").write_text(CLOCK)
    last, middle = deploy(net, LONDON, PROBE), deploy(net, FRANKFURT, PROBE)
    clock = deploy(net, FRANKFURT, "clock.wat")
    onward = bytes([7, LONDON]) + int(last).to_bytes(8, "little") + b"\1"
    fates = {call(net, middle, onward, "--expires-in", "0.001"): "refused"}
    for contract, data in (middle, onward), (middle, b"\2first"), (clock, onward):
        fates[call(net, contract, data)] = "applied"
    until("the onward calls", lambda: stored(net, LONDON, last) == 2)
    order_peers(net, "pause")
    for data in onward, b"\2second":
        fates[call(net, middle, data)] = "applied"
    time_ms = need(stored(net, FRANKFURT, clock), "the clock has not run")

    def stages():
        return {it: net.get(f"/v1/messages/{it}")[1].get("stage") for it in fates}

    until("the stages", lambda: stages() == fates)
    with Disks(net.root, FRANKFURT).refusing("monday"):
        order_peers(net, "resume")
    for peer in LONDON, NEW_YORK:
        net.pay(f"{peer}/1", "frankfurt/1", 1, "--wait")
        net.pay("frankfurt/1", f"{peer}/1", 1, "--wait")
    runs = stored(net, FRANKFURT, middle), stored(net, LONDON, last)
    expect(runs == (4, 3), f"the contracts have run {runs} times")
    expect(stored(net, FRANKFURT, clock) == time_ms, "a call has run again at another time")
    replies = [it["data"] for it in net.get("/v1/ledgers/2/accounts/5/notices")[1]["items"]]
    expect(replies == [b"\2first".hex(), b"\2second".hex()], f"the replies are {replies}")
    expect(within(120, lambda: stages() == fates), f"the stages {fates} became {stages()}")


main(check)
