"""A small network in a temporary folder, for the scripts beside this file."""

import asyncio
import contextlib
import hashlib
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
import zlib
from decimal import Decimal
from pathlib import Path

from polling import poll as until

BIN = os.path.abspath(os.environ["TIDEWATER_BIN"])
CONTROL = "--control" in sys.argv
BEGAN = time.time()
# A network that prunes within seconds.
FORGETFUL = dict(
    top="retention_s = 1\nkeep_bytes = 0",
    parameters="snapshot_ms = 2000\n[parameters.limits]\nbytes_per_s = 50_000_000",
)


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


def empty_file_list(store):
    """Makes a store's list of files name none. The store's frame.rs has the layout."""
    identity = (store / "identity-0").read_bytes()
    salt, payload = identity[-16:-8], bytes(4)
    fields = struct.pack(">IQI", len(payload), 0, zlib.crc32(payload))
    for file in store.glob("files-*[0-9]"):
        check = zlib.crc32(salt + file.name.encode() + bytes(8) + fields)
        file.write_bytes(fields + struct.pack(">I", check) + payload)


def need(condition, what):
    if not condition:
        raise RuntimeError(f"the set-up failed: {what}")
    return condition


def stop(child):
    if child.poll() is None:
        child.send_signal(signal.SIGTERM)
        try:
            child.wait(20)
        except subprocess.TimeoutExpired:
            child.kill()
            child.wait()


def main(play):
    """Runs `play(net)`, which returns the sentences that describe a bug."""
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
        self.children, self.bin = [], BIN

    def close(self):
        for child in reversed(self.children):
            stop(child)
        if os.environ.get("KEEP_LOGS") and (self.host / "logs").exists():
            shutil.copytree(self.host / "logs", os.environ["KEEP_LOGS"], dirs_exist_ok=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def run(self, *args, check=True, timeout=180):
        done = subprocess.run(
            [self.bin, *map(str, args)],
            cwd=self.root,
            capture_output=True,
            text=True,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
        )
        done.text = done.stdout + done.stderr
        need(
            not check or done.returncode == 0, f"tidewater {' '.join(map(str, args))}\n{done.text}"
        )
        return done

    def show(self, *args, check=False, timeout=180):
        """Runs a command, and prints how it ended."""
        done = self.run(*args, check=check, timeout=timeout)
        words = " ".join(it.name if isinstance(it, Path) else str(it) for it in args)
        say(
            f"$ tidewater {words}  -> exit {done.returncode}\n    "
            + done.text.replace(f"{self.root}/", "").strip().replace("\n", "\n    ")
        )
        return done

    def json(self, *args, check=True):
        return json.loads(self.run(*args, "--json", check=check).stdout)

    def spawn(self, *args, name="up"):
        with (
            open(self.root / f"{name}.out", "w") as out,
            open(self.root / f"{name}.err", "w") as err,
        ):
            self.children.append(
                subprocess.Popen(
                    [self.bin, *map(str, args)],
                    cwd=self.root,
                    stdout=out,
                    stderr=err,
                    stdin=subprocess.DEVNULL,
                )
            )
        return self.children[-1]

    def init(self, ledgers=2, replicas=(4, 4, 4), top="", parameters="", tables="", extra=()):
        nodes = [f"ledger/{it}/0..{replicas[it] - 1}" for it in range(ledgers)] + [
            "validator/0..3",
            "relayer/0",
            *extra,
        ]
        (self.root / "topology.toml").write_text(
            "single_copy = true\n"
            f"accounts = {20 * ledgers}\n{top}\n[parameters]\ncheckpoint_ms = 100\n{parameters}\n"
            f"{tables}\n"
            f"[[host]]\nname = 'local'\naddress = '127.0.0.1'\nfirst_port = 7100\nnodes = {nodes}\n"
        )
        self.replicas = replicas
        self.run("init", "topology.toml")

    def up(self, seconds=90):
        self.process = self.spawn("up", "--json", "--http", "127.0.0.1:0", "--http-open")
        line = until(
            lambda: (it := (self.root / "up.out").read_text()).endswith("\n") and it, seconds
        )
        self.url = line and json.loads(line.splitlines()[0]).get("http")
        return self.url

    def down(self):
        stop(self.process)

    def page(self, name, path):
        """What a node's metrics port answers, or nothing."""
        address = re.search(
            r'(?m)^metrics = "(.*)"', (self.host / f"{name.replace('/', '-')}.toml").read_text()
        )[1]
        with (
            contextlib.suppress(OSError),
            socket.create_connection(address.rsplit(":", 1), timeout=5) as link,
        ):
            link.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
            return link.makefile().read()
        return ""

    def is_ready(self, name):
        return " 200 " in self.page(name, "/readyz").partition("\n")[0]

    def metric(self, name, metric):
        return sum(map(float, re.findall(rf"(?m)^{metric} (\S+)", self.page(name, "/metrics"))))

    def all_ready(self, seconds=90):
        return until(
            lambda: all(self.is_ready(it.stem) for it in self.host.glob("ledger-*.toml")), seconds
        )

    def start(self, **shape):
        self.init(**shape)
        need(self.up() and self.all_ready(), "up")

    def key(self, ledger, index):
        return self.dir / f"faucet/governor-{ledger}-{index}.key"

    def keys(self, ledger):
        return ["--key", self.key(ledger, 0), "--key", self.key(ledger, 1)]

    def money(self, account):
        return Decimal(self.json("balance", account)["balances"]["EUR"])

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

    def pays(self, source, destination, seconds=20):
        """Whether a new payment gets its receipt in time."""
        flags = [
            "--from",
            f"{source}/19",
            "--to",
            f"{destination}/19",
            "--amount",
            "0.01",
            "--wait",
            "--timeout",
            seconds,
        ]
        return self.run("send", "transfer", *flags, check=False).returncode == 0

    def data(self, ledger, replica):
        return self.host / f"data/ledger-{ledger}-{replica}"

    def nodes(self, ledger):
        return f"ledger/{ledger}/0..{self.replicas[ledger] - 1}"

    def sign(self, step, plan, ledger, *flags, run=None):
        """Two governors run a step of a recovery. Returns the second's run."""
        return [
            (run or self.run)("recovery", step, plan, *flags, "--key", self.key(ledger, it))
            for it in (0, 1)
        ][-1]

    def pay_batch(self, source, destination):
        """Account 18 makes 2,000 payments of one cent in one transaction. It needs pynacl."""
        from nacl.signing import SigningKey

        def number(width, it):
            return it.to_bytes(width, "big")

        def tagged(tag, it):
            return hashlib.sha256(bytes([len(tag)]) + tag.encode() + it).digest()

        network, seed = (
            bytes.fromhex(self.ask("/v1/network")["id"]),
            bytes.fromhex((self.dir / "faucet/seed.key").read_text().split()[1]),
        )
        key = SigningKey(
            tagged("tidewater/faucet/account", seed + number(2, source) + number(8, 18))
        )
        nonce = self.ask(f"/v1/ledgers/{source}/accounts/18")["next_nonce"]
        body = (
            number(2, source)
            + number(8, 18)
            + number(8, nonce)
            + bytes(key.verify_key)
            + b"\0\0"
            + number(4, 2000)
        )
        body += (
            number(2, destination) + b"\x0218\0\0" + number(4, 0) + number(16, 1) + number(4, 0)
        ) * 2000
        self.ask(
            "/v1/transactions",
            {
                "transaction": (
                    body
                    + key.sign(b"\0" + tagged("tidewater/transaction/2", network + body)).signature
                ).hex()
            },
        )

    def prune(self, source, destination, is_pruned):
        """Sends large notices and small payments until `is_pruned()`.

        A store is pruned in segments of 32 MiB.
        """
        (self.root / "text").write_bytes(b"x" * 1_000_000)
        for _ in range(12):
            for _ in range(12):
                self.run(
                    "send",
                    "notice",
                    "--from",
                    f"{source}/17",
                    "--to",
                    f"{destination}/17",
                    "--file",
                    "text",
                )
            self.pay_batch(source, destination)
            if until(is_pruned, 4):
                return
        need(until(is_pruned), "nothing was pruned")

    def ask(self, path, post=None):
        """One request to the gateway, which is repeated while it says to try later."""
        request = urllib.request.Request(
            self.url + path,
            post and json.dumps(post).encode(),
            {"Content-Type": "application/json"},
        )
        for _ in range(60):
            try:
                with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    request, timeout=60
                ) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as error:
                need(error.code == 503, error.read())
                time.sleep(0.5)
        need(False, f"{path} has no answer")

    def far_folder(self, name, ledger, round_trip):
        """A governor's folder, whose network file leads to each node through a proxy that delays
        every byte.
        """

        async def pipe(source, sink):
            loop = asyncio.get_running_loop()
            with contextlib.suppress(OSError):
                while data := await source.read(1 << 16):
                    loop.call_later(
                        round_trip / 2, lambda data=data: sink.is_closing() or sink.write(data)
                    )
            loop.call_later(round_trip / 2, sink.close)

        def proxy(found):
            async def serve(near_in, near_out):
                try:
                    far_in, far_out = await asyncio.open_connection("127.0.0.1", int(found[1]))
                except OSError:
                    return near_out.close()
                await asyncio.gather(pipe(near_in, far_out), pipe(far_in, near_out))

            server = loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", 0))
            return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

        loop, folder = asyncio.new_event_loop(), self.root / name
        folder.mkdir()
        (folder / "network.toml").write_text(
            re.sub(r"127\.0\.0\.1:(\d+)", proxy, (self.dir / "network.toml").read_text())
        )
        shutil.copy(self.key(ledger, 2), folder / "client.key")
        threading.Thread(target=loop.run_forever, daemon=True).start()
        return folder
