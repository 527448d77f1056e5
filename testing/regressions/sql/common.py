"""A small network whose ledgers are databases, for the scripts beside this file. Needs psycopg 3.

It is a shortened copy of testing/regressions/database/bank.py.
"""

import glob
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import psycopg
from polling import poll as until


def fail_set_up(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = fail_set_up
sys.stdout.reconfigure(line_buffering=True)

BIN = os.path.abspath(os.environ["TIDEWATER_BIN"])
CONTROL = "--control" in sys.argv
NAMES = ["london", "frankfurt", "new-york"]


def need(holds, words):
    if not holds:
        raise RuntimeError(f"the set-up failed: {words}")
    return holds


def verdict(is_right, words):
    print(f"ok (it looked for this: {words})" if is_right else f"BUG: {words}")
    sys.exit(0 if is_right else 1)


def stop(child):
    if child.poll() is None:
        child.terminate()
        try:
            child.wait(20)
        except subprocess.TimeoutExpired:
            child.kill()
            child.wait()


def sql(url, query, *args):
    """Runs one statement on a new connection, and returns its rows."""
    with psycopg.connect(url, autocommit=True, connect_timeout=10) as db:
        cursor = db.execute(query, args or None)
        return cursor.fetchall() if cursor.description is not None else []


def one(url, query, *args):
    return sql(url, query, *args)[0][0]


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as it:
        return it.getsockname()[1]


def program(name):
    return (sorted(glob.glob(f"/usr/lib/postgresql/*/bin/{name}")) or [shutil.which(name)])[-1]


def is_up(port):
    return (
        subprocess.run([program("pg_isready"), "-qh", "127.0.0.1", "-p", str(port)]).returncode == 0
    )


class Db:
    """The connection strings of one ledger's server."""

    def __init__(self, net, index):
        self.index, self.name, self.folder = (
            index,
            NAMES[index],
            net.host / f"data/database-{index}",
        )
        settings = json.loads((self.folder / "server.json").read_text())
        self.passwords = dict(
            zip(
                ["postgres", "ledger_owner", "ledger_agent", "ledger_app"],
                settings["passwords"],
                strict=False,
            )
        )
        self.port = int(settings["address"].split(":")[1])
        self.point_at(self.port)

    def url(self, role, *ports):
        hosts = ",".join(f"127.0.0.1:{it}" for it in ports)
        return f"postgresql://{role}:{self.passwords[role]}@{hosts}/ledger?sslmode=disable"

    def point_at(self, port):
        self.root, self.owner, self.agent, self.app = (self.url(it, port) for it in self.passwords)


class Server:
    """A further PostgreSQL server, which ends with the network."""

    def __init__(self, net, name, port=None):
        self.data, self.port, self.process = net.root / name, port or free_port(), None
        self.user = (
            {"user": "postgres", "group": "postgres", "extra_groups": []}
            if os.getuid() == 0
            else {}
        )
        net.servers.append(self)

    def tool(self, name, *args):
        done = subprocess.run(
            [program(name), *map(str, args)],
            capture_output=True,
            text=True,
            cwd="/",
            timeout=120,
            **self.user,
        )
        need(done.returncode == 0, f"{name}: {done.stderr}")

    def empty(self):
        shutil.rmtree(self.data, ignore_errors=True)
        self.data.mkdir(0o700)
        if self.user:
            shutil.chown(self.data, "postgres", "postgres")

    def copy_of(self, url, standby=False):
        self.empty()
        self.tool(
            "pg_basebackup",
            "-d",
            url,
            "-D",
            self.data,
            "-c",
            "fast",
            "--no-sync",
            *["-R"] * standby,
        )

    def start(self, *settings):
        flags = [it for setting in settings for it in ("-c", setting)]
        command = [
            program("postgres"),
            "-D",
            self.data,
            "-h",
            "127.0.0.1",
            "-p",
            str(self.port),
            *flags,
        ]
        with open(f"{self.data}.log", "a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, cwd="/", **self.user)
        need(until(lambda: is_up(self.port)), f"{self.data.name} did not start")

    def crash(self):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait()


class Bank:
    """`with Bank("postgres,postgres") as net:` gives `net.db[0]`, which is london, and so on."""

    def __init__(self, kinds="postgres,postgres", checkpoint_ms=100):
        self.kinds, self.checkpoint_ms, self.servers, self.children = (
            kinds.split(","),
            checkpoint_ms,
            [],
            [],
        )

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="tw-"))
        self.root.chmod(0o755)
        self.dir = self.root / ".tidewater"
        self.host = self.dir / "hosts/local"
        try:
            size = [
                "--ledgers",
                len(self.kinds),
                "--validators",
                4,
                "--relayers",
                1,
                "--accounts",
                40 * len(self.kinds),
            ]
            up = self.spawn(
                "up",
                "--json",
                "--http",
                "127.0.0.1:0",
                "--kinds",
                ",".join(self.kinds),
                *size,
                "--checkpoint-ms",
                self.checkpoint_ms,
            )
            out = self.root / "up.out"
            until(lambda: out.read_text().endswith("\n") or up.poll() is not None, 150)
            self.info = json.loads(
                need(out.read_text(), (self.root / "up.err").read_text()[-2000:]).splitlines()[0]
            )
            need("error" not in self.info, self.info)
            self.db = [
                Db(self, n) if kind == "postgres" else None for n, kind in enumerate(self.kinds)
            ]
            for db in filter(None, self.db):
                need(
                    until(lambda db=db: one(db.app, "select count(*) from tidewater.ledgers")),
                    "the agent did not run",
                )
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for server in self.servers:
            server.crash()
        for child in reversed(self.children):
            stop(child)
        shutil.rmtree(self.root, ignore_errors=True)

    def spawn(self, *args, name="up"):
        with (
            open(self.root / f"{name}.out", "w") as out,
            open(self.root / f"{name}.err", "w") as err,
        ):
            self.children.append(
                subprocess.Popen([BIN, *map(str, args)], cwd=self.root, stdout=out, stderr=err)
            )
        return self.children[-1]

    def run(self, *args, check=True, timeout=180):
        done = subprocess.run(
            [BIN, *map(str, args)],
            cwd=self.root,
            capture_output=True,
            text=True,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
        )
        need(done.returncode == 0 or not check, f"tidewater {args}: {done.stdout}{done.stderr}")
        return done

    def json(self, *args, check=True):
        return json.loads(self.run(*args, "--json", check=check).stdout)

    def pid(self, name):
        return next(it["pid"] for it in self.json("nodes")["nodes"] if it["name"] == name)

    def log(self, name):
        return (self.host / f"logs/{name}.log").read_text()

    def replay(self, db, check=True):
        """Follows docs/operating/restore-a-database.md, and returns what the replay has printed."""
        name = f"ledger-{db.index}-0"
        files = [f"--config={self.host}/{name}.toml", f"--url-file={self.host}/keys/{name}.url"]
        flags = [*files, f"--server=127.0.0.1:{db.port}/ledger"]
        done = self.run("postgres", "replay", *flags, check=check)
        if done.returncode == 0:
            self.run("postgres", "open-gate", *flags)
        return done.stdout + done.stderr

    def await_loss(self):
        need(
            until(lambda: "its data ends at" in self.run("health", check=False).stdout),
            "health did not name the restored ledger",
        )


def try_pay(db, key, to, recipient="7", amount=10, sender="0", reference=None):
    """The send's id, or None if the database refuses sends with SQLSTATE 55000."""
    try:
        return one(
            db.app,
            "select ledger.pay(%s, %s, %s, %s, 'EUR', %s::numeric, %s)",
            key,
            sender,
            to,
            recipient,
            amount,
            key if reference is None else reference,
        )
    except psycopg.errors.ObjectNotInPrerequisiteState:
        return None


def pay(*args, **named):
    return need(until(lambda: try_pay(*args, **named)), "the database takes no send")


def status(db, key):
    return one(db.app, "select status from tidewater.sends where key = %s", key)


def ended(db, seconds=120):
    """Waits until no send is `waiting` or `sent`."""
    return until(
        lambda: (
            not one(
                db.app, "select count(*) from tidewater.sends where status in ('waiting', 'sent')"
            )
        ),
        seconds,
    )


def balance(db, account):
    return one(
        db.app, "select balance from ledger.balances where account = %s and asset = 'EUR'", account
    )
