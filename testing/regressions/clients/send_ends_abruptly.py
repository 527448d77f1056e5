# test: send_gives_its_advice_however_it_ends
#   bug: clients-31
"""A `send` that has signed never ends as if it had failed, or without saying how to learn its outcome."""

import signal
import subprocess
import sys
import time
from decimal import Decimal

from common import BIN, SMALL, Net, until, verdict

PAY = ["send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", "10"]

with Net() as net:
    if not net.up(*SMALL):
        sys.exit(2)
    balance = lambda: Decimal(net.balance("london/1"))
    # 1. Its output goes to a disk that is full.
    before = balance()
    with open("/dev/null" if "--control" in sys.argv else "/dev/full", "w") as full:
        done = subprocess.run([BIN, *PAY, "--json"], cwd=net.root, stdout=full, stderr=subprocess.PIPE, text=True)
    paid = before - balance()
    print(f"1. paid {paid}, exit code {done.returncode}, and it said {done.stderr!r}")
    failed_but_paid = paid > 0 and done.returncode == 1

    # 2. It is interrupted, as by Ctrl-C or `timeout`, while it waits for its receipt.
    net.run("limits", "pause", "london/frankfurt", *net.governors(1))
    before = balance()
    child = net.spawn(*PAY, "--wait", "--timeout", "20" if "--control" in sys.argv else "600", name="send")
    if not until(lambda: balance() < before, 60):
        sys.exit(2)
    time.sleep(2)
    if "--control" not in sys.argv:
        child.send_signal(signal.SIGTERM)
    code, said = child.wait(60), "".join((net.root / f"send.{it}").read_text() for it in ("out", "err"))
    print(f"2. paid {before - balance()}, exit code {code}, and it said {said!r}")
    verdict(not failed_but_paid and "london/" in said, "`send` paid, and ended with 1 or without naming its payment")
