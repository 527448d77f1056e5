"""The client and the verifier against a running network."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from decimal import Decimal
from itertools import islice
from pathlib import Path
from typing import Any

import pytest
from conftest import Network

from tidewater import (
    Account,
    Call,
    Client,
    Displaced,
    Invalid,
    Key,
    MessageId,
    Notice,
    NotSent,
    NotYet,
    Order,
    OutcomeProof,
    Transfer,
    body,
    decode,
    encode,
)
from tidewater.outcome import Settled
from tidewater.receipt import Accepted, DeadlinePassed, Deployed, Opened, Overdraft, Rejected
from tidewater.transaction import Deploy, Open, Send

HERE = Path(__file__).parents[1]
EXAMPLE_CONTRACT = 10


def test_the_readmes_example_runs(network: Network) -> None:
    example = HERE / "example.py"
    assert example.read_text() in (HERE / "README.md").read_text()
    command = [sys.executable, "-u", str(example), network.url]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as python:
        assert python.stdout
        outcome, contents, followed = islice(python.stdout, 3)
        python.terminate()
    assert "refused=None" in outcome and "12.50 EUR" in contents and "applied" in followed


def test_a_transaction_sent_twice_pays_once(client: Client, alice: Account) -> None:
    client.send(alice, 1, 2, Notice(b"so that the next nonce is known"))
    transaction = client.sign(alice, Send((Order(1, b"2", None, Transfer(1, 70)),)))
    before = client.reported_balances(1, 2)["USD"]
    verdict = client.submit(transaction)
    assert isinstance(verdict, Accepted) and client.submit(transaction) == verdict
    later = client.send(alice, 1, 2, Notice(b"behind any second payment"))
    assert later.id.sequence == verdict.spans[0].sequences.end
    assert client.wait(later).refused is None
    assert client.reported_balances(1, 2)["USD"] == before + Decimal("0.70")
    status = client.reported_status(later)
    assert (status.stage, status.waiting) == ("applied", None)
    stages = ["submitted", "final", "certified", "applied"]
    assert [step.stage for step in status.timeline][:4] == stages
    assert [step.stage for step in client.reported_status(transaction).timeline] == stages[:2]


def test_an_amount_is_exact_or_refused_before_anything_is_signed(
    client: Client, alice: Account
) -> None:
    assert client.units.transfer(Decimal("12.5"), "eur", "INV-7") == Transfer(0, 1250, b"INV-7")
    assert client.units.money(0, 2**96 - 1) == "792,281,625,142,643,375,935,439,503.35 EUR"
    for to, amount, asset, words in [
        ("frankfurt/2", "12.505", "EUR", "finer than EUR allows"),
        ("frankfurt/2", "0", "EUR", "more than zero"),
        ("frankfurt/2", "1,5", "EUR", "an amount is a string"),
        ("frankfurt/2", "1", "CHF", "no asset CHF"),
        ("paris/2", "1", "EUR", "no ledger paris"),
        ("frankfurt/" + "x" * 65, "1", "EUR", "1 to 64 bytes"),
    ]:
        with pytest.raises(ValueError, match=words):
            client.pay(alice, to, amount, asset)


def test_a_gateway_keeps_taking_transactions(client: Client, alice: Account) -> None:
    sent = [client.send(alice, 1, 2, Notice(b"")).id.sequence for _ in range(40)]
    assert sent == list(range(sent[0], sent[0] + 40))


def test_a_transfer_to_nobody_comes_back(client: Client, alice: Account) -> None:
    outcome = client.wait(client.send(alice, 1, 10**9, Transfer(0, 5)))
    assert outcome.refused == "UnknownRecipient" and outcome.refund
    assert client.wait(outcome.refund).refused is None
    refusal = client.read(outcome.refund).content
    assert isinstance(refusal, body.Refusal)
    assert (refusal.of, refusal.refund) == (outcome.message.sequence, body.Refund(0, 5))


def test_a_contract_replies(client: Client, alice: Account) -> None:
    outcome = client.wait(client.send(alice, 1, EXAMPLE_CONTRACT, Call(1_000_000, b"\2")))
    assert outcome.reply and 0 < (outcome.fuel_burned or 0) < 10_000
    reply = client.read(outcome.reply).content
    assert isinstance(reply, body.Reply) and reply.of == outcome.message.sequence


def test_an_overdraft_is_provably_not_sent(client: Client, alice: Account) -> None:
    with pytest.raises(NotSent) as raised:
        client.send(alice, 1, 2, Transfer(3, 2**63))
    yen = int(client.reported_balances("london", 1)["JPY"])
    assert raised.value.verdict == Rejected(Overdraft(3, yen))


def test_a_late_transaction_is_provably_not_sent(
    network: Network, client: Client, alice: Account
) -> None:
    with (
        Client(network.url, client.genesis, deadline_s=-5) as late,
        pytest.raises(NotSent) as raised,
    ):
        late.send(alice, 1, 2, Transfer(0, 1))
    assert raised.value.verdict == Rejected(DeadlinePassed())
    client.send(alice, 1, 2, Notice(b"so that the next nonce is known"))
    transaction = client.sign(alice, Send((Order(1, b"2", None, Transfer(0, 1)),)), deadline_ms=1)
    (network.folder / "late.proof").write_bytes(encode(client.receipt(transaction)))
    about = f"--accept failed --transaction {transaction.id()}"
    verified = network.command(f"verify late.proof {about}")
    assert verified["transaction"] == transaction.id()


def test_a_strangers_key_is_invalid_and_not_undecided(client: Client) -> None:
    with pytest.raises(Invalid, match="invalid"):
        client.send(Account(0, 1, Key.generate()), 1, 2, Transfer(0, 1))


def test_a_contract_is_deployed(client: Client, alice: Account) -> None:
    sections = "010401600000 03020100 0503010001 071302066d656d6f727902000668616e646c650000"
    idle = bytes.fromhex(f"0061736d01000000 {sections} 0a040102000b")
    assert isinstance(client.execute(alice, Deploy(idle)), Deployed)


def test_a_key_made_here_works_in_the_command_line(
    network: Network, client: Client, alice: Account
) -> None:
    key = Key.generate()
    key.save(network.folder / "new.key")
    with pytest.raises(FileExistsError):
        Key.generate().save(network.folder / "new.key")
    opened = client.execute(alice, Open(key.public))
    assert isinstance(opened, Opened)
    sent = network.command(
        f"send notice --from 0/{opened.account} --key new.key --to 1/2 --text hi"
    )
    assert client.wait(MessageId.parse(sent["message"])).refused is None


def test_following_gives_each_outcome_once_from_the_middle_of_a_receipt(
    client: Client, alice: Account
) -> None:
    orders = tuple(Order(1, b"2", 1 if n == 7 else None, Notice(b"")) for n in range(20))
    verdict = client.execute(alice, Send(orders))
    assert isinstance(verdict, Accepted)
    first = verdict.spans[0].sequences.start
    client.send(alice, 1, 2, Notice(b"in a later block"))
    found = [
        (o.message.sequence - first, o.refused) for o in islice(client.follow(0, 1, first + 5), 16)
    ]
    assert found == [(n, "Expired" if n == 7 else None) for n in range(5, 21)]


def test_the_receipt_of_other_bytes_with_the_same_number_is_not_ours(
    client: Client, alice: Account
) -> None:
    message = client.send(alice, 1, 2, Notice(b"applied"))
    assert client.wait(message).refused is None
    with pytest.raises(Displaced):
        client.wait(replace(message, body=message.body + b", but not this"))


def test_not_yet_is_an_answer_of_its_own(network: Network, client: Client) -> None:
    with Client(network.url, client.genesis, patience_s=3) as hasty, pytest.raises(NotYet):
        hasty.read(MessageId(0, 1, 10**9))


def test_a_signer_that_loses_three_races_skips_ahead_and_pays_once(
    network: Network, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    shared = client.faucet(0, Key.generate())
    opening = client.reported_balances(0, shared.number)
    nonces: list[int] = []
    with Client(network.url, client.genesis) as slow:
        sign = slow.sign

        def sign_and_be_overtaken(*arguments: Any) -> Any:
            signed = sign(*arguments)
            nonces.append(signed.nonce)
            for _ in range(2 if len(nonces) <= 3 else 0):
                client.send(shared, 1, 2, Transfer(0, 1))
            return signed

        monkeypatch.setattr(slow, "sign", sign_and_be_overtaken)
        slow.send(shared, 1, 2, Transfer(0, 1))
    assert nonces == [0, 2, 4, 7]
    paid = sum(opening.values()) - sum(client.reported_balances(0, shared.number).values())
    assert paid == Decimal("0.07")


@pytest.mark.parametrize("may_skip", [False, True])
def test_clients_that_share_an_account_each_pay_once_and_leave_no_gap_but_a_skip(
    network: Network, client: Client, monkeypatch: pytest.MonkeyPatch, may_skip: bool
) -> None:
    if not may_skip:
        # A payment can lose only to the six of the other two clients.
        monkeypatch.setattr("tidewater.client.RACES_BEFORE_SKIPPING", 7)
    shared = client.faucet(0, Key.generate())

    def money() -> Decimal:
        return sum(client.reported_balances(0, shared.number).values(), Decimal())

    def pay_thrice(_: int) -> list[MessageId]:
        with Client(network.url, client.genesis) as own:
            return [own.send(shared, 1, 2, Transfer(0, 1)).id for _ in range(3)]

    opening = money()
    with ThreadPoolExecutor() as pool:
        assert len({name for names in pool.map(pay_thrice, range(3)) for name in names}) == 9
    with pytest.raises(Invalid) as raised:
        client.send(Account(0, shared.number, Key.generate()), 1, 2, Transfer(0, 1))
    client.send(shared, 1, 2, Transfer(0, 1), replaces=raised.value.transaction)
    nonce = raised.value.transaction.nonce
    assert nonce >= 9 if may_skip else nonce == 9
    assert client.sign(shared, Open(shared.key.public)).nonce == nonce + 1
    assert opening - money() == Decimal("0.10")


def test_both_verifiers_name_the_same_outcome_and_exit_alike(
    network: Network, client: Client, alice: Account
) -> None:
    (network.folder / "genesis").write_bytes(encode(client.genesis))

    def check(message: MessageId, outcome: str) -> None:
        assert network.command(f"proof {message} --out it.proof")["outcome"] == outcome
        command = [sys.executable, "-m", "tidewater", "verify", "it.proof", "--genesis", "genesis"]
        ran = subprocess.run(command, cwd=network.folder, capture_output=True, text=True)
        assert f"london/frankfurt/{message.sequence}: {outcome}" in ran.stdout, ran.stderr
        assert ran.returncode == (0 if outcome == "delivered" else 3)
        if outcome == "delivered":
            applied_ms = network.command("verify it.proof")["applied_ms"]
            second = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(applied_ms // 1000))
            assert f"recorded the outcome at {second}.{applied_ms % 1000:03}Z" in ran.stdout

    network.command("nodes stop relayer/0")
    try:
        paid, astray = (client.send(alice, 1, to, Transfer(0, 5)) for to in (2, 10**9))
        lost = client.send(alice, 1, 10**9, Notice(b""))
        check(paid.id, "sent, outcome not shown")
    finally:
        network.command("nodes start relayer/0")
    client.wait(lost)
    refund = client.wait(astray).refund
    assert refund and client.wait(refund)
    check(paid.id, "delivered")
    check(astray.id, "failed and refunded")
    check(lost.id, "failed, nothing to refund")


def test_an_honest_network_has_no_convictions(client: Client) -> None:
    assert list(client.convictions()) == []


def test_both_verifiers_accept_a_proof_that_crosses_a_handover(
    network: Network, client: Client, alice: Account
) -> None:
    network.command("committee propose next.toml --remove validator/4")
    for signer in range(4):
        network.command(
            f"committee approve next.toml --key hosts/local/keys/validator-{signer}.vote.key"
        )
    deadline = time.monotonic() + 120
    while not ((shown := network.command("committee show"))["epoch"] == 1 and shown["settled"]):
        assert time.monotonic() < deadline, shown
    message = client.send(alice, 1, 2, Notice(b"after the handover"))
    client.wait(message)

    network.command(f"proof {message.id} --out theirs.proof")
    proof = decode(OutcomeProof, (network.folder / "theirs.proof").read_bytes())
    assert isinstance(proof.shown, Settled) and len(proof.shown.certified.chain.handovers) == 1
    assert decode(body.Body, proof.verify(client.genesis).message.body).content == body.Notice(
        b"after the handover"
    )

    (network.folder / "ours.proof").write_bytes(encode(client.proof(message)))
    assert network.command("verify ours.proof")["network"] == client.genesis.network.hex()


def test_a_cap_refuses_a_transfer_and_a_refund_over_it_is_proved_to_be_in_suspense(
    network: Network, client: Client, alice: Account
) -> None:
    def govern(ledger: int, order: str) -> None:
        keys = (f"--key faucet/governor-{ledger}-{index}.key" for index in range(2))
        network.command(f"limits {order} {' '.join(keys)}")

    # Ledger 0 gains a position with ledger 1, and then lowers its cap below that.
    network.command("send transfer --from 1/5 --to 0/5 --asset 3 --amount 5000 --wait")
    govern(0, "set 1/0 --asset 3 --cap 0")
    govern(1, "set 0/1 --asset 3 --cap 0")

    astray = client.send(alice, 1, 1 << 40, Transfer(3, 20))
    outcome = client.wait(astray)
    assert outcome.refused == "UnknownRecipient" and outcome.refund
    assert client.wait(outcome.refund).refused == "Suspended"
    assert client.reported_status(astray).stage == "suspended"
    assert client.proof(astray).verify(client.genesis).outcome == "failed, refund in suspense"

    with pytest.raises(NotSent, match="OverCap"):
        client.send(alice, 1, 2, Transfer(3, 5001))
    for ledger in range(2):
        govern(ledger, f"set {1 - ledger}/{ledger} --asset 3 --cap 1000000")


def test_an_infinite_patience_is_accepted(network: Network, client: Client) -> None:
    with Client(network.url, client.genesis, patience_s=float("inf")) as patient:
        assert patient.reported_balances("london", 1)
