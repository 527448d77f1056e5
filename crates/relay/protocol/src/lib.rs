//! Messages, lane trees, certificates, evidence, the light client and the validators' signing
//! rules.
//!
//! This crate is Tidewater's trusted core. It does no I/O and reads no clock. `docs/reference/protocol.md`
//! specifies every byte and rule in it, and "section N" in a comment refers to that document.
//! `examples/verify_message.rs` shows its use.
//!
//! A value that can be decoded is untrusted. [`VerifiedCertificate`], [`VerifiedHeader`],
//! [`ProvenDelivery`] and [`VerifiedEvidence`] have no decoder: only verification makes them.

#![no_std]

extern crate alloc;
#[cfg(feature = "std")]
extern crate std;

mod account_address;
mod addresses;
mod admission;
mod batch_vote;
mod bls;
mod certificate;
mod checkpoint;
mod codec;
mod committee;
mod committee_change;
mod confirmation;
mod delivery;
mod digest;
mod ed25519;
mod epoch_state;
mod error;
mod evidence;
mod genesis;
mod handover;
mod header;
mod ids;
mod inclusion_prover;
mod light_client;
mod limit_order;
mod loss_statement;
mod message;
mod message_proof;
mod reconciliation;
mod recovery;
mod register;
mod resumption;
mod signature_cache;
mod signer_bitmap;
mod signing;
mod submission;
#[cfg(feature = "testing")]
pub mod testing;
mod text;
mod tree;
mod units;
mod vote;

pub use account_address::{AccountAddress, AddressTooLong, MAX_ADDRESS, display_address};
pub use addresses::{Address, Addresses};
pub use admission::{Admission, WithAdmission};
pub use batch_vote::{BatchPath, MAX_BATCH, SignatureGroup};
pub use bls::{CompactSignature, PublicKey, VoteKey, VoteSignature};
pub use bytes::Bytes;
pub use certificate::{Certificate, CertificateSignature, VerifiedCertificate};
pub use checkpoint::Checkpoint;
pub use codec::{Decode, DecodeError, Encode, Reader};
pub use committee::{Committee, MAX_MEMBERS, ValidatorInfo, faults, quorum};
pub use committee_change::{ApprovedProposal, CommitteeChange, Proposal, QuorumSignature};
pub use confirmation::Confirmation;
pub use delivery::{BatchWithProof, Delivery, ProvenDelivery};
pub use digest::Digest;
pub use ed25519::{Signature, SigningKey, VerifyingKey, verify_batch};
pub use epoch_state::EpochState;
pub use error::VerifyError;
pub use evidence::{
    Attestation, ConflictKind, Evidence, EvidenceFile, Offence, Offender, OfflineEvidence, Prefix,
    RivalChanges, VerifiedEvidence,
};
pub use genesis::Genesis;
pub use handover::{Chain, Handover};
pub use header::{Header, SignedHeader, VerifiedHeader};
pub use ids::{
    AssetId, Epoch, Era, Height, Lane, LedgerId, MessageId, MessageName, NetworkId, Sequence,
    ValidatorIndex,
};
pub use inclusion_prover::InclusionProver;
pub use light_client::{CertifiedPrefix, LightClient, RECENT_CERTIFICATES, RangeStatus};
pub use limit_order::{
    Announcement, Budget, LimitChange, LimitOrder, MAX_AMOUNT, MAX_CAP, MAX_SHARES, Pause, Share,
};
pub use loss_statement::LossStatement;
pub use message::{Bodies, MAX_BODY, Message, MessageBatch, MessageBatchBuilder};
pub use message_proof::MessageProof;
pub use reconciliation::{
    LostSend, LostTransfer, MAX_PAGE_ENTRIES, MAX_PAGES, Reconciliation, ReconciliationPage,
};
pub use recovery::{Abandonment, Adoption, LossProof, Recovery, RecoveryProof};
pub use register::{
    AssetInfo, LedgerInfo, LedgerKind, MAX_ADDED_BYTES, MAX_ASSETS, MAX_DECIMALS, MAX_LEDGERS,
    MAX_NAME, Register, RegisterEntries,
};
pub use resumption::{MAX_REOPENED, Resumption};
pub use signer_bitmap::SignerBitmap;
pub use signing::{KnownCommittees, LaneProofs, SignError, SigningHistory};
pub use submission::{MAX_SUBMISSION_BYTES, Submission};
pub use text::ParseError;
pub use tree::{
    ConsistencyProof, Frontier, MemoryTree, Nodes, RangeProof, TreeHead, leaf_hash, node_hash,
};
pub use units::{Decimal, TextError};
pub use vote::{CheckpointSignature, Vote};

#[doc(hidden)]
pub use alloc::vec::Vec as __Vec;
