//! The engine's Ed25519 signing scheme for one ledger, and the decoding of its votes and
//! certificates.
//!
//! A [`Decision`] comes only from the engine or from verifying a quorum's signatures.

use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::types::{Attributable, Certificate, Finalization, Vote};
use commonware_consensus::types::Participant;
use commonware_consensus::{Epochable, Viewable};
use commonware_cryptography::certificate::{Scheme as _, Verifier};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256;
use commonware_parallel::Sequential;
use rand_core::CryptoRng;
use tidewater_ledger_state::LedgerConfig;
use tidewater_protocol::{Digest, Era, SigningKey};

use super::scheme::{Scheme, public_keys};
use crate::oldest_revision::OldestRevision;
use crate::p2p::message::Channel;
use crate::view::{View, view_in};

/// A notarize vote may be sent without a sync if the log durably holds a view at most this far
/// before it. The restart rules depend on this, so lowering it needs a new version of the log.
pub const UNSYNCED_VIEWS: View = 1;

/// A finalization certificate, which proves that a block and all its ancestors are decided.
#[derive(Clone, Debug)]
pub struct Decision(pub(super) Finalization<Scheme, sha256::Digest>);

impl Decision {
    pub fn view(&self) -> View {
        view_named_by(&self.0)
    }

    pub fn block(&self) -> Digest {
        Digest(self.0.proposal.payload.0)
    }

    /// The encoding that [`SigningScheme::read_decision`] accepts.
    pub fn to_bytes(&self) -> Bytes {
        Certificate::Finalization(self.0.clone()).encode()
    }

    pub(super) fn into_finalization(self) -> Finalization<Scheme, sha256::Digest> {
        self.0
    }
}

/// The view of one of the engine's votes or certificates.
pub(super) fn view_named_by(message: &(impl Epochable + Viewable)) -> View {
    view_in(Era(message.epoch().get()), message.view().get())
}

/// The view that a vote or certificate names, without verifying it.
pub fn claimed_view(channel: Channel, message: &Bytes, replicas: usize) -> Option<View> {
    match channel {
        Channel::Votes => VoteKind::claimed_by(message.clone()).map(VoteKind::view),
        Channel::Certificates => {
            let read =
                Certificate::<Scheme, sha256::Digest>::decode_cfg(message.clone(), &replicas);
            read.ok().map(|certificate| view_named_by(&certificate))
        }
        Channel::Repairs => None,
    }
}

/// The kind of a vote, and its view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteKind {
    /// A notarize vote, which approves the leader's block.
    Notarize(View),
    /// A finalize or nullify vote, which ends the view with or without that block.
    EndView(View),
}

impl VoteKind {
    /// Decodes a message from [`Channel::Votes`], without verifying its signature.
    pub fn claimed_by(message: Bytes) -> Option<Self> {
        Vote::decode(message).ok().as_ref().map(Self::of)
    }

    fn of(vote: &Vote<Scheme, sha256::Digest>) -> Self {
        match vote {
            Vote::Notarize(_) => Self::Notarize(view_named_by(vote)),
            Vote::Finalize(_) | Vote::Nullify(_) => Self::EndView(view_named_by(vote)),
        }
    }

    pub fn view(self) -> View {
        let (Self::Notarize(view) | Self::EndView(view)) = self;
        view
    }

    /// The lowest view that the voter's log can have durably held when this vote was sent.
    pub fn logged_view(self) -> View {
        match self {
            Self::Notarize(view) => view.saturating_sub(UNSYNCED_VIEWS),
            Self::EndView(view) => view,
        }
    }
}

/// The public keys of a ledger's replicas, and this replica's secret key.
#[derive(Clone)]
pub struct SigningScheme {
    /// The replicas' first keys, by which the engine knows them.
    keys: Arc<[PublicKey]>,
    scheme: Scheme,
}

impl SigningScheme {
    /// Returns `None` unless `key` is one of the ledger's distinct replica keys. Votes cover the
    /// genesis block, so a replica with other accounts or parameters takes no part.
    pub fn new(config: &LedgerConfig, key: &SigningKey) -> Option<Self> {
        let keys = public_keys(&config.genesis.ledger(config.ledger).ok()?.first_keys)?;
        Some(Self { keys: keys.into(), scheme: Scheme::new(config, key)? })
    }

    /// The oldest revision whose keys count in a peer's certificate. It begins as the current one.
    pub(crate) fn oldest_revision(&self) -> OldestRevision {
        self.scheme.oldest.clone()
    }

    /// The scheme for the certificates on this replica's own disk, in which every retired key counts.
    pub(crate) fn for_own_disk(&self) -> Self {
        let mut trusting = self.clone();
        trusting.scheme.oldest = OldestRevision::default();
        trusting
    }

    /// The commonware scheme that signs and verifies votes.
    pub fn scheme(&self) -> &Scheme {
        &self.scheme
    }

    /// The engine's participant index for each replica, in replica order.
    pub(super) fn participants(&self) -> impl Iterator<Item = Participant> {
        let sorted = self.scheme.participants();
        self.keys.iter().filter_map(|key| sorted.position(key)).map(Participant::from_usize)
    }

    pub(super) fn key(&self, replica: u16) -> Option<&PublicKey> {
        self.keys.get(usize::from(replica))
    }

    pub(super) fn replica(&self, key: &PublicKey) -> Option<u16> {
        (0..).zip(self.keys.iter()).find_map(|(replica, known)| (known == key).then_some(replica))
    }

    /// Decodes a message from [`Channel::Certificates`]. Returns `None` unless it is a valid
    /// finalization.
    pub fn read_decision(&self, rng: &mut impl CryptoRng, message: Bytes) -> Option<Decision> {
        match Certificate::decode_cfg(message, &self.scheme.certificate_codec_config()).ok()? {
            Certificate::Finalization(proof) => {
                proof.verify(rng, &self.scheme, &Sequential).then_some(Decision(proof))
            }
            Certificate::Notarization(_) | Certificate::Nullification(_) => None,
        }
    }

    /// This replica's finalize vote, if `decision` contains it.
    pub fn own_vote_in(&self, decision: &Decision) -> Option<VoteKind> {
        let (me, mut signers) = (self.scheme.me()?.index(), decision.0.certificate.signers.iter());
        signers.any(|signer| signer == me).then(|| VoteKind::EndView(decision.view()))
    }

    /// Decodes a vote. Returns `None` unless it has a valid signature by this replica's key.
    pub fn own_vote(&self, rng: &mut impl CryptoRng, message: Bytes) -> Option<VoteKind> {
        let vote = Vote::<Scheme, sha256::Digest>::decode(message).ok()?;
        let scheme = &self.scheme;
        let (signer, is_signed) = match &vote {
            Vote::Notarize(vote) => (vote.signer(), vote.verify(rng, scheme, &Sequential)),
            Vote::Finalize(vote) => (vote.signer(), vote.verify(rng, scheme, &Sequential)),
            Vote::Nullify(vote) => {
                (vote.signer(), vote.verify::<_, sha256::Digest>(rng, scheme, &Sequential))
            }
        };
        (is_signed && scheme.me().is_some_and(|me| me.index() == signer))
            .then(|| VoteKind::of(&vote))
    }
}
