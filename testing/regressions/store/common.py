"""A small network in a temporary folder, for the scripts beside this file."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from http.client import HTTPConnection, HTTPException
from pathlib import Path

from polling import poll as until
from tidewater import Account, Client, Key, Notice, Order, reported_genesis
from tidewater.encoding import tagged
from tidewater.transaction import Send

sys.excepthook = lambda *error: traceback.print_exception(*error) or os._exit(2)

BIN = os.path.abspath(os.environ["TIDEWATER_BIN"])
CONTROL = "--control" in sys.argv
BEGAN = time.time()


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def failed(why):
    print("the set-up failed:", why, flush=True)
    raise SystemExit(2)


def verdict(is_right, words):
    print(("ok: " if is_right else "BUG: ") + words, flush=True)
    raise SystemExit(0 if is_right else 1)


def http(address, path, post=None, timeout=45):
    """The status and the text of one request. The status is 0 if there was no answer."""
    connection = HTTPConnection(address.removeprefix("http://"), timeout=timeout)
    try:
        connection.request(
            "POST" if post else "GET",
            path,
            post and json.dumps(post),
            {"Content-Type": "application/json"},
        )
        answer = connection.getresponse()
        return answer.status, answer.read().decode()
    except (OSError, HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


def free_ports(count):
    for first in range(21000 + os.getpid() % 80 * 100, 32000, 100):
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first
    failed("no free ports")


def flip(file, at=None):
    """Changes one bit of a file in place, by default in its middle."""
    with open(file, "r+b") as it:
        at = os.path.getsize(file) // 2 if at is None else at
        os.pwrite(it.fileno(), bytes([os.pread(it.fileno(), 1, at)[0] ^ 1]), at)


def zero_a_sector(file):
    with open(file, "r+b") as it:
        it.write(bytes(min(512, os.path.getsize(file))))


class Net:
    """`with Net() as net:` makes the folder, and afterwards ends every process and removes it."""

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="tw-"))
        self.dir = self.root / ".tidewater"
        self.host, self.children = self.dir / "hosts/local", []
        return self

    def __exit__(self, *_):
        for child in reversed(self.children):
            if child.poll() is None:
                child.terminate()
                try:
                    child.wait(20)
                except subprocess.TimeoutExpired:
                    child.kill(), child.wait()
        shutil.rmtree(self.root, ignore_errors=True)

    def init(self, top="", replicas=4):
        """Two ledgers, london and frankfurt, four validators and a relayer."""
        self.replicas = replicas
        nodes = [f"ledger/0..1/0..{replicas - 1}", "validator/0..3", "relayer/0"]
        if os.environ.get("TIDEWATER_OLD_BIN") != BIN:
            top = f"single_copy = true\n{top}"
        (self.root / "topology.toml").write_text(
            f"accounts = 80\n{top}\n[parameters]\ncheckpoint_ms = 100\nsnapshot_ms = 1000\n"
            "recovery_delay_ms = 1000\n"
            '[[host]]\nname = "local"\naddress = "127.0.0.1"\n'
            f"first_port = {free_ports(4 * replicas + 10)}\nnodes = {nodes}\n"
        )
        self.run("init", "topology.toml", "--dir", ".tidewater")

    def spawn(self, name, *args, env=None):
        with (
            open(self.root / f"{name}.out", "w") as out,
            open(self.root / f"{name}.err", "w") as err,
        ):
            self.children.append(
                subprocess.Popen(
                    [BIN, *map(str, args)],
                    cwd=self.root,
                    stdout=out,
                    stderr=err,
                    env={**os.environ, **(env or {})},
                )
            )
        return self.children[-1]

    def up(self, env=None):
        self.process = self.spawn(
            "up", "up", "--json", "--http", "127.0.0.1:0", "--http-open", env=env
        )
        until(lambda: (self.root / "up.out").read_text().endswith("\n"), 120) or failed(
            (self.root / "up.err").read_text()[-2000:]
        )
        self.url = json.loads((self.root / "up.out").read_text().splitlines()[0])["http"]
        self.genesis = reported_genesis(self.url)
        names = [f"ledger/{ledger}/{it}" for ledger in (0, 1) for it in range(self.replicas)]
        until(lambda: all(map(self.is_ready, names))) or failed("the replicas are not ready")

    def run(self, *args, check=True, timeout=180):
        done = subprocess.run(
            [BIN, *map(str, args)], cwd=self.root, capture_output=True, text=True, timeout=timeout
        )
        if check and done.returncode:
            failed(f"tidewater {' '.join(map(str, args))}\n{done.stdout}{done.stderr}")
        return done

    def json(self, *args, check=True):
        return json.loads(self.run(*args, "--json", check=check).stdout)

    def config(self, name):
        return self.host / f"{name.replace('/', '-')}.toml"

    def data(self, name):
        return self.host / "data" / name.replace("/", "-")

    def log(self, name):
        return (self.host / f"logs/{name.replace('/', '-')}.log").read_text(errors="replace")

    def set(self, name, key, value):
        """Sets a key at the top of a node's file, or removes it if the value is None."""
        rest = re.sub(rf"(?m)^{key} = .*\n", "", self.config(name).read_text())
        self.config(name).write_text(
            ("" if value is None else f"{key} = {json.dumps(value, default=str)}\n") + rest
        )

    def pid(self, name):
        return next(it.get("pid") for it in self.json("nodes")["nodes"] if it["name"] == name)

    def monitor(self, name, path):
        return http(
            re.search(r'metrics = "(.*)"', self.config(name).read_text())[1], path, timeout=3
        )

    def is_ready(self, name):
        return self.monitor(name, "/readyz")[0] == 200

    def metric(self, name, metric):
        found = re.search(rf"(?m)^\w*{metric}(?:{{.*}})? (\S+)", self.monitor(name, "/metrics")[1])
        return found and float(found[1])

    def get(self, path):
        return http(self.url, path)

    def balance(self, account):
        """In EUR, or None if the ledger does not answer."""
        done = self.run("balance", account, "--json", check=False)
        return None if done.returncode else json.loads(done.stdout)["balances"]["EUR"]

    def pay(self, source, to, amount, *more):
        return self.json(
            "send",
            "transfer",
            "--from",
            source,
            "--to",
            to,
            "--amount",
            amount,
            "--asset",
            "EUR",
            *more,
        )

    def account(self, ledger, number):
        seed = bytes.fromhex((self.dir / "faucet/seed.key").read_text().split()[1])
        return Account(
            ledger,
            number,
            Key(tagged("tidewater/faucet/account", seed, ledger.to_bytes(2), number.to_bytes(8))),
        )

    def client(self, **options):
        return Client(self.url, self.genesis, **options)

    def notices(self, ledger, megabytes):
        """Other people's traffic. About 50 MB of it make a snapshot due."""
        with self.client() as client:
            for _ in range(megabytes):
                client.execute(
                    self.account(ledger, 39),
                    Send((Order(1 - ledger, b"39", None, Notice(bytes(16_000))),) * 64),
                )

    def advance(self, height):
        """Small notices from london, until it has reached this height.

        A replica takes a snapshot only if that is 1,000 blocks ahead.
        """
        end = time.time() + 300
        with self.client() as client:
            while (self.metric("ledger/0/0", "ledger_height") or 0) < height:
                time.time() < end or failed("london is too slow")
                client.send(self.account(0, 20), 1, 20, Notice(b"x"))
