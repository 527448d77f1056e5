"""A client for Tidewater that believes only what is proved."""

from .client import Client, NotSent, Outcome, Undecided, reported_genesis
from .delivery import Message, MessageId, MessageProof
from .encoding import decode, encode
from .evidence import Conviction, Evidence
from .finality import Finality
from .gateway import Problem
from .genesis import Genesis
from .keys import Key
from .light_client import LightClient
from .receipt import Receipt
from .refusal import Refusal
from .status import Status
from .transaction import Account, Call, Notice, Order, Transaction, Transfer

__all__ = [
    "Account",
    "Call",
    "Client",
    "Conviction",
    "Evidence",
    "Finality",
    "Genesis",
    "Key",
    "LightClient",
    "Message",
    "MessageId",
    "MessageProof",
    "NotSent",
    "Notice",
    "Order",
    "Outcome",
    "Problem",
    "Receipt",
    "Refusal",
    "Status",
    "Transaction",
    "Transfer",
    "Undecided",
    "decode",
    "encode",
    "reported_genesis",
]
