# test: a_database_that_is_restored_in_place_takes_no_send
#   bug: sql-7
# test: a_database_that_is_restored_from_a_template_takes_no_send
#   arguments: --template
#   bug: sql-7
# test: a_database_that_is_restored_from_a_disks_snapshot_takes_no_send
#   arguments: --snapshot
#   bug: sql-7
"""Files that are restored in place, as by `rsync -a --delete`, must be recognised as a copy.

An account spends all that it has after the backup, and again after
the restore, before the agent is started. The script uses rsync if it is installed, and otherwise
copies by rsync's rule.

With `--template`, the backup is made by `CREATE DATABASE ... TEMPLATE` instead, and is renamed
back. With `--snapshot` only the files' contents go back, so that their times show no restore, as on
a disk's snapshot. The control empties the data directory before it copies the files.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from common import (
    CONTROL,
    Bank,
    balance,
    ended,
    is_up,
    need,
    pay,
    sql,
    try_pay,
    until,
    verdict,
)


def roll_back(backup, data):
    for path in sorted(data.rglob("*"), reverse=True):
        if not (backup / path.relative_to(data)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    for old in filter(Path.is_file, backup.rglob("*")):
        path = data / old.relative_to(backup)
        if not path.exists():
            subprocess.run(["cp", "-a", old, path], check=True)
        elif path.read_bytes() != old.read_bytes():
            path.write_bytes(old.read_bytes())


def restore(backup, data):
    if "--snapshot" in sys.argv and not CONTROL:
        return roll_back(backup, data)
    if shutil.which("rsync"):
        return subprocess.run(["rsync", "-a", "--delete", f"{backup}/", f"{data}/"], check=True)
    for path in sorted(data.rglob("*"), reverse=True):
        old, mark = (
            backup / path.relative_to(data),
            lambda it: (it.stat().st_size, it.stat().st_mtime_ns),
        )
        if not old.exists() or (path.is_file() and mark(old) != mark(path)):
            path.rmdir() if path.is_dir() else path.unlink()
    subprocess.run(["cp", "-au", f"{backup}/.", data], check=True)


def stop_server():
    pids = [it for (it,) in sql(london.root, "select pid from pg_stat_activity")]
    net.run("nodes", "stop", "database/0")
    need(
        until(lambda: not any(os.path.exists(f"/proc/{it}/cwd") for it in pids)),
        "the server did not stop",
    )


def await_no_session():
    sessions = "select from pg_stat_activity where datname = 'ledger'"
    need(until(lambda: not sql(admin, sessions)), "the agent's sessions did not end")


def start_server():
    net.run("nodes", "start", "database/0")
    need(until(lambda: is_up(london.port)), "the server did not start")


with Bank() as net:
    london, frankfurt = net.db
    data, backup, admin = (
        london.folder / "data",
        net.root / "backup",
        london.root.replace("/ledger?", "/postgres?"),
    )
    by_template = "--template" in sys.argv and not CONTROL
    sql(london.owner, "select ledger.deposit('{alice}', 'EUR', 300)")
    net.run("nodes", "stop", "ledger/0/0")
    if by_template:
        await_no_session()
        sql(admin, "create database backup template ledger owner ledger_owner")
    else:
        stop_server()
        subprocess.run(["cp", "-a", data, backup], check=True)
        start_server()
    net.run("nodes", "start", "ledger/0/0")
    pay(london, "first", "frankfurt", amount=300, sender="alice")
    need(ended(london) and balance(london, "alice") == 0, "the payment")

    net.run("nodes", "stop", "ledger/0/0")
    if by_template:
        await_no_session()
        sql(admin, "drop database ledger with (force)")
        sql(admin, "alter database backup rename to ledger")
    else:
        stop_server()
        CONTROL and shutil.rmtree(data)
        restore(backup, data)
        start_server()
    again = try_pay(london, "second", "frankfurt", amount=300, sender="alice")
    print(
        "a second payment of alice's 300.00 is",
        f"confirmed as send {again}" if again else "refused with 55000",
    )
    verdict(not again, "a restored database took a new send before its agent had checked it")
