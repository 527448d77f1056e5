# test: the_sqlite_example_spends_no_lost_payment_again
"""After a restore, an account of the SQLite example spends a lost payment's value again.

Needs grpcio and grpcio-tools.

--control: the account tries only after the replay."""

import os
import shlex
import socket
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

from common import CONTROL, execute, json, main, need, say, stop, until

SOURCE = Path(__file__).resolve().parents[3]


def play(net):
    net.replicas = (1, 1)
    net.up(
        *shlex.split(
            "--ledgers 2 --kinds connector --replicas 1 --validators 4 --relayers 1 --accounts 40 "
            "--checkpoint-ms 200"
        )
    )
    path = json.loads((net.root / "up.out").read_text())["ledgers"]["sockets"]["london"]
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
    need(
        until(
            lambda: os.path.exists(path) and ledger("open", "alice") and net.is_ready("ledger-0-0"),
        ),
        "the connector",
    )
    net.pay("frankfurt/1", "london/alice", 100, "--wait")
    opening = net.money("frankfurt/2")
    copy("ledger.db", "backup.db")
    send = ledger("send", "alice", "frankfurt", 2, "EUR", 10000, "first")
    need(until(lambda: ledger("status", send) == "delivered"), "the payment")

    stop(connector)
    copy("backup.db", "ledger.db")
    serve()
    need(until(lambda: "refuses to sign" in net.log("ledger-0-0")), "the agent did not notice")

    def spend():
        return ledger("send", "alice", "frankfurt", 2, "EUR", 10000, "second")

    send = CONTROL or spend()
    flags = [
        "--config",
        net.host / "ledger-0-0.toml",
        "--server",
        f"{socket.gethostname()}:{net.root}",
    ]
    net.run("agent", "replay", *flags)
    net.run("agent", "open-gate", *flags)
    need(until(lambda: net.is_ready("ledger-0-0")), "the agent did not go on")
    send = spend() if CONTROL or not send else send
    balance, credited = (
        int(ledger("balance", "alice", "EUR")) / 100,
        net.money("frankfurt/2") - opening,
    )
    say(f"the second send is {ledger('status', send) if send else 'refused'}")
    return [f"alice had 100 EUR and now has {balance}. Her payee got {credited}"] * (balance != 0)


main(play)
