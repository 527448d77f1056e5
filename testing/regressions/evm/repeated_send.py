# test: heavy::send_from_a_chain_reports_the_payment_that_was_made
#   bug: evm-send
"""`send` from a chain pays once and says so: when its repeat has another expiry or other fees, and
when the node takes its transaction but answers with an error.
"""

import json
import re
import sys
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from chain import DIRECT, Chain

sys.path.append(str(Path(__file__).resolve().parents[1] / "governors"))
from ops import main, need, until


def time_out_a_broadcast(net, chain):
    once = threading.Lock()

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            kind = {"Content-Type": "application/json"}
            reply = DIRECT.open(urllib.request.Request(chain.shown["rpc"], body, kind)).read()
            if b"eth_sendRawTransaction" in body and once.acquire(blocking=False):
                error = {"code": -32002, "message": "request timed out"}
                answer = {"jsonrpc": "2.0", "id": json.loads(body)["id"], "error": error}
                reply = json.dumps(answer).encode()
            self.send_response(200)
            self.send_header("Content-Length", len(reply))
            self.end_headers()
            self.wfile.write(reply)

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for file in (it for it in net.dir.rglob("evm-0.toml") if it.exists()):
        line = f'rpc = "http://127.0.0.1:{server.server_port}"'
        file.write_text(re.sub(r'rpc = ".*"', line, file.read_text()))


def play(net):
    net.start("--kinds", "evm,reference")
    chain, paid = Chain(net, 0), net.money("london/0") - 100
    pay = ["send", "transfer", "--to", "frankfurt/1", "--amount", "100", "--from"]
    time_out_a_broadcast(net, chain)
    if net.show(*pay, "london/5").returncode == 1:
        yield "`send` calls a payment refused that the node has taken"
    need(until(lambda: net.money("london/5") == paid), "the payment")

    for payer, expiry, fee in [("london/0", ["--expires-in", 600], "0x0"), ("london/1", [], "0x1")]:
        chain.ask("evm_setIntervalMining", 0)
        first = net.show(*pay, payer, *expiry, "--timeout", 2)
        repeat = need(re.search(r"--nonce \d+ --salt \w+", first.stderr), "an undecided send")
        chain.ask("evm_mine")
        chain.ask("anvil_setNextBlockBaseFeePerGas", fee)
        chain.ask("evm_mine")
        resume = threading.Timer(2, chain.ask, ["evm_setIntervalMining", 1])
        chain.ask("anvil_setNextBlockBaseFeePerGas", "0x0")
        resume.start()
        if net.show(*pay, payer, *expiry, *repeat[0].split()).returncode != 0:
            yield f"the repeat from {payer} does not report the first run's payment"
        resume.join()
        if net.show(*pay, payer, *expiry, "--nonce", 0, "--salt", "0" * 16).returncode == 0:
            yield "a payment with another salt is taken for the first run's"
        if not until(lambda payer=payer: net.money(payer) == paid, 30):
            yield f"{payer} has not paid exactly once"


main(lambda net: list(play(net)))
