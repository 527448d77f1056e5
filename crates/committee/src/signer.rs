//! Decides what a validator signs.
//!
//! Promises that a vote exists only for a final checkpoint, conflicts with no other of this validator's,
//! and can be had only for the journal's word that it is on disk.
//! Assumes that batches are recorded in the order in which they were taken.
//! When checkpoints come faster than batches are taken, it signs only the newest, and every handover.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_proof::{
    Checkpoint, Committee, Digest, Encode, Epoch, Final, Genesis, Height, LedgerId, PublicKey,
    Seat, Vote, VoteKey,
};

use crate::{Declined, Durable, Journal, Lineage, Medium, Pledges, Roster};

/// How many of one source's checkpoints a batch holds, handovers aside.
const BACKLOG: usize = 8;

/// A validator's core.
#[derive(Debug)]
pub struct Signer {
    key: Arc<VoteKey>,
    public: PublicKey,
    sources: BTreeMap<LedgerId, Watched>,
}

#[derive(Debug)]
struct Watched {
    roster: Roster,
    pledges: Pledges,
    ready: BTreeMap<Height, (Checkpoint, Seat)>,
}

impl Signer {
    /// A signer that is bound by all that `journal` remembers.
    pub fn new(genesis: &Arc<Genesis>, key: VoteKey, journal: &Journal<impl Medium>) -> Self {
        let watch = |source| Watched {
            roster: Roster::new(genesis.clone(), source),
            pledges: journal.pledges().get(&source).cloned().unwrap_or_default(),
            ready: BTreeMap::new(),
        };
        let sources = genesis.ledger_ids().map(|source| (source, watch(source))).collect();
        Self { public: key.public_key(), key: Arc::new(key), sources }
    }

    /// Takes on a final block for the next batch. Offering one again signs the same bytes again.
    pub fn on_final(&mut self, block: &Final, lineage: Lineage) -> Result<(), Declined> {
        let header = block.header();
        let (height, epoch) = (header.height, header.epoch);
        let source = self.sources.get_mut(&header.ledger).filter(|_| header.is_checkpoint);
        let Watched { roster, pledges, ready } = source.ok_or(Declined::NotACheckpoint(height))?;

        if header.era < roster.era() {
            return Err(Declined::EraOver(header.era));
        }
        // A later era counts only once its recovery has been verified.
        let committee = roster.committee(epoch).filter(|_| roster.knows(&header.checkpoint()));
        let committee = committee.ok_or(Declined::UnknownCommittee(epoch))?;
        let seat = committee.seat_of(&self.public).ok_or(Declined::NoSeat(epoch))?;
        let signed = pledges.newest().map(|newest| newest.height);
        let mut owed = roster.owed_by(&self.public).map(|handover| handover.header().height);
        if let Some(handover) = owed.find(|&owed| Some(owed) > signed && owed < height) {
            return Err(Declined::HandoverFirst(handover));
        }
        // On a forked source, only its signers are tied to the branch of the certified handover. So a
        // newcomer waits for it, and so do all if the outgoing members who did not sign it could
        // make a quorum with the liars. That takes a committee that has shrunk.
        let must_wait = |outgoing: &Committee| {
            outgoing.seat_of(&self.public).is_none()
                || outgoing.faults() + committee.faults() >= committee.quorum()
        };
        if let Some(previous) = epoch.0.checked_sub(1).map(Epoch)
            && roster.committee(previous).is_some_and(must_wait)
            && pledges.newest().is_none_or(|newest| newest.epoch < epoch)
        {
            let handover = roster.handover(previous).ok_or(Declined::UnknownCommittee(epoch))?;
            let last = handover.checkpoint();
            if pledges.newest().is_none_or(|it| it.epoch < previous && it.height < last.height) {
                pledges.insert(last);
            } else {
                // It may yet be asked to sign what it takes on, which must then contradict no vote of its own.
                pledges.permit(&last, lineage)?;
                pledges.insert(last);
            }
        }
        let checkpoint = header.checkpoint();
        pledges.permit(&checkpoint, lineage)?;

        pledges.insert(checkpoint.clone());
        ready.insert(height, (checkpoint, seat));
        let mut skippable = ready.iter().rev().filter(|(_, (ready, _))| ready.next.is_none());
        if let Some((&oldest, _)) = skippable.nth(BACKLOG) {
            ready.remove(&oldest);
        }
        Ok(())
    }

    /// Learns a source's changes of committee. Returns the handovers that await this validator's vote.
    pub fn on_roster(&mut self, mut newer: Roster) -> Vec<Final> {
        self.sources.values().for_each(|other| newer.share_committees_with(&other.roster));
        let Some(Watched { roster, pledges, ready }) = self.sources.get_mut(&newer.source()) else {
            return Vec::new();
        };
        let goes_on = newer.epoch() >= roster.epoch() && newer.settled() >= roster.settled();
        if (newer.era(), goes_on) >= (roster.era(), true) {
            ready.retain(|_, (checkpoint, _)| checkpoint.era == newer.era());
            pledges.enter(newer.era());
            *roster = newer;
        }
        roster.owed_by(&self.public).cloned().collect()
    }

    /// All that is ready to be journalled and signed.
    pub fn take_batch(&mut self) -> Option<Batch> {
        let ready = self.sources.values_mut().map(|source| std::mem::take(&mut source.ready));
        let entries: Vec<_> = ready.flat_map(BTreeMap::into_values).collect();
        (!entries.is_empty()).then(|| Batch { key: self.key.clone(), entries })
    }

    /// The highest checkpoint of `source` that it has taken on.
    pub fn newest(&self, source: LedgerId) -> Option<&Checkpoint> {
        self.sources.get(&source)?.pledges.newest()
    }

    /// What it knows of a source's committees.
    pub fn roster(&self, source: LedgerId) -> Option<&Roster> {
        self.sources.get(&source).map(|source| &source.roster)
    }

    /// The key under which it looks for its seat.
    pub fn public_key(&self) -> PublicKey {
        self.public
    }

    /// Whether it once had a seat, and every source has since left it behind and certified that.
    pub fn is_retired(&self) -> bool {
        let rosters = || self.sources.values().map(|source| &source.roster);
        let sat = |roster: &&Roster| roster.has_seated(&self.public);
        // A source that lags may yet adopt a committee that seats this key.
        let level =
            |roster: &Roster| rosters().filter(sat).any(|it| it.sitting() == roster.sitting());
        rosters().all(|roster| {
            level(roster) && roster.serving().all(|(_, it)| it.seat_of(&self.public).is_none())
        })
    }
}

/// Checkpoints that share one write to the journal.
#[derive(Debug)]
pub struct Batch {
    key: Arc<VoteKey>,
    entries: Vec<(Checkpoint, Seat)>,
}

impl Batch {
    /// Adds the batch that was taken next.
    pub fn extend(&mut self, later: Self) {
        self.entries.extend(later.entries);
    }

    /// Signs them, which may overlap with the journal's sync.
    pub fn sign(&self) -> Withheld {
        self.sign_after(None)
    }

    /// Signs those that were added since it gave `earlier`.
    pub fn sign_after(&self, earlier: Option<Withheld>) -> Withheld {
        let mut votes = earlier.map(|earlier| earlier.votes).unwrap_or_default();
        let is_ours = |(vote, (ours, _)): (&Vote, &(Checkpoint, Seat))| vote.checkpoint == *ours;
        votes.truncate(votes.iter().zip(&self.entries).take_while(|&pair| is_ours(pair)).count());
        for (checkpoint, seat) in &self.entries[votes.len()..] {
            votes.push(Vote::sign(checkpoint.clone(), *seat, &self.key));
        }
        Withheld { batch: self.id(), votes }
    }

    pub(crate) fn checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.entries.iter().map(|(checkpoint, _)| checkpoint)
    }

    pub(crate) fn id(&self) -> Digest {
        Digest::of(&self.entries.to_bytes())
    }
}

/// Votes that may not leave yet.
pub struct Withheld {
    batch: Digest,
    votes: Vec<Vote>,
}

impl Withheld {
    /// The votes, in return for the journal's word on their batch.
    ///
    /// # Panics
    /// If that word is about another batch.
    pub fn release(self, durable: Durable) -> Vec<Vote> {
        assert_eq!(self.batch, durable.0, "these votes are not the ones that were journalled");
        self.votes
    }
}
