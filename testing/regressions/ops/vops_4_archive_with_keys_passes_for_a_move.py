# test: an_old_archive_of_data_and_keys_is_not_taken_for_a_move
#   bug: vops-4
"""ops-6 again: an old `tar` of a replica's data and keys has its own mark, and so counts as a move.
Only the validators can refute it, so they must have seen the block that opened an account.

--control: the archive has only the data.
"""

import re
import subprocess

from common import CONTROL, main, need, until
from fixture import Disks

FILES = "data/ledger-0-*" + " keys/ledger-0-*" * (not CONTROL)


def play(net):
    def sh(script):
        subprocess.run(["sh", "-ec", script], cwd=net.host, check=True, timeout=60)

    def open_account(owner):
        public = re.search(r"[0-9a-f]{64}", net.run("keys", "new", f"{owner}.key").stdout)[0]
        opened = net.run("keys", "open", public, "--from", "london/0")
        return re.search(r"london/\d+", opened.stdout)[0]

    def signed_height():
        metric = 'tidewater_validator_height{source="0"}'
        return max(net.metric(f"validator/{it}", metric) for it in range(4))

    def is_lost():
        return "was restored from an old backup" in net.run("health", check=False).text

    net.start(replicas=(1, 1))
    need(net.pays("london", "frankfurt", 60), "a payment")
    need(until((net.data(0, 0) / "store/seal").exists), "the store's seal")
    # The loss would be noticed if a lane moved, or if the mark were copied later than the log.
    net.run("nodes", "stop", "relayer/0")
    [pid] = (it["pid"] for it in net.json("nodes")["nodes"] if it["name"] == "ledger/0/0")
    sh(f"kill -STOP {pid}; until tar cf copy.tar {FILES}; do :; done; kill -CONT {pid}")
    before = signed_height()
    alice = open_account("alice")
    until(lambda: signed_height() > before, 30)
    net.run("nodes", "stop", "ledger/0/0")
    sh(f"rm -r {FILES}; tar xf copy.tar")
    net.show("restore", "--ledger", "london")
    net.run("nodes", "start", "ledger/0/0", "relayer/0")
    need(until(lambda: net.is_ready("ledger/0/0") or is_lost()), "neither runs nor refuses")
    if is_lost():
        Disks(net.root, 0).expect_refusal()
        return []
    return [f"london goes on without Alice's {alice}, and gives Bob {open_account('bob')}"]


main(play)
