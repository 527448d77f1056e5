"""Bad input is refused before anything is signed, and its error names it."""

import subprocess
import sys
from decimal import Decimal
from pathlib import Path

import pytest

from tidewater import Account, Call, Client, Key, MessageId, Notice, Order, Transfer, encode
from tidewater.eip55 import verify_checksum
from tidewater.transaction import Action, Deploy, Send


def test_text_that_countries_read_differently_is_no_amount(client: Client) -> None:
    for text, asset in ("25.000", "EUR"), ("25.000", "JPY"), ("25.0", "JPY"):
        with pytest.raises(ValueError, match="finer than"):
            client.units.transfer(text, asset)
    for text in "25,000", "25,00", "1.000,00", "12,34.50", "1,234.5", "1,234.50 USD":
        with pytest.raises(ValueError, match="an amount is a string"):
            client.units.transfer(text, "EUR")
    assert client.units.transfer(Decimal("250.000"), "EUR").amount == 25_000


@pytest.mark.parametrize(
    "digits",
    [
        "5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed",
        "fB6916095ca1df60bB79Ce92cE3Ea74c37c5d359",
        "dbF03B407c01E7cD3CBea99509d93f8DDDC8C6FB",
        "D1220A0cf47c7B9Be7A2E6BA89F429762e7b9aDb",
    ],
)
def test_an_address_in_mixed_case_needs_its_checksum(digits: str) -> None:
    for right in digits, digits.lower(), digits.upper():
        verify_checksum(f"0x{right}")
    for wrong in digits.swapcase(), digits[:-1] + "0":
        with pytest.raises(ValueError, match="mistyped"):
            verify_checksum(f"0x{wrong}")


def test_an_amount_is_taken_back_as_it_is_shown(client: Client) -> None:
    for asset in 0, 3:
        for minor in 1, 1000, 123_456_750, 2**96 - 1:
            shown = client.units.money(asset, minor)
            for text in shown, shown.split()[0]:
                assert client.units.transfer(text, asset).amount == minor


def test_a_message_is_named_with_the_era_that_a_lookup_needs(client: Client) -> None:
    for number in "17", "17@2":
        name = client.units.message_name(MessageId.parse(f"0/1/{number}"))
        assert name == f"london/frankfurt/{number}"


def test_what_no_block_could_take_uses_no_nonce_and_blocks_no_payment(client: Client) -> None:
    payer = client.faucet(0, Key.generate())
    with pytest.raises(ValueError, match="between ledgers"):
        client.pay(payer, "london/5", "2", "EUR")
    actions: list[Action] = [
        Send(()),
        Send((Order(1024, b"2", None, Notice(b"")),)),
        Send((Order(1, b"", None, Notice(b"")),)),
        Send((Order(1, b"2", None, Transfer(1024, 1)),)),
        Send((Order(1, b"2", None, Transfer(0, 2**96)),)),
        Send((Order(1, b"2", None, Notice(bytes(2**20 + 1))),)),
        Send((Order(1, b"2", None, Notice(bytes(2**20))),) * 2),
        Send((Order(1, b"2", None, Call(10**6 + 1, b"")),)),
        Send((Order(1, b"2", None, Call(10**6, b"")),) * 17),
        Deploy(bytes(2**18 + 1)),
    ]
    for action in actions:
        with pytest.raises(ValueError):
            client.execute(payer, action)
    good = client.sign(payer, Send((Order(1, b"2", None, Transfer(0, 1)),)))
    assert good.nonce == 0
    client.submit(good)


def test_verify_blames_the_file_that_is_wrong(
    client: Client, alice: Account, tmp_path: Path
) -> None:
    message = client.pay(alice, "frankfurt/2", "1", "EUR")
    client.wait(message)
    (tmp_path / "proof").write_bytes(encode(client.proof(message)))
    (tmp_path / "genesis").write_bytes(encode(client.genesis))
    (tmp_path / "wrong").write_text("version = 1")
    for arguments, complaint in [
        ("proof --genesis wrong", "--genesis wrong is not"),
        ("proof --genesis absent", "cannot read absent"),
        ("proof --genesis genesis --anchor wrong", "--anchor wrong is not"),
        ("wrong --genesis genesis", "wrong proves nothing"),
    ]:
        command = [sys.executable, "-m", "tidewater", "verify", *arguments.split()]
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == 1 and done.stderr.startswith(f"error: {complaint}"), done.stderr


def test_an_id_is_read_as_the_commands_print_it(client: Client) -> None:
    parsed = MessageId.parse("london/frankfurt/17@2", client.genesis)
    assert (parsed, parsed.era) == (MessageId(0, 1, 17), 2)
    with pytest.raises(ValueError, match=r"client\.genesis"):
        MessageId.parse("london/frankfurt/17")
    with pytest.raises(ValueError, match="is written like"):
        MessageId.parse("0/1/-1")


def test_a_key_is_read_with_a_byte_order_mark(tmp_path: Path) -> None:
    (key := Key.generate()).save(path := tmp_path / "key")
    path.write_text(path.read_text(), "utf-8-sig", newline="\r\n")
    assert Key.load(path).public == key.public
