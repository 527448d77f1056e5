"""Names and amounts as people write them: `frankfurt`, `london/frankfurt/17` and `12.50 EUR`.

Signed bytes hold only numbers and minor units. Names and decimals come from the caller's genesis,
so a gateway cannot change what an amount means. No amount is ever rounded.
"""

import re
from dataclasses import dataclass
from decimal import Decimal

from . import body
from .delivery import Message, MessageId
from .eip55 import verify_checksum
from .encoding import decode
from .genesis import Genesis
from .register import AssetInfo, number_of
from .transaction import Transfer
from .verify_error import VerifyError

MAX_AMOUNT = 2**96 - 1
MAX_ADDRESS = 64
_HEX = rb"0x(?:[0-9a-fA-F]{2})*"


def address(account: int | str | bytes) -> bytes:
    """The bytes of an address. A number stands for its digits, and `0x` text for its bytes."""
    data = account if isinstance(account, bytes) else str(account).encode()
    if isinstance(account, str) and re.fullmatch(_HEX, data):
        data = bytes.fromhex(account[2:])
    if not 0 < len(data) <= MAX_ADDRESS:
        raise ValueError(f"an address has 1 to {MAX_ADDRESS} bytes, and this has {len(data)}")
    return data


def address_text(data: bytes) -> str:
    """The address itself if it is printable ASCII, and otherwise `0x` and hexadecimal."""
    is_plain = re.fullmatch(rb"[!-~]*", data) and not re.fullmatch(_HEX, data)
    return data.decode() if is_plain else f"0x{data.hex()}"


def _as_shown(asset: AssetInfo) -> str:
    """The pattern of what `Units.money` gives, with or without the asset's name."""
    fraction = rf"\.[0-9]{{{asset.decimals}}}" if asset.decimals else ""
    return rf"((?:0|[1-9][0-9]{{0,2}}(?:,[0-9]{{3}})*){fraction})(?: {re.escape(asset.name)})?"


@dataclass(frozen=True)
class Units:
    """Converts between names and numbers, and between decimal amounts and minor units."""

    genesis: Genesis

    def ledger(self, ledger: int | str) -> int:
        """The number of the ledger that has this name or number."""
        return number_of("ledger", self.genesis.ledgers, ledger)

    def ledger_name(self, ledger: int) -> str:
        ledgers = self.genesis.ledgers
        return ledgers[ledger].name if ledger < len(ledgers) else str(ledger)

    def recipient(self, ledger: int, account: int | str | bytes) -> bytes:
        """An address on `ledger`. One that has joined unnoticed may be an EVM chain too."""
        ledgers = self.genesis.ledgers
        may_be_evm = ledger not in range(len(ledgers)) or ledgers[ledger].is_evm
        if isinstance(account, str) and may_be_evm:
            verify_checksum(account)
        return address(account)

    def message_name(self, message: MessageId) -> str:
        ends = map(self.ledger_name, (message.source, message.destination))
        return "/".join([*ends, str(message).rpartition("/")[2]])

    def transfer(self, amount: str | Decimal, asset: int | str, reference: str = "") -> Transfer:
        """Raises `ValueError` for an unknown asset, dust, zero, or too large an amount."""
        number = number_of("asset", self.genesis.assets, asset)
        if not 0 <= number < len(self.genesis.assets):
            raise ValueError(f"there is no asset {asset}")
        info, text = self.genesis.assets[number], amount
        if isinstance(text, Decimal):
            # A number's trailing zeros mean nothing, whereas the text 25.000 may mean 25,000.
            text = f"{text:f}"
            text = text.rstrip("0").removesuffix(".") if "." in text else text
        elif isinstance(text, str) and (shown := re.fullmatch(_as_shown(info), text)):
            text = shown[1].replace(",", "")
        if not (isinstance(text, str) and re.fullmatch(r"[0-9]+(\.[0-9]+)?", text)):
            raise ValueError(f'an amount is a string like "12.50" or a Decimal, not {amount!r}')
        whole, _, fraction = text.partition(".")
        if len(fraction) > info.decimals:
            allowed = f"it has {info.decimals} decimals"
            raise ValueError(f"{text} is finer than {info.name} allows: {allowed}")
        minor = int(whole + fraction.ljust(info.decimals, "0"))
        if not 0 < minor <= MAX_AMOUNT:
            limit = self.money(number, MAX_AMOUNT)
            raise ValueError(f"an amount must be more than zero, and at most {limit}")
        return Transfer(number, minor, reference.encode())

    def money(self, asset: int, minor: int) -> str:
        """An amount with its asset, such as `1,234.50 EUR`."""
        if asset >= len(self.genesis.assets):
            return f"{minor} minor units of the unknown asset {asset}"
        info = self.genesis.assets[asset]
        return f"{Decimal(f'{minor}e-{info.decimals}'):,f} {info.name}"

    def describe(self, message: Message) -> str:
        """Such as `a transfer of 12.50 EUR from london/0 to frankfurt/7: b'INV-7'`."""
        try:
            read = decode(body.Body, message.body)
        except VerifyError:
            return "a malformed message"
        sender = f"{self.ledger_name(message.id.source)}/{address_text(read.sender)}"
        recipient = f"{self.ledger_name(message.id.destination)}/{address_text(read.to)}"
        if isinstance(content := read.content, body.Transfer):
            money = self.money(content.asset, content.amount)
            return f"a transfer of {money} from {sender} to {recipient}: {content.reference!r}"
        return f"{content} from {sender} to {recipient}"
