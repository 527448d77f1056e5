#!/usr/bin/env python3
# test: one_address_shuts_nobody_else_out_of_a_gateway
#   bug: known-17
"""known-17. One caller fills a gateway's budget of uploads, and nobody else can post a large transaction.

One address leaves 256 MiB of request bodies unfinished. Another then posts a notice of 100 KB, which should become final.
With --control nothing is left unfinished.
"""

from lib import *
from tidewater import encode
from tidewater.transaction import Notice

BODY = 2 << 20


def post(net, origin, body):
    connection = HTTPConnection(net.url.removeprefix("http://"), timeout=60, source_address=(origin, 0))
    connection.request("POST", "/v1/transactions", body, {"Content-Type": "application/json"})
    answer = connection.getresponse()
    return answer.status, answer.read()[:200]


def begin_upload(net, sent):
    host, port = net.url.removeprefix("http://").split(":")
    upload = socket.create_connection((host, int(port)), timeout=60, source_address=("127.0.0.2", 0))
    try:
        upload.sendall(f"POST /v1/transactions HTTP/1.1\r\nHost: {host}\r\nContent-Length: {sent + 1}\r\n\r\n".encode() + b" " * sent)
    except OSError:
        pass
    return upload


def is_full(net):
    """Whether the filling address is itself refused."""
    try:
        return post(net, "127.0.0.2", b" " * (32 << 10))[0] == 503
    except OSError:
        return False


with Net() as net:
    net.start(*SMALL)
    notice = Send((Order(1, b"1", None, Notice(b"x" * 100_000)),))
    body = json.dumps({"transaction": encode(net.account(0, 0).sign(net.genesis.network, 0, notice)).hex()})
    uploads = [] if CONTROL else [begin_upload(net, BODY) for _ in range(127)]
    # An upload that is refused gives all its permits back, so the rest is filled in small ones.
    while not CONTROL and not is_full(net):
        len(uploads) < 4000 or failed("the budget of uploads was not filled")
        uploads += [begin_upload(net, 16 << 10) for _ in range(16)]
    status, answer = post(net, "127.0.0.3", body)
    verdict(status == 200, f"another address got {status}: {answer}")
