# test: unsigned_pay_outs_show_a_stranger_no_claim
"""A stranger with no key reads a private lane's claims and suspense account, from the errors for
unsigned orders.

It uses the public `Submit` call of relay.proto. No order has a signature, so none can take
effect. `--control` leaves out the trigger: the orders are for a number that is not the lane's
next, so they meet no claim.
"""

import shutil
import socket
import ssl
import tomllib

from common import CONTROL, Net, until, verdict


def u(width, number):
    return number.to_bytes(width, "big")


def frame(kind, flags, stream, data):
    return u(3, len(data)) + u(1, kind) + u(1, flags) + u(4, stream) + data


def submit(address, submission):
    """One gRPC call over TLS, with no client certificate. Returns the reply's `detail`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["h2"])
    fields = {
        ":method": "POST",
        ":scheme": "https",
        ":path": "/tidewater.v1.Relay/Submit",
        ":authority": "tidewater",
        "content-type": "application/grpc",
    }
    headers = b"".join(
        b"\0" + u(1, len(k)) + k.encode() + u(1, len(v)) + v.encode() for k, v in fields.items()
    )
    request = b"\x12" + u(1, len(submission)) + submission
    with context.wrap_socket(
        socket.create_connection(address.rsplit(":", 1), timeout=20), server_hostname="tidewater"
    ) as link:
        link.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(4, 1, 0, b"")
        )
        link.sendall(frame(1, 4, 1, headers) + frame(0, 0, 1, b"\0" + u(4, len(request)) + request))
        reader = link.makefile("rb")
        for _ in range(50):
            head = reader.read(9)
            data = reader.read(int.from_bytes(head[:3], "big"))
            if head[3] == 0 and data:
                return data[9:].decode(errors="replace")


with Net() as net:
    net.private(2)
    net.pay("frankfurt/5", "london/5", "500000")
    keys = [it for key in net.governors(0) for it in ("--key", key)]
    net.run("limits", "set", "frankfurt/london", "--cap", "0", *keys)
    (home := net.root / "stranger").mkdir()
    shutil.copy(net.dir / "network.toml", home)
    address = tomllib.loads((home / "network.toml").read_text())["ledgers"][0]["replicas"][0][
        "address"
    ]

    # The lane frankfurt/london has had one order. An error for any other number names the next one.
    def order(change):
        return submit(
            address, b"\x08" + u(2, 1) + u(2, 0) + u(8, 7 if CONTROL else 1) + change + u(4, 0)
        )

    def above_total(cents):
        return order(b"\3" + u(4, 0) + b"\x011" + u(16, cents))

    def claim(number, cents):
        return order(b"\6" + u(8, number) + u(4, 0) + b"\x011" + u(16, cents))

    def total():
        low, high, too_much = 0, 1 << 32, above_total(1 << 32)
        while low + 1 < high:
            middle = (low + high) // 2
            low, high = (low, middle) if above_total(middle) == too_much else (middle, high)
        return low

    truth, learnt, before = [7_654_321, 1_234], [], 0
    for number, cents in enumerate(truth):
        sent = net.json(
            "send",
            "transfer",
            "--from",
            "london/1",
            "--to",
            "frankfurt/nobody",
            "--amount",
            f"{cents / 100:.2f}",
        )
        assert until(
            lambda sent=sent: (
                net.json("status", sent["message"], check=False).get("stage") == "suspended"
            ),
        )
        learnt.append((now := total()) - before)
        before = now
        print(f"claim {number} is for {cents} cents. The stranger says {learnt[-1]}")
        print(
            "  with that amount:",
            claim(number, cents),
            "\n  with another:    ",
            claim(number, cents + 1),
        )
    print("a claim that does not exist:", claim(2, 1))
    refusal = net.run("limits", "claims", "frankfurt/london", "--dir", home, check=False)
    assert "not allowed to read" in refusal.stderr, refusal
    verdict(
        learnt != truth,
        f"a caller whom `limits claims` refuses learns each claim's exact amount: {learnt} cents",
    )
