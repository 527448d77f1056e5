"""Small networks, proxies and PostgreSQL servers for the scripts beside this file.

Run a script as `testing/isolate python SCRIPT [--control]`, with the program in $TIDEWATER_BIN and
sdk/python/src on PYTHONPATH. It exits with 1 for its bug, 0 if the system is right, and 2 if its
set-up failed.
"""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from decimal import Decimal
from pathlib import Path

from polling import poll as until

BIN = os.path.abspath(os.environ["TIDEWATER_BIN"])
CONTROL = "--control" in sys.argv
NAMES = ["london", "frankfurt", "new-york"]
BEGAN = time.time()
# PostgreSQL refuses to run as root.
AS_POSTGRES = (
    {"user": "postgres", "group": "postgres", "extra_groups": []} if os.getuid() == 0 else {}
)


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


def need(condition, what):
    if not condition:
        raise RuntimeError(f"the set-up failed: {what}")
    return condition


def stop(child, how=signal.SIGTERM):
    if child.poll() is None:
        child.send_signal(how)
        try:
            child.wait(20)
        except subprocess.TimeoutExpired:
            child.kill()
            child.wait()


def execute(*command, check=True, timeout=180, **options):
    command = [str(it) for it in command]
    done = subprocess.run(
        command,
        capture_output=True,
        text=True,
        timeout=timeout,
        stdin=subprocess.DEVNULL,
        **options,
    )
    done.text = done.stdout + done.stderr
    need(not check or done.returncode == 0, f"{' '.join(command)}\n{done.text}")
    return done


def main(play, mounts=False):
    """Runs `play(net)`, which returns the sentences that describe a bug.

    `mounts` gives it a private mount namespace.
    """
    if mounts and "--has-namespace" not in sys.argv:
        unshare = ["unshare", "--mount", "--propagation", "private"]
        if subprocess.run([*unshare, "true"]).returncode:
            print("the set-up failed: this script needs a mount namespace")
            sys.exit(2)
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--has-namespace"])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    net = Net()
    try:
        bugs = play(net)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        net.close()
    print("\n".join(f"BUG: {it}" for it in bugs) or "ok", flush=True)
    sys.exit(1 if bugs else 0)


class Net:
    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="tw-"))
        self.root.chmod(0o755)
        self.dir = self.root / ".tidewater"
        self.host = self.dir / "hosts/local"
        self.children, self.servers, self.mounts = [], [], []

    def close(self):
        for server in self.servers:
            server.crash()
        for child in reversed(self.children):
            stop(child)
        for folder in self.mounts:
            execute("umount", folder, check=False)
        shutil.rmtree(self.root, ignore_errors=True)

    def run(self, *args, **options):
        return execute(BIN, *args, cwd=self.root, **options)

    def show(self, *args, **options):
        """Runs a command, and prints how it ended."""
        done = self.run(*args, check=False, **options)
        words = " ".join(it.name if isinstance(it, Path) else str(it) for it in args)
        say(
            f"$ tidewater {words}  -> exit {done.returncode}\n    "
            + done.text.replace(f"{self.root}/", "").strip().replace("\n", "\n    ")
        )
        return done

    def json(self, *args):
        return json.loads(self.run(*args, "--json", check=False).stdout)

    def spawn(self, *args, name):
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
                    stdin=subprocess.DEVNULL,
                )
            )
        return self.children[-1]

    def init(self, replicas=(1, 1), accounts=20, top="", tables="", checkpoint_ms=200):
        nodes = [f"ledger/{it}/0..{count - 1}" for it, count in enumerate(replicas)] + [
            "validator/0..3",
            "relayer/0",
        ]
        (self.root / "topology.toml").write_text(
            "single_copy = true\n"
            f"accounts = {accounts * len(replicas)}\n{top}\n[parameters]\n"
            f"checkpoint_ms = {checkpoint_ms}\n{tables}\n"
            f"[[host]]\nname = 'local'\naddress = '127.0.0.1'\nfirst_port = 7100\nnodes = {nodes}\n"
        )
        self.replicas = replicas
        self.run("init", "topology.toml")

    def up(self, *flags):
        gateway = "--http", "127.0.0.1:0", "--http-open"
        self.process = self.spawn("up", "--json", *gateway, *flags, name="up")
        line = need(
            until(lambda: (it := (self.root / "up.out").read_text()).endswith("\n") and it),
            "up",
        )
        self.url = need(json.loads(line.splitlines()[0]).get("http"), line)

    def start(self, **shape):
        self.init(**shape)
        self.up("--host", "local")
        need(
            until(lambda: all(self.is_ready(it.stem) for it in self.host.glob("ledger-*.toml"))),
            "a replica is not ready",
        )

    def is_ready(self, name):
        address = re.search(r'(?m)^metrics = "(.*)"', (self.host / f"{name}.toml").read_text())[1]
        with (
            contextlib.suppress(OSError),
            socket.create_connection(address.rsplit(":", 1), timeout=5) as link,
        ):
            link.sendall(b"GET /readyz HTTP/1.0\r\n\r\n")
            return b" 200 " in link.makefile("rb").readline()

    def configure(self, name, line):
        file = self.host / f"{name}.toml"
        file.write_text(f"{line}\n{file.read_text()}")

    def log(self, name):
        return (self.host / f"logs/{name}.log").read_text()

    def pid(self, name):
        return next(it["pid"] for it in self.json("nodes")["nodes"] if it["name"] == name)

    def key(self, ledger, index):
        return self.dir / f"faucet/governor-{ledger}-{index}.key"

    def money(self, account, asset="EUR"):
        return Decimal(self.json("balance", account)["balances"][asset])

    def pay(self, source, destination, amount, *flags):
        """Makes a payment, and returns its id."""
        done = self.run(
            "send",
            "transfer",
            "--from",
            source,
            "--to",
            destination,
            "--amount",
            amount,
            *flags,
            check=False,
        )
        return need(re.search(r"Message (\S+) is final", done.text), done.text)[1]

    def data(self, ledger, replica=0):
        return self.host / f"data/ledger-{ledger}-{replica}"

    def nodes(self, ledger):
        return f"ledger/{ledger}/0..{self.replicas[ledger] - 1}"

    def has_lost_blocks(self, ledger):
        return (
            f"Ledger {NAMES[ledger]} was restored from an old backup"
            in self.run("health", check=False).text
        )

    def ask(self, path):
        """The status and the JSON of one request to the gateway."""
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                self.url + path, timeout=60
            ) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)

    def volume(self, folder):
        """Mounts an empty tmpfs."""
        folder.mkdir(parents=True, exist_ok=True)
        execute("mount", "-t", "tmpfs", "-o", "size=1g", "volume", folder)
        self.mounts.append(folder)
        return folder


class Link:
    """A folder whose network.toml leads to each node through a proxy.

    The proxy delays bytes, passes at most `rate` bytes a second from a node, and counts them in
    `received`.
    """

    def __init__(self, net, name, round_trip=0.0, rate=1e9):
        self.round_trip, self.rate, self.received, self.is_cut = round_trip, rate, 0, False
        self.loop, self.dir = asyncio.new_event_loop(), net.root / name
        self.dir.mkdir()
        (self.dir / "network.toml").write_text(
            re.sub(r"127\.0\.0\.1:(\d+)", self.listen, (net.dir / "network.toml").read_text())
        )
        shutil.copy(net.key(0, 2), self.dir / "client.key")
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def listen(self, found):
        async def serve(near_in, near_out):
            try:
                far_in, far_out = await asyncio.open_connection("127.0.0.1", int(found[1]))
            except OSError:
                return near_out.close()
            await asyncio.gather(
                self.pipe(near_in, far_out, False), self.pipe(far_in, near_out, True)
            )

        server = self.loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", 0))
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def pipe(self, source, sink, is_from_node):
        with contextlib.suppress(OSError):
            while (data := await source.read(4096)) and not self.is_cut:
                self.loop.call_later(
                    self.round_trip / 2, lambda data=data: sink.is_closing() or sink.write(data)
                )
                if is_from_node:
                    self.received += len(data)
                    await asyncio.sleep(len(data) / self.rate)
        self.loop.call_later(self.round_trip / 2, sink.close)


def postgres_program(name):
    return (
        Path(
            os.environ.get("TIDEWATER_POSTGRES_BIN")
            or execute("pg_config", "--bindir").stdout.strip()
        )
        / name
    )


class Server:
    """A PostgreSQL server with the example ledger, in which alice has 1,000 USD, or a standby of
    one.
    """

    def __init__(self, net, name, standby_of=None):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.port = probe.getsockname()[1]
        self.folder, self.data = net.root / name, net.root / name / "data"
        self.folder.mkdir()
        if AS_POSTGRES:
            shutil.chown(self.folder, "postgres")
        if standby_of:
            self.tool(
                "pg_basebackup",
                "-d",
                f"{standby_of.url('postgres')}?application_name={name}",
                "-D",
                self.data,
                "-R",
                "--checkpoint=fast",
            )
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
            file.write(
                f"port = {self.port}\nlisten_addresses = '127.0.0.1'\n"
                "unix_socket_directories = ''\nshared_buffers = 16MB\n"
            )
        net.servers.append(self)
        self.start()
        if not standby_of:
            self.sql("create role owner login createrole", "postgres", "postgres")
            self.sql("create database bank owner owner", "postgres", "postgres")
            net.run("postgres", "install", "--database", self.url("owner"), "--example-ledger")
            self.sql(
                "create role relay login in role tidewater_agent; create role shop login in role "
                "tidewater_app"
            )
            self.sql("insert into ledger_private.accounts values ('alice')")
            self.sql(
                "select ledger.deposit('{alice}', 'USD', 1000), ledger.assign('{alice}', 'shop')"
            )

    def tool(self, name, *arguments, **options):
        return execute(
            postgres_program(name), *arguments, cwd=self.folder, **AS_POSTGRES, **options
        )

    def start(self):
        with open(self.folder / "log", "a") as log:
            command = [postgres_program("postgres"), "-D", self.data]
            self.process = subprocess.Popen(
                command, stderr=log, stdin=subprocess.DEVNULL, cwd=self.folder, **AS_POSTGRES
            )
        need(
            until(lambda: self.sql("select 1", "postgres", "postgres", check=False)),
            "PostgreSQL did not start",
        )

    def crash(self):
        stop(self.process, signal.SIGQUIT)

    def back_up(self):
        self.tool(
            "pg_basebackup",
            "-d",
            self.url("postgres"),
            "-D",
            self.folder / "backup",
            "--checkpoint=fast",
        )

    def restore(self):
        self.crash()
        shutil.rmtree(self.data)
        execute("cp", "-a", self.folder / "backup", self.data)
        self.start()

    def url(self, login, database="bank"):
        return f"postgresql://{login}@127.0.0.1:{self.port}/{database}"

    def sql(self, statement, login="owner", database="bank", **options):
        return self.tool(
            "psql", "-XAtq", "-d", self.url(login, database), "-c", statement, **options
        ).stdout.strip()

    def name_standbys(self, names):
        self.sql(f"alter system set synchronous_standby_names = '{names}'", "postgres")
        self.sql("select pg_reload_conf()", "postgres")

    def pay(self, key, amount=10):
        return self.sql(
            f"select ledger.pay('{key}', 'alice', 'frankfurt', '1', 'USD', {amount})",
            "shop",
            check=False,
        )

    def status(self, key):
        return self.sql(f"select status from tidewater.sends where key = '{key}'")

    def pays(self, key, seconds=60):
        """Whether a payment of 10 USD to frankfurt/1 is delivered in time."""
        need(until(lambda: self.pay(key)), "the database takes no payment")
        return until(lambda: self.status(key) == "delivered", seconds)


def database_ledger(url, single_copy=False):
    """The topology's table that makes london the database at `url`."""
    return (
        f"[ledger.0]\nkind = 'postgres'\ndatabase = '{url}'\n"
        f"single_copy = {json.dumps(single_copy)}"
    )
