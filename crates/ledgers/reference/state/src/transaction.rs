//! The transaction and its encoding (ledger.md, "Transactions").
//!
//! A transaction takes effect completely or not at all, and at most once. Decoding checks only its
//! shape. The signature and the account are checked separately.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_host::{Costs, Stamp, send_costs};
use tidewater_protocol::{
    Decode, DecodeError, Digest, Encode, Era, LedgerId, Message, MessageId, NetworkId, Reader,
    Signature, VerifyError, VerifyingKey,
};

use crate::{AccountId, SendRequest, budget::Cost, deploy_fuel};

/// The size of the largest transaction, which fits the largest message and little more. A
/// transaction is never split, so the payments behind it on its lanes wait for all of it.
pub const MAX_TRANSACTION: usize = 1280 << 10;
/// The most messages that one transaction may send.
pub const MAX_SEND_REQUESTS: usize = 8192;
/// The most fuel that one transaction's calls may have together.
pub const MAX_TRANSACTION_FUEL: u64 = Cost::LARGEST.fuel;
/// The bytes charged for a transaction's receipt.
const RECEIPT_BYTES: u64 = 64;
/// The most that one transaction costs its own ledger.
pub(crate) const MAX_LOCAL_COST: Cost =
    Cost { bytes: MAX_TRANSACTION as u64 + RECEIPT_BYTES, fuel: MAX_TRANSACTION_FUEL };

const TAG: &[u8] = b"tidewater/transaction/2";

/// An account's secret key.
pub trait AccountKey {
    /// The public key.
    fn public(&self) -> VerifyingKey;
    /// Signs a zero byte and the digest.
    fn sign_transaction(&self, digest: Digest) -> Signature;
}

/// What a transaction does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Sends one message or more.
    Send(Vec<SendRequest>),
    /// Creates a contract.
    Deploy {
        /// A WebAssembly module.
        code: Bytes,
    },
    /// Creates an empty account.
    Open {
        /// The key that will sign for it.
        key: VerifyingKey,
    },
    /// Removes a contract that this account deployed, with its storage, and frees their quota.
    Remove {
        /// The contract to remove.
        contract: AccountId,
    },
}

impl Encode for Action {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Send(requests) => (0u8, requests).encode(out),
            Self::Deploy { code } => (1u8, code).encode(out),
            Self::Open { key } => (2u8, key).encode(out),
            Self::Remove { contract } => (3u8, contract).encode(out),
        }
    }
}

impl Decode for Action {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.read()? {
            0 => reader.list(MAX_SEND_REQUESTS).map(Self::Send),
            1 => Ok(Self::Deploy { code: reader.read()? }),
            2 => Ok(Self::Open { key: reader.read()? }),
            3 => Ok(Self::Remove { contract: reader.read()? }),
            tag => Err(DecodeError::UnknownTag(tag)),
        }
    }
}

/// A transaction and its bytes. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Transaction(Arc<Fields>);

/// The fields that the mempool reads come first, so that they share two cache lines.
#[derive(Debug)]
#[repr(C)]
struct Fields {
    id: Digest,
    account: AccountId,
    nonce: u64,
    bytes: Bytes,
    costs: Costs,
    action: Action,
    deadline_ms: Option<u64>,
    key: VerifyingKey,
    ledger: LedgerId,
}

impl Transaction {
    /// Signs `action` for `account`. Each nonce works once, and they may be used in any order.
    /// Fails only if the transaction would be too large.
    pub fn sign(
        network: NetworkId,
        ledger: LedgerId,
        account: AccountId,
        nonce: u64,
        action: Action,
        key: &impl AccountKey,
    ) -> Result<Self, DecodeError> {
        Self::sign_with_deadline(network, ledger, account, nonce, None, action, key)
    }

    /// Like [`sign`](Self::sign), with a [deadline](Self::deadline_ms).
    pub fn sign_with_deadline(
        network: NetworkId,
        ledger: LedgerId,
        account: AccountId,
        nonce: u64,
        deadline_ms: Option<u64>,
        action: Action,
        key: &impl AccountKey,
    ) -> Result<Self, DecodeError> {
        let mut bytes = Vec::with_capacity(256);
        (ledger, account, nonce, key.public(), deadline_ms, action).encode(&mut bytes);
        key.sign_transaction(signed_digest(network, &bytes)).encode(&mut bytes);
        Self::from_bytes(bytes.into())
    }

    /// Checks that [`key`](Self::key) signed this for `network`.
    pub fn verify(&self, network: NetworkId) -> Result<(), VerifyError> {
        let (key, digest, signature) = self.claim(network);
        key.verify_raw(&framed(digest), &signature)
    }

    pub(crate) fn claim(&self, network: NetworkId) -> (VerifyingKey, Digest, Signature) {
        let (unsigned, signature) = self.0.bytes.split_last_chunk().expect("it was decoded");
        (self.0.key, signed_digest(network, unsigned), Signature(*signature))
    }

    /// The SHA-256 of the transaction's bytes.
    pub fn id(&self) -> Digest {
        self.0.id
    }

    /// The ledger that holds the account.
    pub fn ledger(&self) -> LedgerId {
        self.0.ledger
    }

    /// The sending account.
    pub fn account(&self) -> AccountId {
        self.0.account
    }

    /// The nonce that the transaction uses.
    pub fn nonce(&self) -> u64 {
        self.0.nonce
    }

    /// The signer's claimed key. It is included so that verifying the signature needs no state.
    pub fn key(&self) -> &VerifyingKey {
        &self.0.key
    }

    /// The last block time, in Unix milliseconds, at which the transaction can take effect. In a
    /// later block it fails, so resending it then yields a receipt that proves whether it ever took
    /// effect.
    pub fn deadline_ms(&self) -> Option<u64> {
        self.0.deadline_ms
    }

    /// Whether a block at `time_ms` is after the deadline.
    pub fn is_late(&self, time_ms: u64) -> bool {
        self.deadline_ms().is_some_and(|deadline| time_ms > deadline)
    }

    /// The transaction's action.
    pub fn action(&self) -> &Action {
        &self.0.action
    }

    /// The messages that the transaction sends, if any.
    pub fn requests(&self) -> &[SendRequest] {
        match &self.0.action {
            Action::Send(requests) => requests,
            Action::Deploy { .. } | Action::Open { .. } | Action::Remove { .. } => &[],
        }
    }

    /// The seed of its messages' salts: the second half of its signature. Nobody can compute that from
    /// the other fields or from the id.
    pub(crate) fn seed(&self) -> Digest {
        Digest(*self.0.bytes.last_chunk().expect("it was decoded"))
    }

    /// The messages that the requests became under these `ids`, after the restore that began `era`.
    pub fn messages(&self, ids: &[MessageId], era: Era) -> Vec<Message> {
        let from = self.account().address();
        let messages = ids.iter().zip(self.requests()).map(|(&id, request)| {
            let mut body = Vec::new();
            request.body(&from).encode_stamped(Stamp::new(era, &self.seed(), id), &mut body);
            Message { id, body: body.into() }
        });
        messages.collect()
    }

    /// The transaction's cost against each destination's budget, and against its own ledger's.
    pub fn costs(&self) -> &[(LedgerId, Cost)] {
        &self.0.costs
    }

    /// What a block at `time_ms` charges. A late transaction sends nothing, so it costs no lane anything.
    pub fn costs_at(&self, time_ms: u64) -> &[(LedgerId, Cost)] {
        if self.is_late(time_ms) { self.local_costs() } else { self.costs() }
    }

    /// The transaction's cost against its own ledger's budget, which pays for its place in a block.
    pub fn local_costs(&self) -> &[(LedgerId, Cost)] {
        let own = self.costs().iter().find(|(ledger, _)| *ledger == self.ledger());
        own.map_or(&[], std::slice::from_ref)
    }

    /// The transaction's canonical encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }
}

/// [`Digest::tagged`] of the network's id and `unsigned`, without copying them together.
fn signed_digest(network: NetworkId, unsigned: &[u8]) -> Digest {
    Digest::of_parts(&[&[TAG.len() as u8], TAG, &network.0.0, unsigned])
}

/// The message that Ed25519 signs: a zero byte and the digest. The batch verifier needs this form.
pub(crate) fn framed(digest: Digest) -> [u8; 33] {
    let mut message = [0; 33];
    message[1..].copy_from_slice(&digest.0);
    message
}

/// The cost to its own ledger of a transaction of this `length` that deploys no contract.
pub fn local_cost(length: u64) -> Cost {
    Cost { bytes: length + RECEIPT_BYTES, fuel: 0 }
}

/// The costs of a transaction on `ledger`, which is `length` bytes long.
fn costs(ledger: LedgerId, length: usize, action: &Action) -> Costs {
    let local = local_cost(length as u64);
    match action {
        Action::Send(requests) => send_costs(ledger, local, requests),
        Action::Deploy { code } => {
            send_costs(ledger, Cost { fuel: deploy_fuel(code.len()), ..local }, &[])
        }
        Action::Open { .. } | Action::Remove { .. } => send_costs(ledger, local, &[]),
    }
}

impl PartialEq for Transaction {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Eq for Transaction {}

impl Encode for Transaction {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.bytes());
    }

    fn to_bytes(&self) -> Bytes {
        self.bytes().clone()
    }
}

impl Decode for Transaction {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let start = reader.position();
        let (ledger, account, nonce, key, deadline_ms, action) = reader.read()?;
        reader.read::<Signature>()?;
        let bytes = reader.since(start);
        if bytes.len() > MAX_TRANSACTION {
            return Err(DecodeError::TooLong { found: bytes.len(), limit: MAX_TRANSACTION });
        }
        let (id, costs) = (Digest::of(&bytes), costs(ledger, bytes.len(), &action));
        Ok(Self(Arc::new(Fields {
            ledger,
            account,
            nonce,
            key,
            deadline_ms,
            action,
            bytes,
            id,
            costs,
        })))
    }
}
