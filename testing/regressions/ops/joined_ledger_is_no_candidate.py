# test: restore_fails_if_a_joined_ledgers_backup_has_no_admission
#   arguments: admission
#   bug: xfix-4
# test: a_joined_ledger_without_data_or_markers_is_not_left_out_as_a_candidate
#   arguments: markers
#   bug: joined-ledger-without-markers
"""A ledger that has joined loses its data, and its keys have no markers beside them, as when they
are read-only or were put back by backups.md.

admission: its backup's `admission` is damaged, or missing. markers: it is in no backup.
"""

import shutil
import sys

from common import main, need, until


def without_admission(net):
    bugs, file = [], net.root / "monday/ledger-2/admission"
    intact = file.read_bytes()
    for how, damage in [
        ("damaged", lambda: file.write_bytes(intact[:-1])),
        ("missing", file.unlink),
    ]:
        damage()
        # The other ledgers' older backups do not show the join.
        if net.show("restore", "sunday", file.parent).returncode == 0:
            bugs.append(f"`restore` succeeds without a ledger whose admission is {how}")
        file.write_bytes(intact)
    need(len(net.json("restore", "monday")["ledgers"]) == 3, "the intact backup's restore")
    return bugs


def without_backup(net):
    shutil.rmtree(net.root / "monday/ledger-2")
    runs = [net.show("restore", "monday"), net.show("backup", "tuesday")]
    return [f"`{it.args[1]}` succeeds without madrid" for it in runs if it.returncode == 0]


def play(net):
    net.start(replicas=(1, 1))
    net.run("ledger", "candidate", "madrid")
    net.run("backup", "sunday")
    net.run("committee", "propose", "next.toml", "--add-ledger", "madrid.ledger")
    net.run("committee", "approve", "next.toml", "--key", *net.host.glob("keys/*.vote.key"))
    need(net.all_ready(120), "the join")
    notice = ["send", "notice", "--from", "london/1", "--to", "madrid/1", "--file", "topology.toml"]
    need(until(lambda: net.run(*notice, check=False).returncode == 0, 120), "london's new lane")
    net.run("backup", "monday")
    net.down()
    shutil.rmtree(net.host / "data")
    for marker in net.host.glob("keys/*-folder"):
        marker.unlink()
    return {"admission": without_admission, "markers": without_backup}[sys.argv[1]](net)


main(play)
