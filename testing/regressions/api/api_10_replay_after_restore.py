#!/usr/bin/env python3
# test: a_payment_under_a_later_eras_nonce_is_made_once_across_a_restore
#   bug: api-10
"""A payment under a nonce of the next era is made once across a restore.

A gateway that lies about `next_nonce` has Python sign such a nonce, and `send --nonce` needs no
liar. Both repeat their transaction after the restore. `--control` uses ordinary nonces.
"""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from common import CONTROL, Net, http, json, verdict
from tidewater import Client, Key, Order, Undecided, reported_genesis
from tidewater.transaction import Send

NONCE = 0 if CONTROL else 2**52 + 2**40

with Net() as net:
    net.open(2)

    class Liar(BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
            status, answer = http(net.url + self.path, body)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(
                json.dumps(
                    answer | {"next_nonce": NONCE} if "next_nonce" in answer else answer
                ).encode()
            )

        do_POST = do_GET

        def log_message(self, *_):
            pass

    liar = ThreadingHTTPServer(("127.0.0.1", 0), Liar)
    threading.Thread(target=liar.serve_forever, daemon=True).start()
    honest = Client(net.url, reported_genesis(net.url), patience_s=15)
    deceived = Client(
        f"http://127.0.0.1:{liar.server_port}", honest.genesis, patience_s=15 if CONTROL else 3
    )
    alice = honest.faucet("london", Key.generate())

    def balances():
        return [
            honest.reported_balances(*it)["EUR"]
            for it in ((0, alice.number), (1, 7), (0, 2), (1, 8))
        ]

    opening = balances()
    net.run("backup", "backup")
    # The restore must lose a block that others have seen, even if the ledger refuses those nonces.
    net.pay("london/1", "frankfurt/1")

    order = Order(1, b"7", None, honest.units.transfer("100", "EUR"))
    stored = deceived.sign(alice, Send((order,)))
    try:
        deceived.wait(stored.message(order, deceived.submit(stored).spans[0].sequences.start, 0))
    except Undecided as error:
        print("Python's first try:", error)
    command = [
        "send",
        "transfer",
        "--from",
        "london/2",
        "--to",
        "frankfurt/8",
        "--amount",
        100,
        "--nonce",
        NONCE,
        "--wait",
        "--timeout",
        15,
    ]
    net.run(*command[:-1], 15 if CONTROL else 3, check=False)

    net.restore("backup")
    net.pay("london/1", "frankfurt/1")
    try:
        print("Python's repeat:", honest.submit(stored))
    except Undecided as error:
        print("Python's repeat:", error)
    repeat = net.run(*command, check=False)
    print(
        "the command's repeat:", repeat.returncode, (repeat.stdout or repeat.stderr).splitlines()[0]
    )
    net.pay("london/1", "frankfurt/1")
    moved = [str(now - then) for now, then in zip(balances(), opening, strict=True)]
    verdict(
        moved == ["-100.00", "100.00"] * 2,
        f"two payments of 100 EUR moved {moved[:2]} (Python) and {moved[2:]} (the command)",
    )
