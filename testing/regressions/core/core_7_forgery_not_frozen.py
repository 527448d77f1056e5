# test: heavy::a_relayer_of_one_lane_freezes_a_forgery_that_it_did_not_see_live
#   bug: core-7
"""A relayer that is listed for a lane, but not for its source's other lanes, never freezes a
forgery on that lane that it did not see live.

The source has pruned old blocks, and the relayer is paused while three of four validators forge a
payment at a height that is not pruned. The destination cannot reach the source, so its own check
finds nothing. --control: the relayer is listed for every lane.
"""

import hashlib
import json
import re
import signal
import socket
import sys
import time
import tomllib
import urllib.request
from pathlib import Path

from common import BIN, CONTROL, Grpc, field, main, need, say, until
from nacl.signing import SigningKey

sys.path.append(str(Path(__file__).resolve().parents[2]))
from checker import forgery  # noqa: E402
from checker.formats import (  # noqa: E402
    Excerpt,
    acknowledgement_bytes,
    blob,
    checkpoint_of,
    delivery_submission,
    enveloped,
    read,
)
from checker.rows import Head, with_outbound  # noqa: E402


def u(width, n):
    return n.to_bytes(width, "big")


def sha(data):
    return hashlib.sha256(data).digest()


def tagged(tag, data):
    return sha(bytes([len(tag)]) + tag.encode() + data)


def secret(path):
    return bytes.fromhex(path.read_text().split()[1])


def http(path, post=None):
    request = urllib.request.Request(
        "http://127.0.0.1:7099" + path,
        post and json.dumps(post).encode(),
        {"Content-Type": "application/json"},
    )
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, timeout=40
        ) as it:
            return json.load(it)
    except OSError:
        return None


def certificate(net, checkpoint):
    """Three validators' certificate."""
    files = (net.host / f"keys/validator-{it}.vote.key" for it in range(3))
    return forgery.certify_in_batch(checkpoint, [secret(it) for it in files], 3, 4)


def forged_delivery(net, checkpoint, applied):
    """Message 32 of london/frankfurt, which pays 1,000,000.00 EUR to account 66. `applied` is the
    root of the true 32.
    """
    body = b"\1" + b"\x011" + b"\x0266" + b"\0" + b"\0" + u(4, 0) + u(16, 10**8) + u(4, 0)
    heads = list(checkpoint.outbound)
    heads[1] = Head(33, sha(b"\1" + applied + sha(b"\0" + u(2, 0) + u(2, 1) + u(8, 32) + body)))
    excerpt = Excerpt(0, 1, 32, blob(body), [applied], [])
    return delivery_submission(certificate(net, with_outbound(checkpoint, heads)), excerpt)


def acknowledgement(net, checkpoint):
    return enveloped(checkpoint, b"\1" + acknowledgement_bytes(certificate(net, checkpoint), 1))


def play(net):
    net.init(
        ledgers=3,
        relayers=2,
        top="retention_s = 3\nkeep_bytes = 0",
        parameters="snapshot_ms = 2000",
    )
    honest, other = tomllib.loads((net.dir / "network.toml").read_text())["relayers"]
    if not CONTROL:
        net.edit_network_files(
            lambda text: re.sub(r"(?m)^relayers = .*", f'relayers = ["{other}"]', text).replace(
                "[access.london]\n", f'[access.london]\nrelayers.frankfurt = ["{honest}"]\n'
            )
        )
    closed = socket.socket()
    closed.bind(("127.0.0.1", 0))
    london = json.dumps([f"ledger/0/{it}" for it in range(4)])
    proxy = f'proxy = {{ address = "127.0.0.1:{closed.getsockname()[1]}", only = {london} }}\n'
    net.start_all()
    net.spawn("gateway", BIN, "explorer", "--http", "127.0.0.1:7099", "--http-open")

    def call(node, *request):
        return Grpc(net.config(node)["listen"]).call(*request)

    def header(height, node="ledger-0-0"):
        return (call(node, "Relay/HeaderAt", field(1, height)) or {1: [None]})[1][0]

    def newest():
        return checkpoint_of(read("finality", call("ledger-0-0", "Relay/Checkpoints")[2][0]))

    def pay(*flags):
        return net.run(
            "send", "transfer", "--from", "london/1", "--to", "frankfurt/2", "--amount", "1", *flags
        )

    for _ in range(32):
        pay("--wait")
    last = newest()

    # London's traffic to new-york makes it prune those blocks.
    network = bytes.fromhex(until(lambda: http("/v1/network"), 20)["id"])
    key = SigningKey(
        tagged("tidewater/faucet/account", secret(net.dir / "faucet/seed.key") + u(2, 0) + u(8, 50))
    )

    def is_pruned():
        return not any(header(last.height, it) for it in net.named("ledger-0-"))

    for nonce in range(120):
        body = (
            u(2, 0)
            + u(8, 50)
            + u(8, nonce)
            + bytes(key.verify_key)
            + b"\0\0"
            + u(4, 1)
            + u(2, 2)
            + b"\x011\0\1"
            + u(4, 10**6)
            + bytes(10**6)
        )
        body += key.sign(b"\0" + tagged("tidewater/transaction/2", network + body)).signature
        need(
            until(lambda body=body: http("/v1/transactions", {"transaction": body.hex()})),
            "a notice",
        )
        if nonce % 10 == 9 and is_pruned():
            break
    need(until(is_pruned, 120, pause=1), "london did not prune")
    net.kill("relayer-0", "relayer-1")
    for replica in net.named("ledger-1-"):
        net.kill(replica)
        file = net.host / f"{replica}.toml"
        file.write_text(proxy + file.read_text())
        net.start(replica)
        need(until(lambda it=replica: net.is_ready(it)), "a replica did not become ready")
    net.start("relayer-0")
    time.sleep(15)

    net.nodes["relayer-0"].send_signal(signal.SIGSTOP)
    time.sleep(40)  # The ledgers close its connections, so no later report waits in its sockets.
    pay()
    time.sleep(1)
    delivery = forged_delivery(net, newest(), last.outbound[1].root)
    pay()

    def submit(submission):
        return [
            call(it, "Relay/Submit", field(1, 1) + field(2, submission))
            for it in net.named("ledger-1-")
        ]

    submit(delivery)
    need(until(lambda: net.lane("lane_applied", 1, 0) == 33, 10), "the forgery was not applied")
    say("frankfurt/66 has", net.json("balance", "frankfurt/66")["balances"]["EUR"], "EUR")
    # A true acknowledgement follows, so the forgery is not frankfurt's newest certificate. The
    # other relayer carries only frankfurt's lanes.
    with open(net.host / "relayer-1.toml", "a") as config:
        config.write("sources = [1]\n")
    net.start("relayer-1")
    net.run(
        "send", "transfer", "--from", "frankfurt/1", "--to", "london/2", "--amount", "1", "--wait"
    )
    time.sleep(1)
    need(
        submit(acknowledgement(net, newest()))[0][2] == [1],
        "the acknowledgement was not accepted",
    )
    time.sleep(2)
    net.nodes["relayer-0"].send_signal(signal.SIGCONT)

    is_frozen, began = (
        lambda: any(it["frozen"] for it in net.json("lanes", check=False).get("lanes", [])),
        time.time(),
    )
    if until(is_frozen, 60, pause=1):
        net.show("evidence", "list")
        say(f"frozen after {time.time() - began:.1f} s")
        return []
    net.show("evidence", "list")
    net.show("lanes")
    net.show("status", "london/frankfurt/33")
    return [
        "frankfurt applied a forged payment, and its lane's honest, listed relayer froze nothing "
        "in 60 s"
    ]


main(play)
