#!/usr/bin/env python3
# test: no_message_is_skipped_that_a_distant_replica_still_has
#   bug: safety-37
"""safety-37: `limits skip` gives up a payment that a ready replica of its source still has, if that replica is far away.

london/3 keeps an hour of messages and the others a second. frankfurt is restored from a backup. london/3 then answers 0.4 s later, and is ready. The relayer is down.
--control adds no delay.
"""
import queue
import threading

import shutil
from decimal import Decimal

from lib import *
from tidewater import Notice

TOPOLOGY = "accounts = 80\nkeep_bytes = 0\nretention_s = 1\n[parameters]\nsnapshot_ms = 1000\nrecovery_delay_ms = 1000\n"


def show(*args):
    done = net.run(*args, check=False)
    print("$", *(it for it in args if it != "--key" and not isinstance(it, Path)), f"-> exit {done.returncode}\n   ", (done.stdout + done.stderr).strip()[-500:], flush=True)
    return done


def fill():
    """38 MB of notices from london to frankfurt, which is more than a segment of the lane."""
    with net.client() as client:
        for _ in range(200):
            client.execute(net.account(0, 39), Send((Order(1, b"39", None, Notice(bytes(16_000))),) * 12))


def held():
    return net.json("health", "--lane", "london/frankfurt")


def copy_disks(source, target):
    net.run("nodes", "stop", "ledger/1/0..3")
    for it in range(4):
        shutil.rmtree(net.host / f"data/ledger-1-{it}{target}", ignore_errors=True)
        shutil.copytree(net.host / f"data/ledger-1-{it}{source}", net.host / f"data/ledger-1-{it}{target}")
    net.run("nodes", "start", "ledger/1/0..3")
    time.sleep(2)


def restore_frankfurt():
    copy_disks(".backup", "")
    until(lambda: "was restored" in net.run("health", check=False).stdout, 60) or failed("the restore was not noticed")
    net.run("recovery", "propose", "plan.toml")
    for key in net.governors(1)[1::2]:
        net.run("recovery", "order", "plan.toml", "--key", key)
    until(lambda: net.run("balance", "frankfurt/1", check=False).returncode == 0, 60) or failed("frankfurt did not recover")
    net.reconcile(1)
    for key in net.governors(0)[1::2]:
        show("recovery", "adopt", "plan.toml", "--from", "frankfurt", "--key", key)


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
    copy_disks("", ".backup")
    until(lambda: net.run("balance", "frankfurt/7", check=False).returncode == 0, 60)
    opening = Decimal(net.balance("frankfurt/7"))
    message = net.json("send", "transfer", "--from", "london/7", "--to", "frankfurt/7", "--amount", "500", "--wait")["message"]
    fill()
    outlive_the_retention(lambda: all(map(has_pruned, range(3)))) or failed("london has not pruned")
    held()["oldest"] == 0 or failed("london/3 does not have the payment")

    net.run("nodes", "stop", "relayer/0", "ledger/0/3")  # a relayer keeps recent messages
    port, hidden = int(re.search(r'listen = ".*:(\d+)"', config.read_text())[1]), free_ports(1)
    config.write_text(config.read_text().replace(f':{port}"', f':{hidden}"'))
    threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", port)), hidden), daemon=True).start()
    delay_s = 0 if CONTROL else float(os.environ.get("DELAY_S", 0.2))
    net.run("nodes", "start", "ledger/0/3")
    restore_frankfurt()
    credited = lambda: Decimal(net.balance("frankfurt/7")) - opening
    until(lambda: monitor(net, "ledger/0/3", "/readyz"), 30) or failed("london/3 is not ready")
    for _ in range(5):
        if "not ready" not in (skip := show("limits", "skip", "london/frankfurt", *net.governors(1))).stderr:
            break
    delay_s = 0
    net.run("nodes", "start", "relayer/0")
    time.sleep(6)
    show("health", "--lane", "london/frankfurt"), show("status", message)
    verdict(until(credited, 10) == 500, f"london/3 is ready and has the messages from {held()['oldest']} on, `limits skip` exits with {skip.returncode}, "
            f"and the payment of 500 EUR has credited {credited()}")
