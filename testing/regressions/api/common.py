"""A small network in a temporary folder, for the scripts beside this file.

Run a script as `testing/isolate python SCRIPT [--control]`, with the program in $TIDEWATER_BIN and
sdk/python/src on PYTHONPATH. Exit codes: 1 the bug, 0 right, 2 the set-up failed.
"""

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
import traceback
import urllib.error
import urllib.request
from pathlib import Path

from polling import poll as until

BIN = os.path.abspath(os.environ["TIDEWATER_BIN"])
CONTROL = "--control" in sys.argv


def _failed(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    print("set-up failed", flush=True)
    os._exit(2)


sys.excepthook = _failed


class Net:
    """`with Net() as net:` makes the folder, and afterwards ends every process and removes it."""

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="tw-"))
        self.root.chmod(0o755)
        self.dir = self.root / ".tidewater"
        self.host = self.dir / "hosts/local"
        self.children, self.up_args = [], []
        return self

    def __exit__(self, *_):
        for child in reversed(self.children):
            stop(child)
        shutil.rmtree(self.root, ignore_errors=True)

    def serve(self, *args, name):
        """Starts a command that keeps running.

        Returns it, and the JSON that it prints when it is ready.
        """
        with (
            open(self.root / f"{name}.out", "w") as out,
            open(self.root / f"{name}.err", "w") as err,
        ):
            child = subprocess.Popen(
                [BIN, *map(str, args), "--json"], cwd=self.root, stdout=out, stderr=err
            )
        self.children.append(child)

        def text():
            return (self.root / f"{name}.out").read_text()

        until(lambda: text().endswith("\n") or child.poll() is not None, 120)
        assert '"http"' in text(), text() + (self.root / f"{name}.err").read_text()[-2000:]
        return child, json.loads(text().splitlines()[0])

    def up(self, *args):
        """Starts or resumes the network, and waits for all of its nodes."""
        self.process, self.info = self.serve(
            "up", "--http", "127.0.0.1:0", *self.up_args, *args, name="up"
        )
        self.url = self.info["http"]
        configs = [
            it.read_text()
            for role in ("ledger", "validator")
            for it in self.host.glob(f"{role}-*.toml")
        ]
        for address in re.findall(r'(?m)^metrics = "(.*)"', "\n".join(configs)):
            assert until(lambda at=address: is_ready(at), 120), f"{address} was never ready"

    def open(self, ledgers=2, *args):
        """A new open network."""
        self.up(
            "--ledgers",
            ledgers,
            "--validators",
            4,
            "--accounts",
            20 * ledgers,
            "--relayers",
            1,
            "--checkpoint-ms",
            100,
            "--recovery-delay",
            0,
            *args,
        )

    def private(self, ledgers=2, top="", tables="", nodes=None):
        """A new network from `init`.

        `self.url` is a gateway with the faucet's key, which reads everything.
        """
        nodes = json.dumps(
            [*(nodes or [f"ledger/0..{ledgers - 1}/0..3"]), "validator/0..3", "relayer/0"]
        )
        (self.root / "topology.toml").write_text(
            "single_copy = true\n"
            f"accounts = {20 * ledgers}\n{top}\n[parameters]\ncheckpoint_ms = 100\n{tables}\n"
            f'[[host]]\nname = "local"\naddress = "127.0.0.1"\nnodes = {nodes}\n'
        )
        self.run("init", "topology.toml")
        self.up_args = ["--host", "local", "--http-open"]
        self.up()

    def explorer(self, *args, name="explorer", http="127.0.0.1:0"):
        return self.serve("explorer", "--http", http, *args, name=name)[1]["http"]

    def run(self, *args, check=True, timeout=180):
        done = subprocess.run(
            [BIN, *map(str, args)], cwd=self.root, capture_output=True, text=True, timeout=timeout
        )
        assert not check or done.returncode == 0, f"tidewater {args}\n{done.stdout}{done.stderr}"
        return done

    def json(self, *args, check=True):
        return json.loads(self.run(*args, "--json", check=check).stdout)

    def pid(self, name):
        return next(it["pid"] for it in self.json("nodes")["nodes"] if it["name"] == name)

    def governors(self, ledger):
        return [self.dir / f"faucet/governor-{ledger}-{n}.key" for n in (0, 1)]

    def pay(self, sender, to, amount="1", *args):
        return self.json(
            "send",
            "transfer",
            "--from",
            sender,
            "--to",
            to,
            "--amount",
            amount,
            "--wait",
            "--timeout",
            90,
            *args,
        )


def is_ready(address):
    with (
        contextlib.suppress(OSError),
        socket.create_connection(address.rsplit(":", 1), timeout=5) as link,
    ):
        link.sendall(b"GET /readyz HTTP/1.0\r\n\r\n")
        return b" 200 " in link.makefile("rb").readline()


def stop(child):
    if child.poll() is None:
        child.send_signal(signal.SIGTERM)
        try:
            child.wait(20)
        except subprocess.TimeoutExpired:
            child.kill()
            child.wait()


_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def http(url, post=None, headers=None, timeout=60):
    """The status and the JSON of one request."""
    headers = {"Content-Type": "application/json", **(headers or {})}
    try:
        with _OPENER.open(
            urllib.request.Request(url, post and json.dumps(post).encode(), headers),
            timeout=timeout,
        ) as it:
            return it.status, json.load(it)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def verdict(is_right, words):
    print(f"ok (it looked for this: {words})" if is_right else f"BUG: {words}", flush=True)
    sys.exit(0 if is_right else 1)
