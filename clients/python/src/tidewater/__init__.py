"""A client for Tidewater that believes only what is proved."""

from .delivery import Message, MessageId, MessageProof
from .encoding import decode, encode
from .evidence import Conviction, Evidence
from .finality import Finality
from .genesis import Genesis
from .keys import Key
from .light_client import LightClient
from .receipt import Receipt
from .refusal import Refusal
from .transaction import Account, Call, Notice, Order, Transaction, Transfer

__all__ = [
    "Account",
    "Call",
    "Conviction",
    "Evidence",
    "Finality",
    "Genesis",
    "Key",
    "LightClient",
    "Message",
    "MessageId",
    "MessageProof",
    "Notice",
    "Order",
    "Receipt",
    "Refusal",
    "Transaction",
    "Transfer",
    "decode",
    "encode",
]
