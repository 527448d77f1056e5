# test: the_sqlite_example_debits_a_stated_waiting_send_once
#   bug: uclient-8
"""The SQLite example must debit a send once that waited in its backup, if a statement names it.

It is lead-1 for the socket connector. Needs grpcio and grpcio-tools.

--control: frankfurt still has the block, so no statement is needed."""

import os
import sqlite3
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path

import tidewater
from common import CONTROL, execute, main, need, say, stop, until

SOURCE = Path(tidewater.__file__).resolve().parents[4]


def play(net):
    path = str(net.root / "connector.sock")
    outputs = [f"--{it}_out={net.root}" for it in ("python", "grpc_python")]
    execute(
        sys.executable,
        "-m",
        "grpc_tools.protoc",
        "-I",
        SOURCE / "crates/relay/connector/proto",
        *outputs,
        "connector.proto",
    )
    env = os.environ | {
        "TIDEWATER_DATA": str(net.root),
        "TIDEWATER_SOCKET": path,
        "PYTHONPATH": str(net.root),
    }
    program = [sys.executable, SOURCE / "crates/ledgers/sqlite-example/ledger.py"]

    def ledger(*words):
        return execute(*program, *words, env=env, check=False).stdout.strip()

    def serve():
        net.children.append(subprocess.Popen([*program, "serve"], env=env))
        return net.children[-1]

    def copy(source, target):
        with (
            closing(sqlite3.connect(net.root / source)) as a,
            closing(sqlite3.connect(net.root / target)) as b,
        ):
            a.backup(b)

    connector = serve()
    net.start(
        replicas=(1, 1, 1),
        top="" if CONTROL else "retention_s = 1\nkeep_bytes = 0",
        tables="snapshot_ms = 2000\n[parameters.limits]\nbytes_per_s = 50_000_000\n"
        f'[ledger.0]\nkind = "connector"\nsocket = "{path}"\nsingle_copy = true\n',
    )
    need(until(lambda: ledger("open", "alice") and net.is_ready("ledger-0-0"), 60), "the connector")
    net.pay("frankfurt/1", "london/alice", 200, "--wait")
    opening = net.money("frankfurt/2")
    net.run("nodes", "stop", "ledger/0/0")
    send = ledger("send", "alice", "frankfurt", 2, "EUR", 7000, "rent")
    copy("ledger.db", "backup.db")
    net.run("nodes", "start", "ledger/0/0")
    need(until(lambda: ledger("status", send) == "delivered", 60), "the payment")
    sequence = ledger("sequence", send)
    line = f"london/frankfurt/{sequence},alice,70.00,EUR,2"
    (net.root / "statement.csv").write_text(f"message,sender,amount,asset,payee\n{line}\n")

    (net.root / "text").write_bytes(b"x" * 1_000_000)
    for _ in range(0 if CONTROL else 3):
        for _ in range(30):
            net.run(
                "send", "notice", "--from", "new-york/1", "--to", "frankfurt/9", "--file", "text"
            )
        time.sleep(5)
    stop(connector)
    copy("backup.db", "ledger.db")
    serve()
    need(until(lambda: net.has_lost_blocks(0), 60), "health does not show the restore")
    net.order(0, "plan.toml")
    done = net.sign("reconcile", "plan.toml", 0, *["--statement", "statement.csv"] * (not CONTROL))
    need(done.text.count("is reconciled") == 2, done.text)
    for other in (1, 2):
        net.sign("adopt", "plan.toml", other, "--from", "london")
    need(
        until(lambda: ledger("status", send) in ("delivered", "in_doubt"), 30),
        "the send still waits",
    )
    ledger("resolve", send, "delivered", sequence)
    # A notice is accepted only once the account's lost payments are debited.
    need(until(lambda: ledger("send", "alice", "frankfurt", 2, "", "", "hello"), 60), "a new send")
    paid, got = (
        200 - int(ledger("balance", "alice", "EUR")) // 100,
        net.money("frankfurt/2") - opening,
    )
    say("the send is", ledger("status", send))
    return [f"for one payment of 70 EUR, alice was debited {paid}, and her payee got {got}"] * (
        paid != 70
    )


main(play)
