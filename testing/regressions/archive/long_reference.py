# test: a_payers_long_reference_makes_no_large_event_and_a_receiver_gets_the_pause_that_it_asks_for
"""The receiver takes 16 KiB at most, wants a User-Agent, and asks once for a pause of 3 s."""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from fixture import Network, expect, main, until
from receiver import add_webhook

REFERENCE = "x" * 600_000
attempts = []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        attempts.append((time.monotonic(), self.headers["User-Agent"], body))
        self.send_response(429 if len(attempts) == 1 else 204)
        self.send_header("Retry-After", "3")
        self.end_headers()

    def log_message(self, *_):
        pass


def check():
    net = Network.local("reference,reference", "--archives=true", replicas=1)
    server = ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    add_webhook(net, server.server_port)
    with net.client() as client:
        client.pay(net.account(0, 1), "frankfurt/2", "0.01", "EUR", reference=REFERENCE)
    until("the second attempt", lambda: len(attempts) > 1)

    (first, agent, body), (second, *_) = attempts[:2]
    expect(len(body) <= 16 << 10, f"an event has {len(body)} bytes")
    row = json.loads(body)["data"]
    expect(bytes.fromhex(row["body"]["data"]) == b"x" * 4096, "it lacks the reference's start")
    expect(row["data_bytes"] == len(REFERENCE), f"it gives the length {row['data_bytes']}")
    whole = net.get(f"/v1/messages/{row['message']}")[1]["body"]["data"]
    expect(bytes.fromhex(whole) == REFERENCE.encode(), "the rest is not in the message's status")
    expect(str(agent).startswith("tidewater/"), f"its User-Agent is {agent}")
    expect(second - first >= 3, f"it was repeated after {second - first:.1f} s")


main(check)
