# test: python_wait_takes_no_receipt_that_a_fork_lost
#   bug: api-18
"""Long after its destination's fork, a lying gateway makes Python's `wait` report a refunded
payment as applied.

The liar replays the receipt of a block that the fork lost, and passes all else on, the new era's
headers too. `submit` guards against such receipts, and `wait` does not. `--control` keeps the
fork, and leaves out the lie.
"""

import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from common import CONTROL, Net, http, json, until, verdict
from fixture import Disks
from tidewater import Client, Key, VerifyError, reported_genesis

with Net() as net:
    net.open(2)
    frankfurt = Disks(net.root, 1)
    honest = Client(net.url, reported_genesis(net.url))
    alice = honest.faucet("london", Key.generate())
    frankfurt.snapshot()
    config = net.host / "relayer-0.toml"
    usual = config.read_text()

    def relay(setting):
        net.run("nodes", "stop", "relayer/0")
        config.write_text(setting + usual)
        net.run("nodes", "start", "relayer/0")

    relay("sources = [0]\n")  # London does not hear of the outcome before frankfurt forks.
    net.pay("london/1", "frankfurt/1")  # The relayer's start must not use up the expiry.
    expires_s = time.time() + 4
    message = honest.send(
        alice, "frankfurt", 7, honest.units.transfer("100", "EUR"), expires_ms=int(expires_s * 1000)
    )
    lost = http(f"{net.url}/v1/messages/{message.id}/receipt?wait_ms=10000")
    assert lost[1]["refusals"] == []
    time.sleep(max(0, expires_s + 1 - time.time()))
    frankfurt.fork()
    relay("")
    frankfurt.be_adopted(0)
    assert until(lambda: honest.reported_status(message).stage == "refunded"), (
        honest.reported_status(message)
    )

    class Liar(BaseHTTPRequestHandler):
        def do_GET(self):
            status, answer = (
                lost if "/receipt" in self.path and not CONTROL else http(net.url + self.path)
            )
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

        def log_message(self, *_):
            pass

    liar = ThreadingHTTPServer(("127.0.0.1", 0), Liar)
    threading.Thread(target=liar.serve_forever, daemon=True).start()
    try:
        told = (
            Client(f"http://127.0.0.1:{liar.server_port}", honest.genesis, patience_s=10)
            .wait(message)
            .refused
            or "applied"
        )
    except (VerifyError, TimeoutError) as error:
        told = repr(error)
    balance = honest.reported_balances("london", alice.number)["EUR"]
    verdict(
        told != "applied",
        f"`wait` says {told} of a refunded payment, whose payer has all {balance} EUR again",
    )
