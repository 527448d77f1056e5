"""A client for Tidewater that believes only what is proved."""

from .client import Client, Outcome, reported_genesis
from .delivery import Message, MessageId, MessageProof
from .encoding import decode, encode
from .errors import (
    Displaced,
    Invalid,
    NonceTaken,
    NotSent,
    RestsOnRetiredKey,
    TooOldToSettle,
    Undecided,
    Unreplaced,
)
from .evidence import Evidence, OfflineEvidence, VerifiedEvidence, read_evidence_file
from .gateway import NotYet, Problem, TooOld
from .genesis import Genesis
from .header import SignedHeader
from .keys import Key
from .light_client import LightClient
from .outcome import OutcomeProof
from .receipt import Receipt
from .statement import Statement, StatementGap, StatementRow
from .status import Status
from .transaction import Account, Call, Notice, Order, Transaction, Transfer
from .units import Units
from .verify_error import VerifyError

__all__ = [
    "Account",
    "Call",
    "Client",
    "VerifiedEvidence",
    "Displaced",
    "Evidence",
    "SignedHeader",
    "Genesis",
    "Invalid",
    "Key",
    "LightClient",
    "Message",
    "MessageId",
    "MessageProof",
    "NonceTaken",
    "NotSent",
    "NotYet",
    "Notice",
    "OfflineEvidence",
    "read_evidence_file",
    "Order",
    "Outcome",
    "OutcomeProof",
    "Problem",
    "Receipt",
    "RestsOnRetiredKey",
    "VerifyError",
    "Statement",
    "StatementGap",
    "StatementRow",
    "Status",
    "TooOld",
    "TooOldToSettle",
    "Transaction",
    "Transfer",
    "Undecided",
    "Units",
    "Unreplaced",
    "decode",
    "encode",
    "reported_genesis",
]
