"""A small private network from `tidewater init`, with every node as a child process of the
script.
"""

import contextlib
import json
import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

from polling import poll as until

BIN = os.path.abspath(os.environ["TIDEWATER_BIN"])
HARNESS = str(Path(BIN).with_name("tidewater-harness"))
CONTROL = "--control" in sys.argv
BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


def need(condition, what):
    if not condition:
        raise RuntimeError(f"the set-up failed: {what}")
    return condition


def main(play):
    """Runs `play(net)`, which returns the sentences that describe a bug."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Net() as net:
            bugs = play(net)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("\n".join(f"BUG: {it}" for it in bugs) or "ok", flush=True)
    sys.exit(1 if bugs else 0)


class Net:
    """Nodes are named like their files: ledger-0-1, validator-2, relayer-0."""

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="tw-"))
        self.dir = self.root / ".tidewater"
        self.host = self.dir / "hosts/local"
        self.nodes = {}
        return self

    def __exit__(self, *_):
        self.kill(*self.nodes)
        if os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.root / "logs", os.environ["KEEP_LOGS"], dirs_exist_ok=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def init(self, ledgers=2, validators=4, relayers=1, top="", parameters="", tail=""):
        nodes = [
            f"ledger/0..{ledgers - 1}/0..3",
            f"validator/0..{validators - 1}",
            f"relayer/0..{relayers - 1}",
        ]
        (self.root / "logs").mkdir()
        (self.root / "topology.toml").write_text(
            "single_copy = true\n"
            f"accounts = {100 * ledgers}\n{top}\n[parameters]\ncheckpoint_ms = 100\n{parameters}\n"
            "[[host]]\nname = 'local'\naddress = '127.0.0.1'\nfirst_port = 7100\n"
            f"nodes = {nodes}\n{tail}\n"
        )
        self.run("init", "topology.toml")

    def named(self, prefix=""):
        configs = (
            it.stem
            for role in ("ledger", "validator", "relayer")
            for it in self.host.glob(f"{role}-*.toml")
        )
        return sorted(it for it in configs if it.startswith(prefix))

    def config(self, node):
        return tomllib.loads((self.host / f"{node}.toml").read_text())

    def spawn(self, name, *command):
        with open(self.root / f"logs/{name}.log", "a") as log:
            self.nodes[name] = subprocess.Popen(
                list(map(str, command)), cwd=self.root, stdout=log, stderr=log
            )

    def start(self, *nodes):
        for it in nodes:
            if it not in self.nodes or self.nodes[it].poll() is not None:
                role = it.split("-")[0].replace("ledger", "replica")
                self.spawn(it, BIN, role, "--config", self.host / f"{it}.toml")

    def start_all(self):
        self.start(*self.named())
        need(until(lambda: all(map(self.is_ready, self.named()))), "a node did not become ready")

    def kill(self, *nodes):
        children = [self.nodes.pop(it) for it in nodes if it in self.nodes]
        [it.kill() for it in children], [it.wait() for it in children]

    def byzantine(self, node, behaviour, colluders, *flags):
        """Replaces a node with the harness's Byzantine one."""
        self.kill(node)
        configs = [str(self.host / f"validator-{it}.toml") for it in colluders]
        (self.root / "conspiracy.toml").write_text(f"validators = {json.dumps(configs)}\n")
        self.spawn(
            node,
            HARNESS,
            "attack",
            node.split("-")[0].replace("ledger", "replica"),
            "--config",
            self.host / f"{node}.toml",
            "--behaviour",
            behaviour,
            "--conspiracy",
            "conspiracy.toml",
            "--tally",
            f"tally-{node}",
            *flags,
        )

    def page(self, node, path):
        with (
            contextlib.suppress(OSError),
            socket.create_connection(
                self.config(node)["metrics"].rsplit(":", 1), timeout=3
            ) as link,
        ):
            link.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
            return link.makefile().read()
        return ""

    def is_ready(self, node):
        return " 200 " in self.page(node, "/readyz")[:20]

    def metrics(self, node):
        lines = (
            it.rsplit(" ", 1)
            for it in self.page(node, "/metrics").splitlines()
            if it.startswith("tidewater_")
        )
        return {name.removeprefix("tidewater_"): float(value) for name, value in lines}

    def lane(self, metric, ledger, other):
        """The greatest figure that a ledger's replicas report for its lane with `other`."""
        figures = (
            it
            for node in self.named(f"ledger-{ledger}-")
            if node in self.nodes
            for it in self.metrics(node).items()
        )
        return int(
            max(
                [
                    value
                    for name, value in figures
                    if name.startswith(metric + "{") and f'"{other}"' in name
                ],
                default=0,
            )
        )

    def run(self, *args, check=True, timeout=150):
        done = subprocess.run(
            [BIN, *map(str, args)], cwd=self.root, capture_output=True, text=True, timeout=timeout
        )
        need(
            not check or done.returncode == 0,
            f"tidewater {' '.join(map(str, args))}\n{done.stdout}{done.stderr}",
        )
        return done

    def json(self, *args, check=True):
        return json.loads(self.run(*args, "--json", check=check).stdout or "{}")

    def show(self, *args):
        done = self.run(*args, check=False)
        words = " ".join(it.name if isinstance(it, Path) else str(it) for it in args)
        say(
            f"$ tidewater {words}  -> exit {done.returncode}\n    "
            + (done.stdout + done.stderr).strip().replace("\n", "\n    ")
        )
        return done

    def governors(self, ledger):
        return [
            it for n in (0, 1) for it in ("--key", self.dir / f"faucet/governor-{ledger}-{n}.key")
        ]

    def members(self):
        return [
            it["name"].replace("/", "-")
            for it in self.json("committee", "show", check=False)["members"]
        ]

    def change(self, *flags):
        """Proposes a change of committee, and approves it with every member's key."""
        name = f"next-{len(list(self.root.glob('next-*.toml')))}.toml"
        self.run("committee", "propose", name, *flags)
        self.run(
            "committee",
            "approve",
            name,
            "--key",
            *(self.host / f"keys/{it}.vote.key" for it in self.members()),
        )

    def settled(self, seconds=60):
        return until(lambda: self.json("committee", "show", check=False).get("settled"), seconds)

    def edit_network_files(self, edit):
        for it in (self.dir / "network.toml", self.host / "network.toml"):
            it.write_text(edit(it.read_text()))

    def list_reader(self, *names):
        """Lists the faucet's key as a reader of ledgers that are yet to join
        (docs/operating/join.md).
        """
        key = tomllib.loads((self.dir / "network.toml").read_text())["clients"][0]
        self.edit_network_files(
            lambda text: text + "".join(f'\n[access.{it}]\nreaders = ["{key}"]\n' for it in names)
        )

    def join(self, name, number):
        self.run(
            "ledger",
            "candidate",
            name,
            "--accounts",
            100,
            "--single-copy",
            "--address",
            *(f"127.0.0.1:{7400 + 10 * number + 2 * it}" for it in range(4)),
        )
        self.start(*self.named(f"ledger-{number}-"))
        self.change("--add-ledger", f"{name}.ledger")

    def candidate(self, number):
        self.run(
            "committee",
            "candidate",
            f"validator/{number}",
            "--address",
            f"127.0.0.1:{7600 + 2 * number}",
        )
        self.start(f"validator-{number}")
        return f"validator-{number}.member"


def varint(number):
    out = b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def field(number, value):
    """One protobuf field: a number or a byte string."""
    return (
        varint(8 * number) + varint(value)
        if isinstance(value, int)
        else varint(8 * number + 2) + varint(len(value)) + value
    )


def fields(message):
    found, at = {}, 0

    def number():
        nonlocal at
        value, shift = 0, 0
        while True:
            value, shift, at = value | (message[at] & 127) << shift, shift + 7, at + 1
            if message[at - 1] < 128:
                return value

    while at < len(message):
        key, value = number(), number()
        if key & 7 == 2:
            value, at = message[at : at + value], at + value
        found.setdefault(key >> 3, []).append(value)
    return found


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


class Grpc:
    """Just enough gRPC to call one of this script's nodes, without any key."""

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        assert host == "127.0.0.1"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_alpn_protocols(["h2"])
        self.link, self.stream, self.held = (
            context.wrap_socket(socket.create_connection((host, int(port)), timeout=10)),
            -1,
            b"",
        )
        self.link.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + frame(4, 0, 0, b"\0\4\x10\0\0\0")
            + frame(8, 0, 0, b"\x70\0\0\0")
        )

    def call(self, method, message=b""):
        """The fields of the first reply, or None if the call failed."""
        self.stream, body = self.stream + 2, b""
        headers = {
            ":method": "POST",
            ":scheme": "https",
            ":path": f"/tidewater.v1.{method}",
            ":authority": "tidewater",
            "content-type": "application/grpc",
            "te": "trailers",
        }
        block = b"".join(
            bytes([0, len(k)]) + k.encode() + bytes([len(v)]) + v.encode()
            for k, v in headers.items()
        )
        self.link.sendall(
            frame(1, 4, self.stream, block)
            + frame(0, 1, self.stream, b"\0" + len(message).to_bytes(4, "big") + message)
        )
        while True:
            while len(self.held) < 9 or len(self.held) < (
                end := 9 + int.from_bytes(self.held[:3], "big")
            ):
                self.held += need(self.link.recv(65536), "the node closed the connection")
            (kind, flags, stream), payload, self.held = (
                struct.unpack(">BBI", self.held[3:9]),
                self.held[9:end],
                self.held[end:],
            )
            if kind in (4, 6) and not flags & 1:
                self.link.sendall(frame(kind, 1, 0, payload if kind == 6 else b""))
            body += payload * (kind == 0 and stream == self.stream)
            if len(body) >= 5 and len(body) >= (end := 5 + int.from_bytes(body[1:5], "big")):
                return fields(body[5:end])
            if stream == self.stream and (kind == 3 or kind == 1 and flags & 1):
                return None
