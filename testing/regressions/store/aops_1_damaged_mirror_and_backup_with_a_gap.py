# test: heavy::a_backup_with_a_gap_does_not_replace_the_newer_blocks_of_a_damaged_mirror
#   bug: aops-1
"""london's store is lost, its mirror is damaged, and its backup is from when it had a gap. The
backup's `damaged-1.*` must not replace the mirror's files, which alone have the newest blocks.

--control: the backup is from after the gap was filled.
"""

import shutil

from common import CONTROL, Net, failed, flip, until, verdict

NAME = "ledger/0/0"


def start():
    def is_settled():
        passes = net.metric(NAME, "storage_scrub_passes_total")
        return passes and net.metric(NAME, "storage_repairing") == 0 and net.is_ready(NAME)

    net.run("nodes", "start", NAME)
    until(is_settled, 180) or failed(f"london stays down: {net.log(NAME)[-500:]}")


def height():
    return net.metric(NAME, "ledger_height") or 0


with Net() as net:
    net.init("retention_s = 1\nkeep_bytes = 2_000_000_000", replicas=1)
    net.up()
    store, mirror = net.data(NAME) / "store", net.root / "mirror"
    net.notices(0, 3)
    net.pay("london/9", "frankfurt/9", 1, "--wait", "--reference", "EARLY")
    net.notices(0, 60)
    until(lambda: any(store.glob("snapshot-*[0-9]")), 120) or failed("no snapshot")
    net.run("backup", "sunday", "--ledger", "london")
    net.pay("london/9", "frankfurt/9", 1, "--wait")
    net.run("nodes", "stop", NAME)
    file = store / "blocks-0-1-0"
    file.write_bytes(file.read_bytes().replace(b"EARLY", b"DARLY"))
    start()
    CONTROL or net.run("backup", "monday", "--ledger", "london")
    net.run("nodes", "stop", NAME)
    net.run("restore", "sunday", "--ledger", "london")
    mirror.mkdir(), net.set(NAME, "mirror", mirror)
    start()
    until(lambda: not any(mirror.glob("damaged-*")), 180) or failed("the gap stays")
    CONTROL and net.run("backup", "monday", "--ledger", "london")

    net.pay("london/3", "frankfurt/3", 500, "--wait")
    reached = until(height) or failed("no height")
    net.pay("london/4", "frankfurt/4", 1, "--wait")
    net.run("nodes", "stop", NAME)
    shutil.rmtree(store)
    flip(max(mirror.glob("snapshot-*[0-9]")))
    net.run("restore", "monday", "--ledger", "london")
    net.run("nodes", "start", NAME, check=False)
    has_all = until(lambda: height() >= reached, 120)
    verdict(has_all, f"london had reached {reached:.0f}, and is at {height():.0f}")
