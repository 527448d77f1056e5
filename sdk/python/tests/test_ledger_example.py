"""The worked example of docs/reference/ledger.md, read from the document itself."""

import re
from pathlib import Path

from tidewater import Account, Key, Message, MessageId, Order, Transfer, body, decode, encode
from tidewater.encoding import Reader
from tidewater.receipt import REASONS, Accepted, Entry, Executed, LaneSpan
from tidewater.transaction import Send
from tidewater.tree import Span

EXAMPLE = (
    (Path(__file__).parents[3] / "docs/reference/ledger.md").read_text().split("## An example")[1]
)
NETWORK = bytes.fromhex(re.findall("`([0-9a-f]{64})`", EXAMPLE)[0])
TRANSACTION, BODY, SENT, APPLIED = (
    bytes.fromhex(part.strip("\n")[14:]) for part in EXAMPLE.split("```")[1].split("\n\n")
)


def test_we_sign_the_very_bytes_of_the_example() -> None:
    rent = Send((Order(1, b"9", None, Transfer(0, 250, b"rent")),))
    transaction = Account(0, 1, Key(b"\1" * 32)).sign(NETWORK, 7, rent)
    assert encode(transaction) == TRANSACTION
    assert transaction.message(rent.orders[0], 0, 0) == Message(MessageId(0, 1, 0), BODY)
    accepted = Accepted((LaneSpan(1, Span(0, 1)),))
    assert Reader(SENT).read(Entry) == Executed(1, 7, transaction.hash(), accepted)


def test_the_example_is_refused_and_refunded() -> None:
    rent = body.Transfer(0, 250, b"rent")
    salt = body.salt(TRANSACTION[-32:], 1, 0)
    assert decode(body.Body, BODY) == body.Body(2, b"1", b"9", None, rent, 0, salt)
    applied = Reader(APPLIED).read(Entry)
    assert applied.head.root == Message(MessageId(0, 1, 0), BODY).leaf()
    assert [(REASONS[r.reason], r.refund) for r in applied.refusals] == [("UnknownRecipient", 0)]
