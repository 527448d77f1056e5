//! A Byzantine replica that tries to halt its ledger for good while an honest one is away. It runs
//! the honest code, and only chooses what that hears, says and proposes.

use commonware_codec::{Decode as _, DecodeExt};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{Certificate, Vote};
use commonware_cryptography::sha256;
use tidewater_ledger_node::hooks::Scheme;
use tidewater_ledger_node::hooks::message::{Frame, PeerResponse};
use tidewater_ledger_node::hooks::{Channel, leader_of};
use tidewater_ledger_state::Block;
use tidewater_protocol::Height;

/// What the replica does for now. Whatever that is, it serves no block that is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    /// It approves only its own blocks, which are empty and carry no recovery nonce.
    OwnBlocksOnly,
    /// It approves every block and finalizes none, so an undecided chain grows.
    NoDecisions,
    /// It signs no header below this height, so decided blocks wait for their finality proofs.
    NoSignaturesBelow(Height),
}

impl Stall {
    /// Whether replica `me` listens to a peer's message.
    pub fn hears(self, me: u16, frame: &Frame) -> bool {
        match (self, vote_in(frame)) {
            (Self::OwnBlocksOnly, Some(Vote::Notarize(it))) => leader_of(it.view().get(), 4) == me,
            (Self::NoDecisions, _) => !finalizes(frame),
            _ => true,
        }
    }

    /// Whether the replica sends a message.
    pub fn says(self, frame: &Frame) -> bool {
        match (self, frame) {
            (_, Frame::Ancestors(_) | Frame::Response(_, PeerResponse::StateSync(_))) => false,
            (Self::NoDecisions, _) => !finalizes(frame),
            (Self::NoSignaturesBelow(first), Frame::Signature { height, .. }) => *height >= first,
            (Self::NoSignaturesBelow(first), Frame::Proof(it)) => it.header.height >= first,
            _ => true,
        }
    }

    pub fn before_proposing(self, block: &mut Block) {
        if self == Self::OwnBlocksOnly {
            (block.items, block.recovery_nonces) = Default::default();
        }
    }
}

fn vote_in(frame: &Frame) -> Option<Vote<Scheme, sha256::Digest>> {
    let Frame::Engine(Channel::Votes, vote) = frame else { return None };
    Vote::decode(vote.clone()).ok()
}

fn finalizes(frame: &Frame) -> bool {
    match frame {
        Frame::Engine(Channel::Certificates, bytes) => matches!(
            Certificate::<Scheme, sha256::Digest>::decode_cfg(bytes.clone(), &4),
            Ok(Certificate::Finalization(_))
        ),
        _ => matches!(vote_in(frame), Some(Vote::Finalize(_))),
    }
}
