# test: heavy::a_store_that_has_yet_to_fetch_its_history_does_not_pass_for_a_backup
#   bug: wops-5
"""A replica with a new disk has the newest blocks, and not yet all that came before its snapshot.

The backfill's last files are removed, and are no longer listed, which leaves what a stop
before them would have left.

--control: they stay.
"""

import json
import shutil

from common import CONTROL, FORGETFUL, empty_file_list, main, need, until


def play(net):
    def archives(folder):
        return list(folder.glob("store/archive-*[0-9]"))

    def back_up(name):
        """Whether the backup succeeded, and whether it has the archive."""
        done = net.show("backup", name, "--ledger", "london", "--json")
        need(json.loads(done.stdout).get("ledgers"), "a copy")
        return done.returncode == 0, bool(archives(net.root / name / "ledger-0"))

    net.start(replicas=(4, 1), **FORGETFUL)
    new, *others = [net.data(0, it) for it in range(4)]
    net.prune(0, 1, lambda: all(map(archives, others)))
    net.run("nodes", "stop", "ledger/0/0")
    shutil.rmtree(new)
    net.run("nodes", "start", "ledger/0/0")
    need(until(lambda: net.is_ready("ledger/0/0") and archives(new), 120), "the backfill")
    net.down()
    for folder in others:
        shutil.rmtree(folder)
    bugs = ["a store that has fetched everything is refused"] * (back_up("full") != (True, True))

    whole = shutil.copytree(new, net.root / "whole")
    for file in [] if CONTROL else archives(new):
        file.unlink()
    empty_file_list(new / "store")
    bugs += ["a backup without the history succeeds"] * (back_up("alone") == (True, False))
    whole.rename(others[0])
    bugs += ["the whole store is passed over"] * (back_up("beside") != (True, True))

    # wops-7: a backup loses the same files in a transfer.
    shutil.rmtree(net.host / "data")
    for file in [] if CONTROL else archives(net.root / "full/ledger-0"):
        file.unlink()
    is_restored = net.show("restore", "full", "--ledger", "london").returncode == 0
    return bugs + ["a backup without its archive is restored"] * (is_restored and not archives(new))


main(play)
