"""Gives the archives of play.py their webhooks, and tells the recorder how much of each to read."""

import base64
import os
import sys
import time
from pathlib import Path

from receiver import PORT

import __main__ as play

# Rows a second. Of a busier ledger the recorder reads only samples, and its own accounts.
MOST_FOLLOWED = 300


def add_webhooks() -> None:
    """One for each of our accounts, and one named `all` for a ledger that is read whole."""
    secret, receiver = Path("webhook.secret").resolve(), play.Node("receiver/0")
    secret.write_text(f"whsec_{base64.b64encode(os.urandom(32)).decode()}")
    secret.chmod(0o600)
    receiver.argv = [sys.executable, f"{play.HERE}/receiver.py", str(secret), "webhooks.jsonl"]
    receiver.start()
    for number, ledger in play.LEDGERS.items():
        is_busy = number < play.A.ledgers and 2 * play.A.load / play.A.ledgers > MOST_FOLLOWED
        ledger["archive"], archive = "sampled" if is_busy else "whole", play.N[f"archive/{number}"]
        start = play.kill([archive])
        with open(f"{archive.dir}/{archive.file}.toml", "a") as config:
            for name in ledger["senders"] + ledger["sinks"] + ["all"] * (not is_busy):
                config.write(f"[[webhook]]\nname = '{name}'\nsecret = '{secret}'\n")
                config.write(f"url = 'http://{receiver.ip}:{PORT}/{number}/{name}'\n")
                config.write(f"account = '{name}'\n" * (name != "all"))
        start()
    deadline = time.time() + play.A.patience
    for archive in play.nodes("archive/.*"):
        while not archive.get("/readyz") and time.time() < deadline:
            time.sleep(0.2)
