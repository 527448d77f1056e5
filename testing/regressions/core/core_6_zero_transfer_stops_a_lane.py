# test: a_transfer_of_nothing_stops_no_lane_into_a_ledger_with_a_pending_recovery
"""core-6: any user stops a whole lane with a transfer of 0 in a new asset, while its destination
may not hand over.

London has a recovery pending for the default day, and the committee adds an asset. --frozen:
evidence has frozen london as a source instead. --control: the transfer of 0 is in EUR. Needs
pynacl.
"""

import hashlib
import json
import sys
import time
import urllib.request

from common import BIN, CONTROL, main, need, say, until
from nacl.signing import SigningKey


def u(width, n):
    return n.to_bytes(width, "big")


def tagged(tag, data):
    return hashlib.sha256(bytes([len(tag)]) + tag.encode() + data).digest()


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


def play(net):
    is_frozen = "--frozen" in sys.argv
    net.init(relayers=1 + is_frozen)
    net.start_all()
    net.spawn("gateway", BIN, "explorer", "--http", "127.0.0.1:7099", "--http-open")

    def pay(seconds):
        return [
            "send",
            "transfer",
            "--from",
            "frankfurt/1",
            "--to",
            "london/2",
            "--amount",
            "5",
            "--wait",
            "--timeout",
            seconds,
        ]

    if is_frozen:
        net.byzantine("relayer-1", "forge", [0, 1, 2], "--only-from", 0)

        def send():
            return net.run(
                "send", "notice", "--from", "london/1", "--to", "frankfurt/2", "--text", time.time()
            )

        need(
            until(lambda: send() and any(it["frozen"] for it in net.json("lanes")["lanes"])),
            "nothing froze",
        )
        net.kill("relayer-1")
        need(
            until(
                lambda: any(0 in it["held_by"] for it in net.json("evidence", "list")["evidence"]),
            ),
            "london has no evidence",
        )
    else:
        net.run("recovery", "propose", "plan.toml")
        for key in net.governors(0)[1::2]:
            net.run("recovery", "order", "plan.toml", "--key", key)
    net.change("--add-asset", "MILES:frankfurt:0")
    need(
        until(lambda: net.json("committee", "show")["ledgers"][1]["epoch"] == 1),
        "frankfurt's handover",
    )
    net.run(*pay(20))

    # An ordinary account of frankfurt signs a transfer of 0. It needs no cap.
    network, faucet = (
        bytes.fromhex(until(lambda: http("/v1/network"), 20)["id"]),
        bytes.fromhex((net.dir / "faucet/seed.key").read_text().split()[1]),
    )
    key, asset = (
        SigningKey(tagged("tidewater/faucet/account", faucet + u(2, 1) + u(8, 50))),
        0 if CONTROL else 4,
    )
    request = u(2, 0) + b"\x011" + b"\0" + b"\0" + u(4, asset) + u(16, 0) + u(4, 0)
    body = u(2, 1) + u(8, 50) + u(8, 0) + bytes(key.verify_key) + b"\0" + b"\0" + u(4, 1) + request
    body += key.sign(b"\0" + tagged("tidewater/transaction/2", network + body)).signature
    say(
        "the transfer of 0:",
        (http("/v1/transactions", {"transaction": body.hex()}) or {}).get("outcome", "not taken"),
    )

    if net.show(*pay(45)).returncode == 0:
        return []
    net.show("status", "frankfurt/london/2"), net.show("health"), net.show("lanes")
    return ["after a transfer of 0 MILES, a payment in EUR was not applied in 45 s"]


main(play)
