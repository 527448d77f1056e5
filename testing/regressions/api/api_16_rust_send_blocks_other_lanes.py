"""Sixteen calls of the Rust `Client::send` that wait for one lane stop every other send of that
client.

Frankfurt is down, and a transfer in flight holds the room of its lane, so later ones are told to
try later. Another account then pays new-york, which is healthy. The script builds a small program
against the checkout's SDK, in $CARGO_TARGET_DIR if that is set. `--control` has 8 calls wait, and
not 16.
"""

from pathlib import Path

from common import CONTROL, Net, rust, subprocess, verdict
from tidewater import Key

MAIN = Path(__file__).with_suffix(".rs").read_text()

with Net() as net:
    program = rust(net, MAIN)
    (key := Key.generate()).save(net.root / "client.key")
    net.private(3, tables=f'[ledger.0]\nreaders = ["{key.public.hex()}"]')
    for account in (1, 2):
        net.run("keys", "export", f"london/{account}", f"{account}.key")
    net.run("nodes", "stop", "ledger/1/0..3")
    net.run("send", "transfer", "--from", "london/3", "--to", "frankfurt/3", "--amount", 10**10)
    waiting = 8 if CONTROL else 16
    said = subprocess.run(
        [program, str(waiting)], cwd=net.root, capture_output=True, text=True, timeout=120
    ).stdout
    print(said, end="")
    assert "a new client: paid" in said and "ended early" not in said
    verdict(
        "the same client: paid" in said,
        f"{waiting} payments that wait for frankfurt stop another account's payment to new-york",
    )
