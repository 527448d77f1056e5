# soak: a_repair_from_a_damaged_mirror_leaves_no_gap
"""london's store is lost, and its mirror has a damaged block that the backup has. The mirror's
snapshot is so far ahead that the repair skips to it. The repair must leave no gap.

It takes minutes to make that many blocks, so this is run by hand. --control: the mirror is intact.
"""

import shutil

from common import CONTROL, Net, failed, until, verdict

NAME = "ledger/0/0"
with Net() as net:
    net.init("retention_s = 1\nkeep_bytes = 2_000_000_000", replicas=1)
    store, mirror = net.data(NAME) / "store", net.root / "mirror"
    mirror.mkdir(), net.set(NAME, "mirror", mirror)
    net.up()
    net.pay("london/9", "frankfurt/9", 1, "--wait", "--reference", "EARLY")
    net.run("backup", "monday", "--ledger", "london")
    net.advance(until(lambda: net.metric(NAME, "ledger_height"), 60) + 1050)
    net.notices(0, 60)
    until(lambda: any(store.glob("snapshot-*[0-9]")), 120) or failed("no snapshot")
    net.pay("london/3", "frankfurt/3", 500, "--wait")
    net.run("nodes", "stop", NAME)
    shutil.rmtree(store)
    file = mirror / "blocks-0-1-0"
    CONTROL or file.write_bytes(file.read_bytes().replace(b"EARLY", b"DARLY"))
    net.run("restore", "monday", "--ledger", "london")
    net.run("nodes", "start", NAME, check=False)

    def is_repaired():
        return net.metric(NAME, "storage_repairing") == 0 and net.is_ready(NAME)

    until(is_repaired, 180) or failed(f"london stays down: {net.log(NAME)[-500:]}")
    is_whole = until(lambda: not any(store.glob("damaged-*")), 60)
    verdict(is_whole, f"the repair has left {'no' if is_whole else 'a'} gap")
