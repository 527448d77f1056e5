//! A destination's view of one source. It admits each sequence number once, after the one before
//! it, and only under a certificate of the committee that answers for that height.
//! Assumes that its owner stores it together with the messages' effects. A refusal changes nothing.

use alloc::vec::Vec;
use core::ops::Range;

use crate::{
    Adoption, Certified, Checkpoint, Committee, Conviction, Epoch, Genesis, Handover, Lane, Proven,
    Refusal, Sequence, Term, canonical,
};

/// Where a run of messages stands against the cursor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Admission {
    /// These come next. Any before them in the run were applied earlier.
    Fresh(Range<Sequence>),
    /// All of them were applied earlier.
    AlreadyApplied,
    /// Not yet: something is missing before them.
    Gap {
        /// The message that must come first.
        awaited: Sequence,
    },
}

/// The state of one inbound lane. Its decoder is for reading back one's own state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LightClient {
    lane: Lane,
    term: Term,
    /// The term before, whose handover's checkpoint is still good for deliveries.
    outgoing: Option<Term>,
    handovers: Vec<Handover>,
    cursor: Sequence,
    /// What was truly applied before a recovery moved the cursor back. The next to pass is last.
    settled: Vec<Range<Sequence>>,
    acknowledged: u64,
    frozen: bool,
}

canonical!(struct LightClient {
    lane, term, outgoing, handovers, cursor, settled, acknowledged, frozen
});

impl LightClient {
    /// The client that `lane.destination` keeps for `lane.source`, at genesis.
    pub fn new(genesis: &Genesis, lane: Lane) -> Self {
        Self {
            lane,
            term: Term::first(genesis, lane.source),
            outgoing: None,
            handovers: Vec::new(),
            cursor: Sequence(0),
            settled: Vec::new(),
            acknowledged: 0,
            frozen: false,
        }
    }

    /// The inbound lane.
    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// The next message to apply, which is also how many have been.
    pub fn cursor(&self) -> Sequence {
        self.cursor
    }

    /// How many messages of the reverse lane the source is known to have applied.
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    /// Whether evidence has stopped the lane.
    pub fn is_frozen(&self) -> bool {
        self.frozen
    }

    /// The source's current term, as far as it has been followed.
    pub fn term(&self) -> &Term {
        &self.term
    }

    /// That term's epoch.
    pub fn epoch(&self) -> Epoch {
        self.term.epoch()
    }

    /// That term's committee.
    pub fn committee(&self) -> &Committee {
        self.term.committee()
    }

    /// Every handover that was followed or adopted, in that order. A forged one stays, as evidence.
    pub fn handovers(&self) -> &[Handover] {
        &self.handovers
    }

    /// Where `range` stands against the cursor. No cryptography.
    pub fn place(&self, range: Range<Sequence>) -> Admission {
        if range.start > self.cursor {
            Admission::Gap { awaited: self.cursor }
        } else if range.end > self.cursor {
            let limit = self.settled.last().map_or(range.end, |settled| settled.start);
            Admission::Fresh(self.cursor..range.end.min(limit))
        } else {
            Admission::AlreadyApplied
        }
    }

    /// The committee whose certificate would make `checkpoint` good here. No cryptography.
    pub fn committee_for(&self, checkpoint: &Checkpoint) -> Result<&Committee, Refusal> {
        self.check_thawed()?;
        let last = self.handovers.last().and_then(Handover::certificate);
        let term = match (&self.outgoing, last) {
            (Some(outgoing), Some(last)) if last.checkpoint == *checkpoint => outgoing,
            _ => &self.term,
        };
        term.check(checkpoint).map(|()| term.committee())
    }

    /// Moves the cursor past a delivery's fresh messages, which the caller must then apply.
    pub fn admit(&mut self, proven: &Proven, certified: &Certified) -> Result<Admission, Refusal> {
        self.admit_before(proven.run().end(), proven, certified)
    }

    /// Like [`admit`](Self::admit), for a caller that has room only for the messages before `end`.
    pub fn admit_before(
        &mut self,
        end: Sequence,
        proven: &Proven,
        certified: &Certified,
    ) -> Result<Admission, Refusal> {
        let run = proven.run();
        if run.lane() != self.lane {
            return Err(Refusal::WrongLane { found: run.lane() });
        }
        if proven.checkpoint() != certified.checkpoint() {
            return Err(Refusal::WrongCheckpoint);
        }
        // A `Certified` was signed by the committee that it names, so the name is all there is to check.
        self.committee_for(certified.checkpoint())?;
        let admission = self.place(run.first()..run.end().min(end));
        if let Admission::Fresh(fresh) = &admission {
            let passed = self.settled.pop_if(|settled| settled.start == fresh.end);
            self.cursor = passed.map_or(fresh.end, |settled| settled.end);
        }
        Ok(admission)
    }

    /// Learns how much of the reverse lane, on which `sent` messages have been sent, the source has
    /// applied. Says whether that is more than was known.
    pub fn acknowledge(&mut self, certified: &Certified, sent: u64) -> Result<bool, Refusal> {
        let checkpoint = certified.checkpoint();
        self.committee_for(checkpoint)?;
        let applied = checkpoint.applied.get(self.lane.destination.index());
        let &found = applied.ok_or(Refusal::WrongLane { found: self.lane.reverse() })?;
        if found > sent {
            return Err(Refusal::NeverSent { found, sent });
        }
        let is_news = found > self.acknowledged;
        self.acknowledged = self.acknowledged.max(found);
        Ok(is_news)
    }

    /// Moves on to the next committee, if the current one certified `handover`.
    pub fn follow(&mut self, handover: &Handover) -> Result<(), Refusal> {
        self.check_thawed()?;
        let next = self.term.follow(handover)?;
        self.outgoing = Some(core::mem::replace(&mut self.term, next));
        self.handovers.push(handover.clone());
        Ok(())
    }

    /// Whether [`freeze`](Self::freeze) would stop the lane now. A committee from before the last
    /// adopted recovery cannot, nor can any successors that it makes up.
    pub fn would_freeze(&self, conviction: &Conviction) -> bool {
        !self.frozen
            && conviction.freezes()
            && conviction.network() == self.term.network()
            && conviction.source() == self.lane.source
            && conviction.recovered() >= self.term.recovered()
    }

    /// Stops the lane if `conviction` calls for it, and says whether it did.
    pub fn freeze(&mut self, conviction: &Conviction) -> bool {
        let freezes = self.would_freeze(conviction);
        self.frozen |= freezes;
        freezes
    }

    /// Takes the committee of the source's recovery, on this ledger's governors' word, and thaws.
    pub fn adopt(&mut self, adoption: &Adoption, genesis: &Genesis) -> Result<(), Refusal> {
        let (found, expected) = (adoption.destination, self.lane.destination);
        if found != expected {
            return Err(Refusal::WrongLedger { found, expected });
        }
        adoption.verify(genesis)?;
        let term = self.term.recover(&adoption.handover, genesis)?;
        self.reopen(&adoption.displaced)?;
        self.handovers.push(adoption.handover.clone());
        (self.term, self.outgoing, self.frozen) = (term, None, false);
        Ok(())
    }

    /// Moves the cursor back to the first of `displaced`, and notes what lies between them.
    fn reopen(&mut self, displaced: &[Range<Sequence>]) -> Result<(), Refusal> {
        let bounds = displaced.iter().flat_map(|run| [run.start, run.end]);
        if !bounds.clone().is_sorted_by(|a, b| a < b) || bounds.max() > Some(self.cursor) {
            return Err(Refusal::CannotReopen { cursor: self.cursor });
        }
        for run in displaced.iter().rev() {
            self.settled.extend(Some(run.end..self.cursor).filter(|settled| !settled.is_empty()));
            self.cursor = run.start;
        }
        Ok(())
    }

    fn check_thawed(&self) -> Result<(), Refusal> {
        (!self.frozen).then_some(()).ok_or(Refusal::Frozen { ledger: self.lane.source })
    }
}
