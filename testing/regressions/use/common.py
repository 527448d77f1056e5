"""Small networks and PostgreSQL servers for the scripts beside this file.

A script exits with 1 for its bug, 0 if the system is right, and 2 if its set-up failed.
"""

import contextlib
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from fixture import until, within  # noqa: F401

BIN = str(Path(os.environ["TIDEWATER_BIN"]).resolve())
CONTROL = "--control" in sys.argv
CLEANUP = contextlib.ExitStack()
SMALL = shlex.split("--ledgers 2 --validators 4 --relayers 1 --accounts 20 --checkpoint-ms 200")


class Bug(Exception):
    pass


def main(check):
    """Runs `check(folder)` in a new folder, and ends every process that it started."""
    code = 0
    try:
        with CLEANUP:
            folder = Path(CLEANUP.enter_context(tempfile.TemporaryDirectory(prefix="use-")))
            folder.chmod(0o755)
            check(folder)
        print("OK")
    except Bug as bug:
        print(f"BUG: {bug}")
        code = 1
    except Exception:
        traceback.print_exc()
        print("The set-up failed.")
        code = 2
    sys.stdout.flush()
    os._exit(code)


def spawn(command, end=signal.SIGTERM, **options):
    options.setdefault("stdin", subprocess.DEVNULL)
    process = subprocess.Popen([str(it) for it in command], **options)
    CLEANUP.callback(stop, process, end)
    return process


def stop(process, how=signal.SIGTERM):
    if process.poll() is None:
        process.send_signal(how)
        try:
            process.wait(10)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


def run(command, check=True, **options):
    command = [str(it) for it in command]
    options.setdefault("stdin", subprocess.DEVNULL)
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, **options)
    if check and done.returncode:
        raise RuntimeError(f"{command} gave {done.returncode}: {done.stdout}{done.stderr}")
    return done


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


class Network:
    """A network under `tidewater up`."""

    def __init__(self, folder, flags=SMALL, host="local", stderr=None):
        self.dir, self.flags, self.host = folder, flags, folder / "hosts" / host
        self.start(stderr)

    @classmethod
    def with_database(cls, folder, url, single_copy):
        """london is the database at `url`, and frankfurt a reference ledger."""
        topology = folder.with_suffix(".toml")
        topology.write_text(f"""
            accounts = 20
            {"single_copy = true" if os.environ.get("TIDEWATER_OLD_BIN") != BIN else ""}
            [parameters]
            checkpoint_ms = 200
            [[host]]
            name = "one"
            address = "127.0.0.1"
            nodes = ["ledger/0/0", "ledger/1/0..3", "validator/0..3", "relayer/0"]
            [ledger.0]
            kind = "postgres"
            database = "{url}"
            single_copy = {json.dumps(single_copy)}
            """)
        run([BIN, "init", topology, "--dir", folder])
        return cls(folder, ["--host", "one", "--http-open"], "one")

    def start(self, stderr=None):
        out = self.dir.with_suffix(".out")
        with open(out, "w") as stdout, open(self.dir.with_suffix(".log"), "a") as log:
            command = [BIN, "up", "--json", "--dir", self.dir, *self.flags]
            self.up = spawn(command, stdout=stdout, stderr=log if stderr is None else stderr)
        until("up", lambda: out.read_text().endswith("\n"))
        self.ready = json.loads(out.read_text())
        if "http" not in self.ready:
            raise RuntimeError(self.ready)
        self.url = self.ready["http"]

    def cli(self, *arguments, check=True):
        return run([BIN, *arguments, "--dir", self.dir], check)

    def json(self, *arguments):
        return json.loads(self.cli(*arguments, "--json", check=False).stdout)


def postgres_program(name):
    folder = os.environ.get("TIDEWATER_POSTGRES_BIN") or run(["pg_config", "--bindir"]).stdout
    return Path(folder.strip()) / name


# PostgreSQL refuses to run as root.
AS_POSTGRES = (
    {"user": "postgres", "group": "postgres", "extra_groups": []} if os.getuid() == 0 else {}
)


class Server:
    """A PostgreSQL server with the database `bank`, or a standby of another."""

    def __init__(self, folder, port=None, settings="", standby_of=None):
        self.folder, self.data, self.port = folder, folder / "data", port or free_port()
        folder.mkdir()
        if AS_POSTGRES:
            shutil.chown(folder, "postgres")
        if standby_of:
            source = standby_of.url("postgres") + "?application_name=standby"
            self.tool("pg_basebackup", "-d", source, "-D", self.data, "-R", "--checkpoint=fast")
        else:
            self.tool(
                "initdb",
                "-D",
                self.data,
                "-U",
                "postgres",
                "-A",
                "trust",
                "-E",
                "UTF8",
                "--locale=C",
            )
        with open(self.data / "postgresql.conf", "a") as file:
            file.write(f"port = {self.port}\nlisten_addresses = '127.0.0.1'\n")
            file.write(f"unix_socket_directories = ''\nshared_buffers = 16MB\n{settings}\n")
        self.start()
        if not standby_of:
            self.sql("create role owner login createrole", "postgres", "postgres")
            self.sql("create database bank owner owner", "postgres", "postgres")

    def tool(self, name, *arguments, check=True):
        return run([postgres_program(name), *arguments], check, cwd=self.folder, **AS_POSTGRES)

    def start(self):
        with open(self.folder / "log", "a") as log:
            command = [postgres_program("postgres"), "-D", self.data]
            self.process = spawn(
                command, signal.SIGQUIT, stderr=log, cwd=self.folder, **AS_POSTGRES
            )
        until("PostgreSQL", lambda: self.try_sql("select", "postgres", "postgres").returncode == 0)

    def crash(self):
        stop(self.process, signal.SIGQUIT)

    def url(self, login, database="bank"):
        return f"postgresql://{login}@127.0.0.1:{self.port}/{database}"

    def try_sql(self, statement, login="owner", database="bank"):
        return self.tool(
            "psql", "-XAtq", "-d", self.url(login, database), "-c", statement, check=False
        )

    def sql(self, statement, login="owner", database="bank"):
        done = self.try_sql(statement, login, database)
        if done.returncode:
            raise RuntimeError(f"{statement}: {done.stderr}")
        return done.stdout.strip()

    def set(self, name, value):
        self.sql(f"alter system set {name} = '{value}'", "postgres")
        self.sql("select pg_reload_conf()", "postgres")

    def install(self, *flags, login="owner", check=True):
        return run([BIN, "postgres", "install", "--database", self.url(login), *flags], check)

    def give_slot(self, standby):
        """Gives `standby` the replication slot of that name."""
        self.sql("select pg_create_physical_replication_slot('standby', true)", "postgres")
        standby.set("primary_slot_name", "standby")
        is_active = "select active from pg_replication_slots where slot_name = 'standby'"
        until("the standby to use its slot", lambda: self.sql(is_active) == "t")

    def add_logins(self):
        self.sql("create role relay login in role tidewater_agent")
        self.sql("create role shop login in role tidewater_app")

    def set_up_ledger(self):
        """Steps 1 to 3 of postgres.md. `shop` gets alice's account, and not bob's."""
        self.install("--example-ledger")
        self.add_logins()
        self.sql("insert into ledger_private.accounts values ('alice'), ('bob')")
        self.sql("select ledger.deposit('{alice,bob}', 'USD', 1000)")
        self.sql("select ledger.assign('{alice}', 'shop')")

    def pay(self, key):
        return self.try_sql(
            f"select ledger.pay('{key}', 'alice', 'frankfurt', '1', 'USD', 10)", "shop"
        )

    def status(self, key):
        return self.sql(f"select status from tidewater.sends where key = '{key}'")

    def pay_and_wait(self, key):
        until("the database to take a payment", lambda: self.pay(key).returncode == 0)
        until("its delivery", lambda: self.status(key) == "delivered")
