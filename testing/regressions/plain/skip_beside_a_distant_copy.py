#!/usr/bin/env python3
# test: no_message_is_called_pruned_that_a_distant_replica_still_has
#   bug: safety-37
"""safety-37: a payment is called pruned although a ready replica of its source still has it, if that replica is far away.

london/3 keeps an hour of messages and the others a second. london/3 then answers 0.4 s later, and is ready.
--control adds no delay.
"""
import queue
import threading

from lib import *
from tidewater import Notice

TOPOLOGY = "accounts = 80\nkeep_bytes = 0\nretention_s = 1\n[parameters]\nsnapshot_ms = 1000\nrecovery_delay_ms = 1000\n"


def fill():
    """38 MB of notices from london to frankfurt, which is more than a segment of the lane."""
    with net.client() as client:
        for _ in range(200):
            client.execute(net.account(0, 39), Send((Order(1, b"39", None, Notice(bytes(16_000))),) * 12))


def held():
    return net.json("health", "--lane", "london/frankfurt")


def has_pruned(replica):
    """Whether a replica of london has reduced messages to its archive of proofs."""
    return any((net.host / f"data/ledger-0-{replica}").rglob("*archive*"))


def outlive_the_retention(is_over, rounds=6):
    for _ in range(rounds):
        net.payrolls(0, count=13)
        if until(is_over, 6):
            return True


def pipe(source, sink):
    waiting = queue.Queue()

    def send():
        with common.contextlib.suppress(OSError):
            while (item := waiting.get())[1]:
                time.sleep(max(0, item[0] - time.time()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=send, daemon=True).start()
    with common.contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            waiting.put((time.time() + delay_s, data))
    waiting.put((0, b""))


def serve(server, port):
    while True:
        near = server.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for ends in ((near, far), (far, near)):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pipe, args=ends, daemon=True).start()


delay_s = 0
with Net() as net:
    net.start_from(TOPOLOGY)
    config = net.host / "ledger-0-3.toml"
    net.run("nodes", "stop", "ledger/0/3")
    config.write_text(config.read_text().replace("retention_s = 1\n", "retention_s = 3600\n"))
    net.run("nodes", "start", "ledger/0/3")
    net.run("send", "transfer", "--from", "london/7", "--to", "frankfurt/7", "--amount", "500", "--wait")
    fill()
    outlive_the_retention(lambda: all(map(has_pruned, range(3)))) or failed("london has not pruned")
    held()["oldest"] == 0 or failed("london/3 does not have the payment")

    net.run("nodes", "stop", "ledger/0/3")
    port, hidden = int(re.search(r'listen = ".*:(\d+)"', config.read_text())[1]), free_ports(1)
    config.write_text(config.read_text().replace(f':{port}"', f':{hidden}"'))
    threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", port)), hidden), daemon=True).start()
    delay_s = 0 if CONTROL else float(os.environ.get("DELAY_S", 0.2))
    net.run("nodes", "start", "ledger/0/3")
    until(lambda: monitor(net, "ledger/0/3", "/readyz")) or failed("london/3 is not ready")
    verdict((oldest := held()["oldest"]) == 0, f"london/3 is ready and has every message, and the oldest is said to be {oldest}")
