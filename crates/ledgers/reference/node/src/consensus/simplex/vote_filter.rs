//! The filter on votes in the *doubtful* views: those in which this replica may have cast a vote
//! that its log has lost.
//!
//! In such a view the replica casts no notarize or finalize vote. It casts a nullify vote only after
//! the peers with intact logs have. A decision needs the finalize vote of one of those peers, who
//! then never nullifies, so a view that was decided cannot also be skipped.
//!
//! The engine counts its own vote as soon as it has signed it. The peers' votes are therefore
//! withheld from the engine for as long as its own is withheld from them, so that it cannot build
//! a certificate with it. Nullify votes are resent, and certificates always pass.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256;
use parking_lot::Mutex;

use super::signing_scheme::view_named_by;
use super::wal::ConsensusWal;
use crate::view::View;

/// The peers that must all have voted to nullify a doubtful view before this replica does.
pub type IntactPeers = Vec<u16>;

#[derive(Default)]
struct State {
    /// The last doubtful view.
    through: View,
    /// With `None`, the replica casts no vote at all in a doubtful view.
    intact: Option<IntactPeers>,
    /// The newest doubtful view that each peer has voted to nullify.
    nullified: BTreeMap<u16, View>,
}

impl State {
    fn may_nullify(&self, view: View) -> bool {
        let has_voted = |peer: &u16| self.nullified.get(peer) == Some(&view);
        self.intact.as_ref().is_some_and(|peers| peers.iter().all(has_voted))
    }
}

#[derive(Clone)]
pub struct VoteFilter {
    wal: ConsensusWal,
    state: Arc<Mutex<State>>,
}

impl VoteFilter {
    /// A filter for the views up to `through`.
    pub fn new(wal: ConsensusWal, through: View, intact: Option<IntactPeers>) -> Self {
        Self { wal, state: Arc::new(Mutex::new(State { through, intact, ..State::default() })) }
    }

    /// Replaces the peers to follow, on the operator's word.
    pub fn follow(&self, intact: IntactPeers) {
        self.state.lock().intact = Some(intact);
    }

    /// Whether the engine may see a vote from `peer`.
    pub(super) fn may_receive(&self, peer: u16, vote: &Bytes) -> bool {
        let mut state = self.state.lock();
        match decode(vote).filter(|vote| view_named_by(vote) <= state.through) {
            None | Some(Vote::Notarize(_)) => true,
            Some(Vote::Finalize(_)) => false,
            Some(Vote::Nullify(vote)) => {
                let (view, newest) =
                    (view_named_by(&vote), state.nullified.entry(peer).or_default());
                *newest = view.max(*newest);
                state.may_nullify(view)
            }
        }
    }

    /// Whether the engine's own vote may be sent. With the first vote beyond the doubtful views,
    /// the log is complete again.
    pub(super) fn may_send(&self, vote: &Bytes) -> bool {
        let (state, Some(vote)) = (self.state.lock(), decode(vote)) else { return false };
        let view = view_named_by(&vote);
        if view <= state.through {
            return matches!(vote, Vote::Nullify(_)) && state.may_nullify(view);
        }
        self.wal.complete_after().is_some()
            || self.wal.set_complete_after(Some(state.through)).is_ok()
    }
}

fn decode(vote: &Bytes) -> Option<Vote<Scheme, sha256::Digest>> {
    Vote::decode(vote.clone()).ok()
}
