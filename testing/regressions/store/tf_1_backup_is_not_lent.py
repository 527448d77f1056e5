# test: restore_lends_a_backup_to_a_damaged_store_whose_repair_has_not_begun
#   bug: tf-1
# test: restore_fails_while_the_replica_that_needs_its_backup_runs
#   arguments: --running
#   bug: tf-1
# test: restore_lends_a_backup_to_a_store_whose_mirror_is_damaged_too
#   arguments: --mirror
#   bug: tf-1
# test: restore_gives_a_store_its_lost_identity_from_a_backup
#   arguments: --identity
#   bug: tf-1
# test: restore_completes_an_interrupted_quarantine
#   arguments: --interrupted
#   bug: tf-1
"""A ledger's only store has a damaged block that its backup has, and a payment that the backup
lacks. Once `restore` has exited with 0, the ledger must run, with that payment.

--running: the replica runs during the first `restore`. --mirror: its mirror has the same damage.
--identity: the store loses its identity file too. --control: no damage.
--interrupted: its first files have been quarantined, as before a kill.
--earlier: the release in TIDEWATER_OLD_BIN makes the backup, so this is run by hand.
"""

import os
import sys

import common
from common import CONTROL, Net, failed, until, verdict

NAME = "ledger/0/0"
with Net() as net:
    program = common.BIN
    if "--earlier" in sys.argv:
        common.BIN = os.environ["TIDEWATER_OLD_BIN"]
    net.init(replicas=1)
    folders = [store := net.data(NAME) / "store"]
    if "--mirror" in sys.argv:
        folders.append(net.root / "mirror")
        folders[1].mkdir(), net.set(NAME, "mirror", folders[1])
    net.up()
    for number in range(3):
        net.pay("london/1", "frankfurt/1", 1, "--wait", "--reference", f"EARLY-{number}")
    net.run("backup", "monday")
    if "--earlier" in sys.argv:
        net.process.terminate(), net.process.wait()
        common.BIN = program
        net.run("upgrade")
        net.up()
    net.pay("london/3", "frankfurt/3", 500, "--wait")
    paid = net.balance("london/3")
    until(lambda: all((it / "seal").exists() for it in folders)) or failed("no seals")
    net.run("nodes", "stop", NAME)
    for file in [] if CONTROL else [it / "blocks-0-1-0" for it in folders]:
        file.write_bytes(file.read_bytes().replace(b"EARLY-1", b"DARLY-1"))
    if "--identity" in sys.argv:
        (store / "identity-0").unlink()
    for name in ["identity-0", "blocks-0-1-0"] * ("--interrupted" in sys.argv):
        (store / name).rename(store / f"damaged-1.{name}")

    restore = ("restore", "monday", "--ledger", "london")
    if "--running" in sys.argv and not CONTROL:
        net.run("nodes", "start", NAME)
        until(lambda: net.metric(NAME, "storage_repairing")) or failed("no repair began")
        done = net.run(*restore, check=False)
        if not done.returncode or "are running" not in done.stderr:
            verdict(False, f"beside the waiting replica, `restore` gives {done}")
        net.run("nodes", "stop", NAME)
    net.run(*restore)
    files = set(store.iterdir())
    net.run(*restore)
    files == set(store.iterdir()) or verdict(False, "a repeated `restore` adds files")

    net.run("nodes", "start", NAME, check=False)
    until(lambda: net.is_ready(NAME), 60) or verdict(False, "after `restore` london stays down")
    net.pay("london/4", "frankfurt/4", 1, "--wait")
    has_ended = until(lambda: not any(any(it.glob("damaged-*")) for it in folders), 60)
    verdict(has_ended and net.balance("london/3") == paid, f"the repair has ended: {has_ended}")
