"""Runs claims about the explorer in headless Chromium, on a network of their own.

Its users take the arguments TIDEWATER [FOLDER FOR SCREENSHOTS [CLAIM ...]].
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

BINARY, SHOTS, ONLY = Path(sys.argv[1]).resolve(), sys.argv[2:3], sys.argv[3:]
IBAN = "DE89370400440532013000"
PATIENCE_S = 180
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
expect.set_options(timeout=PATIENCE_S * 1000)


class Network:
    def __init__(self, folder, more_flags):
        self.folder = Path(folder)
        self.options = {"cwd": folder, "env": {**os.environ, "TIDEWATER_DIR": f"{folder}/net"}}
        flags = "--json --http 127.0.0.1:0 --ledgers 2 --validators 4 --relayers 1 --accounts 200"
        with open(self.folder / "up.log", "w") as log:
            self.up = subprocess.Popen(
                [BINARY, "up", *flags.split(), *more_flags],
                stdout=subprocess.PIPE,
                stderr=log,
                **self.options,
            )

    def await_ready(self):
        until(
            lambda: all(it["live"] and not it["not_ready"] for it in self.get("health")["ledgers"])
        )

    def run(self, line, check=True):
        words = [BINARY, *line.split()]
        return subprocess.run(words, check=check, capture_output=True, text=True, **self.options)

    def get(self, path, body=None):
        data, kind = body and json.dumps(body).encode(), {"Content-Type": "application/json"}
        return json.load(DIRECT.open(urllib.request.Request(f"{self.url}/v1/{path}", data, kind)))

    def pay(self, to="7", payer=0):
        """Returns the ids of the transaction and of its message."""
        ends = {"source": 0, "from": payer, "destination": 1, "to": to}
        receipt = self.get("faucet/transfers", {**ends, "amount": "1.00"})
        return receipt["id"], f"london/frankfurt/{receipt['spans'][0]['start']}"

    def backlog(self):
        return self.get("health")["lanes"][0]["backlog"]

    @contextlib.contextmanager
    def without(self, nodes):
        self.run(f"nodes stop {nodes}")
        yield
        self.run(f"nodes start {nodes}")
        self.await_ready()


def until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.1)
    return result


def sees(page, text, shot=None):
    expect(page.locator("main")).to_contain_text(text)
    if shot and SHOTS:
        page.screenshot(path=f"{SHOTS[0]}/{shot}.png", full_page=True)


def visit(net, page, route=""):
    page.goto("about:blank")
    page.goto(f"{net.url}/#/{route}")


def row(page, message):
    return page.locator("tr", has=page.get_by_role("link", name=message, exact=True))


def run(claims, *flags):
    with tempfile.TemporaryDirectory() as folder, sync_playwright() as playwright:
        network = Network(folder, flags)
        try:
            network.url = json.loads(network.up.stdout.readline())["http"].rstrip("/")
            network.await_ready()
            page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
            page.set_default_timeout(PATIENCE_S * 1000)
            errors = []
            page.on("pageerror", errors.append)
            for claim in (it for it in claims if not ONLY or it.__name__ in ONLY):
                began = time.monotonic()
                claim(network, page)
                assert not errors, (claim.__name__, errors)
                print(f"passed in {time.monotonic() - began:.0f} s: {claim.__name__}", flush=True)
        finally:
            network.up.terminate()
            network.up.wait()
