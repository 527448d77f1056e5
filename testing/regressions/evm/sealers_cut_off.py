# test: heavy::sealers_without_their_node_deny_no_message
#   bug: wclient-3
"""Sealers that cannot read their chain say "cannot tell" of a message, and never "not yet"."""

import sys
import threading
from pathlib import Path

from chain import Chain
from node_proxy import intercept

sys.path.append(str(Path(__file__).resolve().parents[1] / "governors"))
from ops import http, main, need, until

OUTBOUND, INBOUND = "messages/0/1/{}", "messages/1/0/999/receipt"


def play(net):
    def code(route):
        return http(f"{net.url}/v1/{route}")[0]

    net.start("--kinds", "evm,reference")
    chain, is_cut = Chain(net, 0), threading.Event()
    pay = ["send", "transfer", "--from", "london/0", "--to", "frankfurt/1", "--amount", 1]
    files = {it: it.read_text() for it in net.dir.rglob("evm-0.toml") if it.exists()}
    net.run("nodes", "stop", "ledger/0/0..3")
    intercept(net, chain, lambda _: not is_cut.is_set())
    net.run("nodes", "start", "ledger/0/0..2")
    for route in OUTBOUND.format(999), INBOUND:
        need(until(lambda route=route: code(route) == 404, 120), "a true denial")
    for file, text in files.items():
        file.write_text(text)

    is_cut.set()
    sent = OUTBOUND.format(net.json(*pay, "--timeout", 20)["message"].split("/")[2])
    for route in sent, f"{sent}/proof", INBOUND:
        if code(route) == 404:
            yield f"{route} is denied by sealers that cannot read their chain"
    is_cut.clear()
    need(until(lambda: code(f"{sent}/receipt") == 200, 120), "the receipt")


main(lambda net: list(play(net)))
