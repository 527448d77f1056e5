# test: heavy::a_store_and_its_mirror_both_keep_each_intact_file_from_before_a_gap
#   bug: zops-4
"""Damage to the files from before a gap in a store must cost nothing that the other copy has.

london has one replica, and a gap from a damaged block. It then gets a mirror. The older history is
zeroed in the store, and an older block is damaged in the mirror.

--running: the history is then damaged again, while the replica runs. The scrubber takes minutes.
--control: only the gap is made.
"""

import os
import sys

from common import CONTROL, Net, failed, flip, until, verdict

NAME = "ledger/0/0"
HISTORY, BLOCKS = "damaged-1.history-1-1", "damaged-1.blocks-0-1-0"


def start():
    def is_settled():
        passes = net.metric(NAME, "storage_scrub_passes_total")
        return passes and net.metric(NAME, "storage_repairing") == 0 and net.is_ready(NAME)

    net.run("nodes", "start", NAME)
    until(is_settled, 180) or failed(f"london stays down: {net.log(NAME)[-500:]}")


def zero(file):
    with open(file, "r+b") as it:
        it.write(bytes(os.path.getsize(file)))


def check(when, seconds):
    def damaged():
        def has(folder, name):
            copies = folder.glob("damaged-*." + name.partition(".")[2])
            return any(it.read_bytes() == kept[name] for it in copies)

        folders = (store, mirror)
        return [f"{it.name}/{name}" for it in folders for name in kept if not has(it, name)]

    until(lambda: not damaged(), seconds) or verdict(False, f"{when}, {damaged()} stay damaged")
    if not until(lambda: net.get(receipt)[0] == 200, 120):
        verdict(False, f"{when}, an earlier receipt gets {net.get(receipt)[0]}")


with Net() as net:
    net.init("retention_s = 1\nkeep_bytes = 2_000_000_000", replicas=1)
    net.up()
    store, mirror = net.data(NAME) / "store", net.root / "mirror"
    receipt = f"/v1/messages/{net.pay('frankfurt/8', 'london/8', 1, '--wait')['message']}/receipt"
    net.notices(0, 3)
    net.pay("london/9", "frankfurt/9", 1, "--wait", "--reference", "EARLY")
    net.notices(0, 60)
    until(lambda: any(store.glob("snapshot-*[0-9]")), 120) or failed("no snapshot")
    net.pay("london/9", "frankfurt/9", 1, "--wait")
    net.run("nodes", "stop", NAME)
    file = store / "blocks-0-1-0"
    file.write_bytes(file.read_bytes().replace(b"EARLY", b"DARLY"))
    start()
    net.run("nodes", "stop", NAME)
    mirror.mkdir(), net.set(NAME, "mirror", mirror)
    start()
    until(lambda: all((it / "seal").exists() for it in (store, mirror)), 120) or failed("no seals")
    kept = {it: (store / it).read_bytes() for it in (HISTORY, BLOCKS)}

    net.run("nodes", "stop", NAME)
    CONTROL or (zero(store / HISTORY), flip(mirror / BLOCKS, 0))
    start()
    check("after a start", 0)
    if "--running" in sys.argv:
        flip(max(store.glob("damaged-*.history-1-1")), 0)
        check("while the replica runs", 600)
    verdict(True, "both copies are whole again")
