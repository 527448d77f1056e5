#!/usr/bin/env python3
# test: a_lost_store_beside_a_kept_log_undoes_no_receipt
#   bug: ledger-17
"""ledger-17: two replicas that have lost their stores, and kept their logs of votes, answer from before a confirmed payment.

Replica 3 is down while london confirms a payment. The others then stop, and 0 and 1 lose their stores, but not `engine/`. They start with replica 3,
while replica 2 stays down. Their own logs show decisions far beyond their blocks, so they must not answer. --control removes `engine/` too.

"""

import contextlib
import shutil

from lib import *


class Far(common.Cut):
    """A proxy for all links between london's replicas, which can delay them."""

    delay_s = 0

    def __init__(self, net):
        super().__init__(net, 0, 0)
        for config in net.host.glob("ledger-0-?.toml"):
            config.write_text(re.sub(r"only = .*]", f"only = {[f'ledger/0/{it}' for it in range(4)]}", config.read_text()))

    def _pipe(self, source, sink):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                time.sleep(self.delay_s)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


send = lambda number, *more: net.run("send", "transfer", "--from", f"0/{number}", "--to", f"1/{number}", "--amount", "500", "--asset", "EUR", *more, check=False)
nodes = lambda *args: net.run("nodes", *args, check=False)

with Net() as net:
    net.start(*SMALL)
    send(1, "--wait").returncode == 0 or failed("the first payment")
    time.sleep(2)
    nodes("stop", "validator/0..3")
    nodes("stop", "ledger/0/3")
    send(7).returncode == 0 or failed("the payment")
    paid = net.balance("0/7")
    nodes("stop", "ledger/0/0..2")
    for data in (net.host / f"data/ledger-0-{it}" for it in (0, 1)):
        for it in data.iterdir():
            if CONTROL or it.name != "engine":
                shutil.rmtree(it) if it.is_dir() else it.unlink()
    links = Far(net)
    nodes("start", "ledger/0/0..1", "ledger/0/3")
    time.sleep(8)  # They all wait for the validators, and so join before any hears what another's log holds.
    links.delay_s = 0.4
    nodes("start", "validator/0..3")
    time.sleep(8)
    links.delay_s = 0
    time.sleep(2)
    (_, account), (status, _) = net.get("/v1/ledgers/0/accounts/7"), net.get("/v1/ledgers/0/accounts/7/transactions/0")
    shown = account.get("balances", {}).get("EUR", paid)
    if shown != paid or status == 404:
        verdict(False, f"after a confirmed payment left {paid} EUR, replicas without their stores show {shown} EUR, and its receipt gets {status}")
    nodes("start", "ledger/0/2")
    send(9, "--wait", "--timeout", "60").returncode == 0 or failed("no payment with every replica started")
    verdict(net.balance("0/7") == paid, "it looked for a balance from before a confirmed payment")
