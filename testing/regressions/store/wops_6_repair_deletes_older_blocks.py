# test: heavy::a_repair_keeps_the_blocks_before_a_damaged_one_until_a_backup_fills_the_gap
#   bug: wops-6
# test: heavy::a_repair_keeps_the_messages_before_a_damaged_one_until_a_backup_fills_the_gap
#   arguments: --page
#   bug: wops-6
"""One damaged block in a ledger's only store must not cost it the older, intact ones.

london has one replica. A bit flips in a block before its snapshot, so the repair cannot replay the
chain. The receipts of earlier payments must still be served, also after a restart. A backup then
fills the gap.

--page: a page of the lane is damaged too. --control: nothing is.
"""

import sys

from common import CONTROL, Net, failed, until, verdict

NAME = "ledger/0/0"
with Net() as net:
    net.init("retention_s = 1\nkeep_bytes = 2_000_000_000", replicas=1)
    net.up()
    store = net.data(NAME) / "store"
    with net.client() as client:
        client.wait(client.pay(net.account(0, 7), "frankfurt/7", "500", "EUR"))
    inbound = net.pay("frankfurt/8", "london/8", 1, "--wait")["message"]
    paths = ["/v1/ledgers/london/accounts/7/transactions/0", f"/v1/messages/{inbound}/receipt"]
    net.notices(0, 3)
    net.pay("london/9", "frankfurt/9", 1, "--wait", "--reference", "EARLY")
    net.notices(0, 60)
    until(lambda: any(store.glob("snapshot-*[0-9]"))) or failed("no snapshot")
    net.run("backup", "monday", "--ledger", "london")
    net.pay("london/9", "frankfurt/9", 1, "--wait")
    net.run("nodes", "stop", NAME)
    names = [] if CONTROL else ["blocks-0-1-0"] + ["pages-1-1-0"] * ("--page" in sys.argv)
    for file in map(store.joinpath, names):
        file.write_bytes(file.read_bytes().replace(b"EARLY", b"DARLY"))

    def start_and_check(when):
        def is_settled():
            passes = net.metric(NAME, "storage_scrub_passes_total")
            return passes and net.metric(NAME, "storage_repairing") == 0 and net.is_ready(NAME)

        net.run("nodes", "start", NAME)
        until(is_settled, 180) or verdict(False, f"{when}, the repair does not end")
        if not until(lambda: all(net.get(it)[0] == 200 for it in paths), 30):
            verdict(False, f"{when}, earlier receipts get {[net.get(it)[0] for it in paths]}")

    def oldest():
        return net.json("health", "--lane", "london/frankfurt", check=False).get("oldest")

    start_and_check("after the damage")
    net.run("backup", "tuesday", "--ledger", "london")
    net.run("nodes", "stop", NAME)
    start_and_check("after a restart")

    net.run("nodes", "stop", NAME)
    restored = net.json("restore", "monday", "--ledger", "london")["ledgers"][0]
    restored["nothing_lost"] or verdict(False, "a store with a gap is not current")
    net.run("nodes", "start", NAME)

    def is_whole():
        has_receipts = all(net.get(it)[0] == 200 for it in paths)
        return not any(store.glob("damaged-*")) and oldest() == 0 and has_receipts

    verdict(until(is_whole, 120), f"with the backup, the oldest message is {oldest()}")
