# test: heavy::a_delivered_call_of_a_contract_that_reads_the_time_outlasts_a_restore
#   bug: ycore-2
# test: heavy::a_delivered_call_of_a_contract_that_the_backup_lacks_keeps_its_outcome
#   arguments: --lost-contract
#   fails with: BUG: a delivered call
#   bug: ycore-2
"""ycore-2: a call that is delivered again keeps the outcome that its source has (P29, P44, P295).

frankfurt has an auction, which takes bids until a closing time. london's bid is delivered, and
answered. frankfurt is restored from a backup that has the auction, after the closing time.
--lost-contract: the backup is older than the auction, which is still open.
--control: the auction closes in an hour.
"""

import sys
import time

from lib import CONTROL, main, need, until
from runbooks import Runbooks

LOST_CONTRACT = "--lost-contract" in sys.argv
AUCTION = """(module
  (import "tidewater" "time_ms" (func $time (result i64)))
  (import "tidewater" "set" (func $set (param i32 i32 i32 i32)))
  (import "tidewater" "reply" (func $reply (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "bid")
  (func (export "handle")
    (if (i64.gt_u (call $time) (i64.const CLOSING)) (then unreachable))
    (call $set (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 3))
    (call $reply (i32.const 0) (i32.const 3))))
"""


def play(net):
    books = Runbooks(net, "rr")
    books.deliver(0, 1)
    LOST_CONTRACT and net.backup(1, "backup")
    soon = time.time() + (0 if LOST_CONTRACT else 40)
    closing = int((soon + 3600 * (CONTROL or LOST_CONTRACT)) * 1000)
    (net.root / "auction.wat").write_text(AUCTION.replace("CLOSING", str(closing)))
    auction = net.json("deploy", "auction.wat", "--from", "1/16")["contract"].split("/")[1]
    LOST_CONTRACT or net.backup(1, "backup")
    sent = net.send(0, 1, dict(kind="call", dst=1, to=auction, mark=""))
    bid = f"0/1/{sent['spans'][0]['start']}"

    def outcome():
        return net.get(f"/v1/messages/{bid}")["source_outcome"]

    def stored():
        return net.get(f"/v1/ledgers/1/accounts/{auction}/storage?key=62")["value"]

    need(need(until(outcome, 90), "no outcome")["delivered"] and stored(), "the bid came late")
    net.lose_and_restore(1, "backup")
    time.sleep(max(0, soon + 1 - time.time()))
    net.recover(1)
    need(net.drained(90), "the lanes did not drain after the restore")
    until(outcome, 15)
    net.show("status", bid)
    for source in [], ["--from-source"]:
        net.run("proof", bid, "--out", f"{len(source)}.proof", *source, check=False)
        net.show("verify", f"{len(source)}.proof")
    if (stage := net.get(f"/v1/messages/{bid}")["stage"]) == "refused" or not stored():
        yield f"a delivered call is now {stage} and has lost its write"


main(lambda net: list(play(net)))
