//! Checks that no honest replica casts conflicting consensus votes, even across restarts.
//!
//! There are two exceptions, both after a lost disk:
//!
//! - The replica runs on an old copy that no peer has proved old, and the ledger could not make
//!   progress without it. That counts as the ledger's one fault.
//! - It votes to skip a view that every honest replica which never lost its disk has voted to skip.
//!   Its forgotten finalize vote can then be part of no decision.
//!
//! Signing two headers at one height is never allowed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256;
use tidewater_ledger_node::hooks::Scheme;
use tidewater_protocol::{Header, Height, LedgerId, Signature, VerifyingKey};

use crate::storage::DriveId;

/// The shortest time that a restarted replica waits for its recovery nonce to become final.
const REJOIN_WAIT: Duration = Duration::from_millis(900);

/// A replica ignores a response that is late or out of order, but not so many in a row.
const PROOFS_TO_NOTICE: u32 = 10;

/// A copy of a replica's disk.
struct Backup {
    /// The newest view in which any replica of its ledger had voted when it was made.
    newest_view: u64,
    /// How often a peer has shown it a later vote of its own, before it first voted.
    proofs: u32,
    has_voted: bool,
}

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
    headers: BTreeMap<(VerifyingKey, Height), Signature>,
    /// The digest of each header that a replica has signed, with any of its keys.
    signed: BTreeMap<((LedgerId, u16), Height), tidewater_protocol::Digest>,
    /// The replicas that are Byzantine or have ever lost a disk.
    unreliable: BTreeSet<(LedgerId, u16)>,
    newest_views: BTreeMap<LedgerId, u64>,
    backups: BTreeMap<DriveId, Backup>,
    pub excused: u64,
}

impl ConsensusVotes {
    pub fn new(byzantine: BTreeSet<(LedgerId, u16)>) -> Self {
        Self { unreliable: byzantine, ..Self::default() }
    }

    pub fn on_disk_lost(&mut self, seat: (LedgerId, u16)) {
        self.unreliable.insert(seat);
    }

    pub fn on_copied(&mut self, ledger: LedgerId, copy: DriveId) {
        let newest_view = self.newest_views.get(&ledger).copied().unwrap_or(0);
        self.backups.insert(copy, Backup { newest_view, proofs: 0, has_voted: false });
    }

    /// Records that a peer has shown the replica on `drive` one of that replica's own votes.
    pub fn on_shown_own_vote(&mut self, drive: DriveId, vote: Bytes) {
        if let Some(backup) = self.backups.get_mut(&drive).filter(|it| !it.has_voted)
            && let Ok(vote) = Vote::<Scheme, sha256::Digest>::decode(vote)
        {
            // A log can hold the view after the newest vote, and a vote can be one view beyond it.
            backup.proofs += u32::from(vote.view().get() > backup.newest_view + 2);
        }
    }

    fn is_skipped_by_all_intact(&self, ledger: LedgerId, view: u64) -> bool {
        let mut intact = (0..4).map(|it| (ledger, it)).filter(|it| !self.unreliable.contains(it));
        intact
            .all(|it| matches!(self.answers.get(&(it, view, Question::HowItEnds)), Some((None, _))))
    }

    /// Ed25519 is deterministic, so another signature means another header.
    pub fn on_header(
        &mut self,
        (seat, key): ((LedgerId, u16), VerifyingKey),
        height: Height,
        signature: Signature,
    ) -> Result<()> {
        let first = self.headers.entry((key, height)).or_insert(signature);
        ensure!(*first == signature, "replica {seat:?} signed two headers at height {height}");
        Ok(())
    }

    /// A replica's new key may sign no other header than its old one did.
    pub fn on_header_digest(&mut self, seat: (LedgerId, u16), header: &Header) -> Result<()> {
        let (height, digest) = (header.height, header.digest());
        let first = self.signed.entry((seat, height)).or_insert(digest);
        ensure!(*first == digest, "replica {seat:?} signed two headers at height {height}");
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
        let newest = self.newest_views.entry(voter.seat.0).or_default();
        *newest = view.max(*newest);
        let passes_for_intact = self.backups.get_mut(&voter.drive).is_some_and(|backup| {
            backup.has_voted = true;
            backup.proofs < PROOFS_TO_NOTICE
        });
        let before = self.answers.insert((voter.seat, view, question), (answer, voter.drive));
        if let Some((earlier, drive)) = before.filter(|(earlier, _)| *earlier != answer) {
            let is_harmless = answer.is_none() && self.is_skipped_by_all_intact(voter.seat.0, view);
            ensure!(
                drive != voter.drive
                    && voter.waited >= REJOIN_WAIT
                    && (passes_for_intact || is_harmless),
                "a replica contradicted itself in view {view}: {voter:?} said {earlier:?} with {drive:?}, and now {answer:?}"
            );
            self.excused += u64::from(!is_harmless);
        }
        Ok(())
    }
}
