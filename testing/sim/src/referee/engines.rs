//! The votes of honest replicas within their ledgers. None contradicts itself, in any of its lives.
//!
//! There is one excuse, which counts as the ledger's one fault: it had lost the disk that held the
//! first vote, and had waited in vain for the ledger to go on without it. Nothing excuses a second
//! header at one height.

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

#[derive(Default)]
pub struct Engines {
    answers: BTreeMap<Ballot, (Option<sha256::Digest>, DriveId)>,
    headers: BTreeMap<((LedgerId, u16), Height), Signature>,
    pub excused: u64,
}

impl Engines {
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
                drive != voter.drive && voter.waited >= PATIENCE,
                "a replica contradicted itself in view {view}: {voter:?} said {earlier:?} with {drive:?}, and now {answer:?}"
            );
            self.excused += 1;
        }
        Ok(())
    }
}
