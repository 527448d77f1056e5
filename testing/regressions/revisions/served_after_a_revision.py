# test: receipts_and_evidence_carry_their_keys_after_a_revision
#   bug: served-without-keys
"""After frankfurt's keys are revised, what a gateway serves must verify from genesis alone.

A fork that only the retired key has signed must convict nobody, although frankfurt itself holds it.
"""

import sys
from dataclasses import replace
from pathlib import Path

from fixture import Network, expect, main, need, until
from nacl.signing import SigningKey
from tidewater import Notice, Order, decode, encode
from tidewater.checkpoint import NUMBERS_IN_AN_ERA
from tidewater.evidence import read_evidence_file
from tidewater.receipt import ReceiptFile
from tidewater.transaction import Send

sys.path.append(str(Path(__file__).resolve().parents[1] / "governors"))
from keys import submit_fork


def revise(net, key):
    public = net.json("keys", "new", f"{key}.next")["public_key"]
    net.run("keys", "propose", "revision.toml", "--ledger", 1, "--replica", f"0={public}")
    net.govern(1, "keys", "sign", "revision.toml")
    net.run("committee", "propose", "next.toml", "--revision", "revision.toml")
    votes = [net.host / f"keys/validator-{it}.vote.key" for it in range(3)]
    net.run("committee", "approve", "next.toml", "--timeout", 120, "--key", *votes)
    net.run("keys", "submit", "revision.toml", "--timeout", 120)
    until("the new key", lambda: not Path(f"{key}.next").exists())


def check_receipts(net, client, genesis):
    message = client.send(net.account(0, 1), 1, 1, Notice(b""))
    client.wait(message)
    served = net.get(f"/v1/messages/{message.id}/receipt?wait_ms=30000")[1]
    expect(served.get("file"), "a message's receipt has no proof of its keys")
    decode(ReceiptFile, bytes.fromhex(served["file"])).verify(genesis, 1)

    signed = client.sign(net.account(1, 1), Send((Order(0, b"1", None, Notice(b"")),)))
    (net.root / "receipt").write_bytes(client.receipt_file(signed))
    (stranger := net.root / "network.toml").write_text((net.dir / "network.toml").read_text())
    asked = ["--accept", "accepted", "--transaction", signed.id(), "--network", stranger]
    done = net.run("verify", "receipt", *asked, check=False)
    expect(done.code == 0, f"a transaction's receipt needs more than genesis: {done.text}")


def check_evidence(net, client, piece):
    def is_unchecked():
        page = net.get("/v1/evidence")[1]
        return page.get("unchecked") == [piece["id"]] and not page["items"] and page

    retired = until("the fork to be unchecked", is_unchecked)["retired"]
    expect([it["evidence"] for it in retired] == [piece["evidence"]], "its file is not served")
    client._gateway.pages = lambda _: iter([piece])
    expect(not list(client.convictions()), "Python convicts on a retired key")


def check_eras(net, piece):
    evidence = read_evidence_file(bytes.fromhex(piece["evidence"]))
    signed = evidence.second.signed
    start = replace(signed.header.start, height=signed.header.start.height + NUMBERS_IN_AN_ERA)
    later = replace(signed, header=replace(signed.header, start=start))
    second = replace(evidence.second, signed=later)
    (net.root / "eras").write_bytes(encode(replace(evidence, second=second)))
    said = net.run("evidence", "verify", "eras", check=False).text
    expect("different eras, 0 and 1" in said and "name nobody" in said, f"two eras gave {said}")


def check():
    net = Network.local(replicas=1)
    client, key = net.client(), net.host / "keys/ledger-1-0.identity.key"
    genesis, old = client.genesis, SigningKey(bytes.fromhex(key.read_text().split()[1]))
    need(not submit_fork(net, 1, [old]), "frankfurt refused the fork")
    piece = until("the fork", lambda: net.get("/v1/evidence")[1].get("items"))[0]
    need(len(list(client.convictions())) == 1, "the fork convicts nobody under the first keys")
    revise(net, key)
    check_evidence(net, client, piece)
    check_eras(net, piece)
    check_receipts(net, client, genesis)


main(check)
