#!/usr/bin/env python3
# test: a_relayer_on_a_narrow_link_delivers_large_notices
#   bug: users-20
# test: a_relayer_delivers_a_notice_that_takes_longer_than_a_deadline
#   arguments: 150 --one
#   bug: users-20
"""A relayer on a narrow link to its source must deliver a backlog of large notices, and the payment behind them.

usage: narrow_relayer.py [KB A SECOND] [--control] [--one]
London's replicas send to the only relayer through a proxy that carries 1,250 KB/s (10 Mbit/s) in all, and shares that evenly.
Twelve notices of 1 MiB wait, which is 10 s of the link. With --control they are 12 MiB in notices of 1 KiB.
With --one a single notice waits, and gets five minutes. That is for a link on which it takes longer than a request's deadline.
"""

import contextlib
import threading

from lib import *
from tidewater import Notice

RATE = 1000 * int(next((it for it in sys.argv[1:] if it.isdigit()), 1250))
NOTICES, SECONDS = (1, 300) if "--one" in sys.argv else (12, 90)
server, lock, link = socket.create_server(("127.0.0.1", 0)), threading.Lock(), {"free_at": 0, "bytes": 0}


def pipe(source, sink, is_narrow):
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(8192):
            if is_narrow:
                with lock:
                    link["bytes"] += len(data)
                    link["free_at"] = due = max(link["free_at"], time.time() - 0.05) + len(data) / RATE
                time.sleep(max(0, due - time.time()))
            sink.sendall(data)


def serve(near):
    with contextlib.suppress(OSError, IndexError), near, socket.socket() as far:
        request = b""
        while not request.endswith(b"\r\n\r\n") and (byte := near.recv(1)):
            request += byte
        host, port = request.split()[1].decode().rsplit(":", 1)
        far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        far.connect((host, int(port)))
        near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        threading.Thread(target=pipe, args=(far, near, True), daemon=True).start()
        pipe(near, far, False)


def accept():
    while True:
        threading.Thread(target=serve, args=server.accept()[:1], daemon=True).start()


def waiting():
    """A backlog is unknown while a ledger is too slow to answer, and is then asked for again."""
    for _ in range(20):
        if None not in (backlogs := [it["backlog"] for it in net.json("lanes")["lanes"]]):
            return sum(backlogs)
        time.sleep(1)
    failed("the backlog is unknown")


with Net() as net:
    net.start(*SMALL)
    threading.Thread(target=accept, daemon=True).start()
    net.run("nodes", "stop", "relayer/0")
    with open(net.host / "relayer-0.toml", "a") as config:
        only = json.dumps([f"ledger/0/{it}" for it in range(4)])
        config.write(f'proxy = {{ address = "127.0.0.1:{server.getsockname()[1]}", only = {only} }}\n')
    size = 1 << 10 if CONTROL else 1 << 20
    with net.client() as client:
        for _ in range(NOTICES):
            client.execute(net.account(0, 1), Send((Order(1, b"7", None, Notice(os.urandom(size))),) * ((1 << 20) // size)))
    net.run("send", "transfer", "--from", "0/2", "--to", "1/2", "--amount", "1")
    time.sleep(3)
    first, began = waiting(), time.time()
    net.run("nodes", "start", "relayer/0")
    while (left := waiting()) and time.time() < began + SECONDS:
        print(f"{time.time() - began:.0f} s: {left} wait, {link['bytes'] >> 20} MiB carried", flush=True)
        time.sleep(5)
    link["bytes"] or failed("the relayer did not use the proxy")
    verdict(not left, f"{left} of {first} messages wait after {time.time() - began:.0f} s, in which the link carried {link['bytes'] >> 20} MiB")
