//! Checks that no honest replica casts conflicting consensus votes, even across restarts.
//!
//! There is one exception, which counts as the ledger's one fault: the replica lost the disk that
//! held its first vote, and the ledger could not make progress without it. Signing two headers at
//! one height is never allowed.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256;
use tidewater_protocol::{Height, LedgerId, Signature};

use crate::storage::DriveId;

/// The shortest time that a restarted replica waits for its recovery nonce to become final.
const REJOIN_WAIT: Duration = Duration::from_millis(900);

#[derive(Clone, Copy, Debug)]
pub struct Voter {
    pub seat: (LedgerId, u16),
    pub drive: DriveId,
    /// The time from the replica's start to its first vote.
    pub waited: Duration,
}

/// The decisions on which a replica votes once in a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Question {
    WhichBlock,
    /// Whether the view ends with a block or with none.
    HowItEnds,
}

/// A replica, a view and a question.
type Ballot = ((LedgerId, u16), u64, Question);

#[derive(Default)]
pub struct ConsensusVotes {
    answers: BTreeMap<Ballot, (Option<sha256::Digest>, DriveId)>,
    headers: BTreeMap<((LedgerId, u16), Height), Signature>,
    pub excused: u64,
}

impl ConsensusVotes {
    /// Ed25519 is deterministic, so another signature means another header.
    pub fn on_header(
        &mut self,
        seat: (LedgerId, u16),
        height: Height,
        signature: Signature,
    ) -> Result<()> {
        let first = self.headers.entry((seat, height)).or_insert(signature);
        ensure!(*first == signature, "replica {seat:?} signed two headers at height {height}");
        Ok(())
    }

    pub fn on_vote(&mut self, voter: Voter, vote: Bytes) -> Result<()> {
        let vote = Vote::<Scheme, sha256::Digest>::decode(vote)?;
        let (question, answer) = match &vote {
            Vote::Notarize(it) => (Question::WhichBlock, Some(it.proposal.payload)),
            Vote::Finalize(it) => (Question::HowItEnds, Some(it.proposal.payload)),
            Vote::Nullify(_) => (Question::HowItEnds, None),
        };
        let view = vote.view().get();
        let before = self.answers.insert((voter.seat, view, question), (answer, voter.drive));
        if let Some((earlier, drive)) = before.filter(|(earlier, _)| *earlier != answer) {
            ensure!(
                drive != voter.drive && voter.waited >= REJOIN_WAIT,
                "a replica contradicted itself in view {view}: {voter:?} said {earlier:?} with {drive:?}, and now {answer:?}"
            );
            self.excused += 1;
        }
        Ok(())
    }
}
