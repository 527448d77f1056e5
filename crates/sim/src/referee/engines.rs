//! The votes of honest replicas within their ledgers. None contradicts itself, in any of its lives.
//!
//! There is one excuse, which counts as the ledger's one fault: it had lost the disk that held the
//! first vote, and the ledger could not go on without it. Either it waited in vain, or a peer has
//! restarted since that vote, and what was said in a view that is still open may be known to nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256;
use tidewater_proof::LedgerId;

use crate::drive::DriveId;

/// The least that a replica waits for its greeting to be final.
const PATIENCE: Duration = Duration::from_millis(900);

#[derive(Clone, Copy, Debug)]
pub struct Voter {
    pub seat: (LedgerId, u16),
    pub drive: DriveId,
    /// From its start to its first vote.
    pub waited: Duration,
}

/// A replica answers each of these once in a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Question {
    WhichBlock,
    /// With a block, or with none.
    HowItEnds,
}

/// A replica, a view and a question.
type Ballot = ((LedgerId, u16), u64, Question);

#[derive(Clone, Copy, Debug)]
struct Answer {
    block: Option<sha256::Digest>,
    drive: DriveId,
    /// How often the voter's peers had started by then.
    peers_started: u32,
}

#[derive(Default)]
pub struct Engines {
    answers: BTreeMap<Ballot, Answer>,
    /// By ledger, the view of its newest block that has a finality proof.
    settled: BTreeMap<LedgerId, u64>,
    /// How often each replica has started.
    starts: BTreeMap<(LedgerId, u16), u32>,
    pub excused: u64,
}

impl Engines {
    pub fn on_start(&mut self, seat: (LedgerId, u16)) {
        *self.starts.entry(seat).or_default() += 1;
    }

    pub fn on_tip(&mut self, ledger: LedgerId, view: u64) {
        let settled = self.settled.entry(ledger).or_default();
        *settled = view.max(*settled);
    }

    pub fn on_vote(&mut self, voter: Voter, vote: Bytes) -> Result<()> {
        let vote = Vote::<Scheme, sha256::Digest>::decode(vote)?;
        let (question, block) = match &vote {
            Vote::Notarize(it) => (Question::WhichBlock, Some(it.proposal.payload)),
            Vote::Finalize(it) => (Question::HowItEnds, Some(it.proposal.payload)),
            Vote::Nullify(_) => (Question::HowItEnds, None),
        };
        let (view, Voter { seat, drive, waited }) = (vote.view().get(), voter);
        let peers = self.starts.iter().filter(|(peer, _)| peer.0 == seat.0 && **peer != seat);
        let now = Answer { block, drive, peers_started: peers.map(|(_, starts)| starts).sum() };
        let earlier = *self.answers.entry((seat, view, question)).or_insert(now);
        if earlier.block != block {
            let is_open = self.settled.get(&seat.0).is_none_or(|settled| *settled < view);
            let is_forgotten = is_open && earlier.peers_started < now.peers_started;
            ensure!(
                earlier.drive != drive && (waited >= PATIENCE || is_forgotten),
                "a replica contradicted itself in view {view}: {voter:?} said {earlier:?}, and now {now:?}"
            );
            self.excused += 1;
        }
        if earlier.block != block || earlier.drive != drive {
            self.answers.insert((seat, view, question), now);
        }
        Ok(())
    }
}
