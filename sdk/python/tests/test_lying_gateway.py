"""Mallory runs the gateway. She has every true answer, and serves what she likes."""

import json
import time
from collections.abc import Iterator
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import islice
from threading import Thread
from typing import Any

import httpx
import pytest
from conftest import Network

from tidewater import (
    Account,
    Client,
    Invalid,
    Key,
    MessageId,
    NonceTaken,
    Notice,
    Order,
    Receipt,
    TooOld,
    Transfer,
    Undecided,
    Unreplaced,
    VerifyError,
    decode,
    encode,
)
from tidewater.client import NONCE_TTL_S
from tidewater.outcome import BatchWithProof
from tidewater.receipt import Applied
from tidewater.transaction import Open, Send


class Mallory(HTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Lie)
        self.answers: list[tuple[int, str]] = []
        self.asked: list[tuple[str, bytes]] = []
        self.headers_from = ""

    def says(self, answer: object, status: int = 200) -> None:
        self.answers.append((status, json.dumps(answer)))

    def streams(self, *answers: object) -> None:
        events = (f"event: receipt\ndata: {json.dumps(answer)}\n\n" for answer in answers)
        self.answers.append((200, "".join(events)))


class Lie(BaseHTTPRequestHandler):
    server: Mallory

    def do_GET(self) -> None:
        request = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.endswith("/header"):
            status, text = 200, httpx.get(self.server.headers_from + self.path, timeout=60).text
        else:
            self.server.asked.append((self.path, request))
            status, text = self.server.answers.pop(0)
        self.send_response(status)
        self.send_header("Location", "http://xn--a/")
        self.end_headers()
        self.wfile.write(text.encode())

    do_POST = do_GET


@pytest.fixture
def mallory(network: Network) -> Iterator[Mallory]:
    with Mallory() as server:
        server.headers_from = network.url
        Thread(target=server.serve_forever, args=[0.02]).start()
        yield server
        server.shutdown()


@pytest.fixture
def victim(mallory: Mallory, client: Client) -> Iterator[Client]:
    with Client(f"http://127.0.0.1:{mallory.server_port}", client.genesis) as victim:
        yield victim


@pytest.fixture(scope="module")
def refused(client: Client, alice: Account) -> list[MessageId]:
    """Three refused messages in a row, each with a receipt of its own."""
    return [client.wait(client.send(alice, 1, 10**9, Transfer(0, 1))).message for _ in range(3)]


def truth(network: Network, path: str) -> Any:
    return httpx.get(f"{network.url}/v1/{path}", timeout=60).raise_for_status().json()


@pytest.fixture(scope="module")
def receipts(network: Network, refused: list[MessageId]) -> list[Any]:
    return [truth(network, f"messages/{message}/receipt?wait_ms=30000") for message in refused]


def test_the_json_beside_a_receipt_is_ignored(
    mallory: Mallory, victim: Client, refused: list[MessageId], receipts: list[Any]
) -> None:
    mallory.says(receipts[0] | {"refusals": []})
    assert victim.wait(refused[0]).refused == "UnknownRecipient"


def test_a_refusal_cannot_be_cut_from_a_receipt(
    mallory: Mallory, victim: Client, refused: list[MessageId], receipts: list[Any]
) -> None:
    receipt = decode(Receipt, bytes.fromhex(receipts[0]["receipt"]))
    assert isinstance(receipt.entry, Applied)
    forged = replace(receipt, entry=replace(receipt.entry, refusals=()))
    mallory.says({"receipt": encode(forged).hex()})
    with pytest.raises(VerifyError, match="WrongRoot"):
        victim.wait(refused[0])


def test_no_byte_that_a_receipt_proves_can_change(client: Client, receipts: list[Any]) -> None:
    true = bytes.fromhex(receipts[0]["receipt"])
    receipt = decode(Receipt, true)
    revisions = []
    for at in range(len(true)):
        try:
            changed = decode(Receipt, true[:at] + bytes([true[at] ^ 1]) + true[at + 1 :])
            changed.verify(client.genesis, 1)
        except VerifyError:
            continue
        # Rule 5.12: nobody signs the revision's number, which only chooses an error.
        revisions.append(changed.signed_header.revision)
        assert replace(changed, signed_header=replace(changed.signed_header, revision=0)) == receipt
    assert revisions == [1 << 24, 1 << 16, 1 << 8, 1]


def test_one_messages_receipt_does_not_serve_for_another(
    mallory: Mallory, victim: Client, refused: list[MessageId], receipts: list[Any]
) -> None:
    for other in refused[1], replace(refused[0], source=2), replace(refused[0], destination=0):
        mallory.says(receipts[0])
        with pytest.raises(VerifyError, match="WrongEntry|WrongLedger"):
            victim.wait(other)


def test_one_messages_proof_does_not_serve_for_another(
    network: Network, mallory: Mallory, victim: Client, refused: list[MessageId]
) -> None:
    mallory.says(truth(network, f"messages/{refused[0]}/proof"))
    with pytest.raises(VerifyError, match="WrongMessage"):
        victim.read(refused[1])


def test_a_retry_sends_the_same_bytes_and_an_old_receipt_settles_nothing(
    network: Network, client: Client, alice: Account, mallory: Mallory, victim: Client
) -> None:
    sent = network.command("send notice --from 0/1 --to 1/2 --text old")
    mallory.says({"next_nonce": sent["nonce"] + 1})
    mallory.says({"type": "/problems/unavailable"}, 503)
    mallory.says(truth(network, f"transactions/{sent['transaction']}"))
    with pytest.raises(Undecided, match="WrongEntry") as raised:
        victim.send(alice, 1, 2, Notice(b"new"))
    _, first, second = mallory.asked
    assert first == second and encode(raised.value.transaction).hex().encode() in first[1]
    client.submit(raised.value.transaction)


def test_an_old_nonce_does_not_make_an_earlier_equal_payment_pass_for_a_new_one(
    network: Network, alice: Account, mallory: Mallory, victim: Client
) -> None:
    sent = network.command("send notice --from 0/1 --to 1/2 --text rent")
    mallory.says({"next_nonce": sent["nonce"]})
    mallory.says(truth(network, f"transactions/{sent['transaction']}"))
    with pytest.raises(NonceTaken):
        victim.submit(victim.sign(alice, Send((Order(1, b"2", None, Notice(b"rent")),))))


def test_a_retry_pays_once_though_two_payments_in_flight_were_falsely_called_invalid(
    network: Network, client: Client, mallory: Mallory, victim: Client
) -> None:
    payer = client.faucet(0, Key.generate())
    mallory.says({"next_nonce": 0})
    rent, fee = (
        victim.sign(payer, Send((Order(1, b"2", None, Transfer(0, n)),))) for n in (500, 7)
    )
    for payment in rent, fee:
        mallory.says({"type": "/problems/invalid"}, 422)
        with pytest.raises(Invalid):
            victim.submit(payment)
    client.submit(fee)  # Mallory has kept it.

    # A retry that names nothing would get a nonce other than the fee's.
    with pytest.raises(Unreplaced):
        client.submit(victim.sign(payer, fee.action))
    mallory.says(truth(network, f"transactions/{fee.id()}"))
    with pytest.raises(NonceTaken) as taken:
        victim.execute(payer, fee.action, replaces=fee)
    assert taken.value.by == fee.id()
    client.submit(victim.sign(payer, rent.action, replaces=rent))
    with pytest.raises(NonceTaken):
        client.submit(rent)
    assert client.reported_balances(0, payer.number)["EUR"] * 100 == 1_000_000 - 507
    mallory.says({"next_nonce": 0})
    assert victim.sign(payer, fee.action).nonce == 2


def test_a_pruned_record_is_too_old_and_leaves_its_transaction_undecided(
    alice: Account, mallory: Mallory, victim: Client
) -> None:
    mallory.says({"next_nonce": 0})
    mallory.says({"type": "/problems/pruned"}, 410)
    with pytest.raises(TooOld) as raised:
        victim.send(alice, 1, 2, Notice(b""))
    assert isinstance(raised.value, Undecided)
    assert encode(raised.value.transaction).hex().encode() in mallory.asked[-1][1]


def test_an_error_of_the_http_library_after_signing_is_undecided(
    alice: Account, mallory: Mallory, victim: Client
) -> None:
    mallory.says({"next_nonce": 0})
    mallory.says({}, 307)
    with pytest.raises(Undecided):
        victim.send(alice, 1, 2, Notice(b""))


def test_an_idle_client_reads_its_nonce_again_and_never_lowers_it(
    alice: Account, mallory: Mallory, victim: Client
) -> None:
    for reported, expected in (5, 5), (30, 30), (0, 31):
        mallory.says({"next_nonce": reported})
        assert victim.sign(alice, Open(alice.key.public)).nonce == expected
        time.sleep(NONCE_TTL_S + 0.1)


def test_a_receipt_cannot_be_tied_to_other_bytes(
    mallory: Mallory, victim: Client, receipts: list[Any]
) -> None:
    batch_with_proof = decode(BatchWithProof, bytes.fromhex(receipts[0]["excerpt"]))
    forged = replace(
        batch_with_proof,
        batch=replace(batch_with_proof.batch, packed=batch_with_proof.batch.packed[:-1] + b"\7"),
    )
    mallory.says(receipts[0] | {"excerpt": encode(forged).hex()})
    with pytest.raises(VerifyError, match="WrongRoot"):
        victim.wait(forged.message())


def test_a_stream_cannot_skip_or_repeat_a_message(
    mallory: Mallory, victim: Client, refused: list[MessageId], receipts: list[Any]
) -> None:
    for second in receipts[2], receipts[0]:
        mallory.streams(receipts[0], second)
        outcomes = victim.follow(0, 1, refused[0].sequence)
        assert next(outcomes).message == refused[0]
        with pytest.raises(VerifyError, match="WrongEntry"):
            next(outcomes)


def test_a_broken_stream_resumes_where_it_was(
    mallory: Mallory, victim: Client, refused: list[MessageId], receipts: list[Any]
) -> None:
    mallory.streams(receipts[0])
    mallory.says({"type": "/problems/unavailable"}, 503)
    mallory.streams(*receipts[1:])
    assert [o.message for o in islice(victim.follow(0, 1, refused[0].sequence), 3)] == refused
    assert mallory.asked[-1][0].endswith(f"?from={refused[1].sequence}&era=0&adopted=0")


def test_the_evidence_of_a_silent_ledger_is_not_called_absent(
    mallory: Mallory, victim: Client
) -> None:
    for silent in [1], [], [1]:
        mallory.says({"items": [], "next": None, "silent": silent})
    assert list(victim.convictions()) == []
    assert len(mallory.asked) == 2
    url = f"http://127.0.0.1:{mallory.server_port}"
    mallory.answers *= 100
    with Client(url, victim.genesis, patience_s=3) as hasty, pytest.raises(TimeoutError):
        list(hasty.convictions())
