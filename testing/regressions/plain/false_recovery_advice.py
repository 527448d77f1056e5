#!/usr/bin/env python3
# test: a_slow_download_is_not_taken_for_a_loss_of_its_blocks
#   bug: ledger-16
"""ledger-16: `health` says that a ledger has lost its blocks, and sends its operator to a succession, while a running replica has them all.

Three of london's replicas lose their disks. The fourth keeps running, and they download its blocks over a slow link (a proxy that delays what it sends).
Until they have them all, nothing may say that no running replica has the final block. One store cannot prove that there was no later one, so the operator's word follows.
--control leaves the link fast.
"""

import contextlib
import shutil

from fixture import Disks
from lib import *


class Slow(common.Cut):
    bytes_a_second = None

    def _pipe(self, source, sink):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(16384):
                sink.sendall(data)
                time.sleep(len(data) / self.bytes_a_second if self.bytes_a_second else 0)
            sink.shutdown(socket.SHUT_RDWR)


with Net() as net:
    net.start(*SMALL)
    link = Slow(net, 0, 3)
    net.run("nodes", "stop", "ledger/0/0..3")
    net.run("nodes", "start", "ledger/0/0..3")
    net.payrolls(0, 24)
    net.run("send", "transfer", "--from", "0/8", "--to", "1/8", "--amount", "1")
    balance = net.balance("0/8")
    net.run("nodes", "stop", "ledger/0/0..2")
    logs = [net.host / f"logs/ledger-0-{it}.log" for it in range(3)]
    before = [len(it.read_text()) for it in logs]
    for it in range(3):
        shutil.rmtree(net.host / f"data/ledger-0-{it}")
    link.bytes_a_second = None if CONTROL else 1_500_000
    net.run("nodes", "start", "ledger/0/0..2", check=False)
    since = lambda: "".join(it.read_text()[at:] for it, at in zip(logs, before))
    said, end = set(), time.time() + 120
    while time.time() < end and since().count("too few replicas have their own data") < 3:
        said |= {it for it in net.run("health", check=False).stdout.splitlines() if "it made height" in it}
        if said:
            link.bytes_a_second = None
    link.bytes_a_second = None
    Disks(net.root, 0).vouch()
    paid = net.run("send", "transfer", "--from", "0/9", "--to", "1/9", "--amount", "1", "--wait", "--timeout", "60", check=False)
    paid.returncode == 0 or failed(f"london did not go on: {paid.stdout}{paid.stderr}")
    net.balance("0/8") == balance or verdict(False, "london went on without a block that ledger/0/3 had")
    if said:
        verdict(False, f"while ledger/0/3 ran with every block, health said: {min(said)}")
    verdict("no running replica has" not in since(), "it looked for a replica that logs that no running replica has a block, while ledger/0/3 runs with it")
