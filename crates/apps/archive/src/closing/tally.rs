//! Verifies the parts of a day, and adds up its transfers. No I/O.
//!
//! Nothing rests on an archive's word. The source's headers fix each lane's head at both cut-offs, the
//! messages must lead from one head to the other, and each transfer must be under a receipt of its destination.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewater_ledger_state::{Body, BoundReceipt, Content, LedgerEvent, MessageError};
use tidewater_protocol::{
    AssetId, BatchWithProof, Frontier, Genesis, Lane, LedgerId, Sequence, SignedHeader, TreeHead,
    VerifiedHeader,
};

use super::{CutOff, NoFigure, Part, Question, Terms, first_transfer};
use crate::{Reference, timestamp};

/// A verified day of two ledgers.
#[derive(Clone, Debug)]
pub struct Closing {
    /// What it is a figure of.
    pub terms: Terms,
    /// The flows on the [lanes](Terms::lanes).
    pub flows: Vec<Flow>,
    /// By ledger, the oldest revision of its keys that signed any part.
    pub revisions: BTreeMap<LedgerId, u32>,
}

/// What one lane has carried in a day.
#[derive(Clone, Debug)]
pub struct Flow {
    /// The lane.
    pub lane: Lane,
    /// The numbers of the day's messages.
    pub sequences: Range<Sequence>,
    /// The delivered transfers, by asset.
    pub sums: BTreeMap<AssetId, Sum>,
}

/// The delivered transfers of one lane, day and asset, in minor units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sum {
    /// The number of payments.
    pub count: u64,
    /// Their total.
    pub paid: u128,
    /// The total of the settlements, which are no payments.
    pub settled: u128,
}

impl Flow {
    /// The sum of `asset`.
    pub fn sum(&self, asset: AssetId) -> Sum {
        self.sums.get(&asset).copied().unwrap_or_default()
    }
}

impl Closing {
    /// The assets of which anything was delivered.
    pub fn assets(&self) -> BTreeSet<AssetId> {
        self.flows.iter().flat_map(|it| it.sums.keys().copied()).collect()
    }

    /// The flow from the debtor, the flow from the creditor, and what the debtor owes for the day.
    pub fn net(&self, asset: AssetId) -> (&Flow, &Flow, u128) {
        let (first, second) = (&self.flows[0], &self.flows[1]);
        let (out, back) = (first.sum(asset).paid, second.sum(asset).paid);
        if out >= back { (first, second, out - back) } else { (second, first, back - out) }
    }
}

/// A [`Closing`] of which some parts may be missing.
pub struct Tally<'a> {
    genesis: &'a Genesis,
    closing: Closing,
    /// The last flow's lane so far, until it has reached its head at the closing cut-off.
    open: Option<OpenLane>,
}

struct OpenLane {
    opening: TreeHead,
    closing: TreeHead,
    /// After the last run, if there was one.
    frontier: Option<Frontier>,
    next: Sequence,
}

impl<'a> Tally<'a> {
    pub fn new(terms: Terms, genesis: &'a Genesis) -> Self {
        let closing = Closing { terms, flows: Vec::new(), revisions: BTreeMap::new() };
        Self { genesis, closing, open: None }
    }

    /// The lane whose source has the next part, and the question for it. `None` once the day is whole.
    pub fn wants(&self) -> Option<(Lane, Question)> {
        let Closing { terms, flows, .. } = &self.closing;
        Some(match self.open.as_ref().zip(flows.last()) {
            Some((open, flow)) => (flow.lane, Question::Runs(open.next..flow.sequences.end)),
            None => (*terms.lanes().get(flows.len())?, Question::CutOffs(terms.period.clone())),
        })
    }

    /// Takes the parts that `next` gives, until the day is whole or one fails.
    pub async fn complete(
        mut self,
        mut next: impl AsyncFnMut(Lane, Question) -> Result<Part, NoFigure>,
    ) -> Result<Closing, NoFigure> {
        while let Some((lane, question)) = self.wants() {
            self.add(lane, next(lane, question).await?)?;
        }
        Ok(self.closing)
    }

    fn add(&mut self, lane: Lane, part: Part) -> Result<(), NoFigure> {
        let source = self.genesis.register.ledger_name(lane.source);
        match (part, self.open.take()) {
            (Part::CutOffs { opening, closing }, None) => self.open_lane(lane, &opening, &closing),
            (Part::Runs(runs), Some(mut open)) if !runs.is_empty() => {
                runs.iter().try_for_each(|run| self.add_run(lane, &mut open, run))?;
                self.keep_unless_whole(lane, open)
            }
            (Part::Unapplied(batch), Some(mut open))
                if first_transfer(&batch.messages).is_none() =>
            {
                self.extend(lane, &mut open, &batch)?;
                self.keep_unless_whole(lane, open)
            }
            (Part::NotReached, _) => Err(NoFigure::NotYet(format!(
                "the archive of ledger {source} has no block from {} or later",
                timestamp(self.closing.terms.period.end)
            ))),
            (Part::Pending(it), _) => Err(NoFigure::NotYet(format!(
                "the archive of ledger {source} has no outcome of {}/{it}",
                self.name(lane)
            ))),
            (Part::Gap(it), _) => Err(NoFigure::CannotTell(format!(
                "the archive of ledger {source} has a gap at {}/{it}",
                self.name(lane)
            ))),
            _ => Err(self.invalid(lane, "a part is out of order")),
        }
    }

    fn open_lane(
        &mut self,
        lane: Lane,
        opening: &CutOff,
        closing: &CutOff,
    ) -> Result<(), NoFigure> {
        let period = self.closing.terms.period.clone();
        let opening = self.head_at(lane, opening, period.start)?;
        let closing = self.head_at(lane, closing, period.end)?;
        if opening.size < closing.size {
            let next = Sequence(opening.size);
            self.open = Some(OpenLane { opening, closing, frontier: None, next });
        } else if opening != closing {
            return Err(self.invalid(lane, "its two cut-offs contradict each other"));
        }
        let sequences = Sequence(opening.size)..Sequence(closing.size);
        self.closing.flows.push(Flow { lane, sequences, sums: BTreeMap::new() });
        Ok(())
    }

    fn head_at(&mut self, lane: Lane, at: &CutOff, time_ms: u64) -> Result<TreeHead, NoFigure> {
        for signed in at.before.iter().chain([&at.after]) {
            self.verify(lane, signed, lane.source)?;
        }
        at.head_at(time_ms, lane.destination).ok_or_else(|| {
            NoFigure::CannotTell(format!(
                "the archive of ledger {} lacks the blocks around {}",
                self.genesis.register.ledger_name(lane.source),
                timestamp(time_ms)
            ))
        })
    }

    fn extend(
        &self,
        lane: Lane,
        open: &mut OpenLane,
        batch: &BatchWithProof,
    ) -> Result<(), NoFigure> {
        // The messages are the next of the day's, so none counts twice or is left out.
        let (messages, run) = (&batch.messages, batch.messages.range());
        let is_next = run.start == open.next && !run.is_empty() && run.end.0 <= open.closing.size;
        if messages.lane() != lane || !is_next {
            return Err(self.invalid(lane, "a run of messages is out of order"));
        }
        // The first of them extend the lane as it was at the opening cut-off.
        let first = || batch.proof.frontier(run.start.0).filter(|it| it.head() == open.opening);
        let mut frontier = (open.frontier.take().or_else(first))
            .ok_or_else(|| self.invalid(lane, "other messages were applied than were sent"))?;
        messages.leaf_hashes().for_each(|leaf| frontier.append(leaf));
        (open.frontier, open.next) = (Some(frontier), run.end);
        Ok(())
    }

    fn keep_unless_whole(&mut self, lane: Lane, open: OpenLane) -> Result<(), NoFigure> {
        if open.next.0 < open.closing.size {
            self.open = Some(open);
            return Ok(());
        }
        // The messages lead to the source's head at the closing cut-off, so they are the source's.
        let are_sent = open.frontier.map(|it| it.head()) == Some(open.closing);
        let why = "other messages were applied than were sent";
        are_sent.then_some(()).ok_or_else(|| self.invalid(lane, why))
    }

    fn add_run(
        &mut self,
        lane: Lane,
        open: &mut OpenLane,
        BoundReceipt { batch, receipt }: &BoundReceipt,
    ) -> Result<(), NoFigure> {
        self.extend(lane, open, batch)?;
        let (messages, run) = (&batch.messages, batch.messages.range());
        // The destination has signed a receipt of these numbers, and of these bytes.
        let header = self.verify(lane, &receipt.signed_header, lane.destination)?;
        receipt.verify_under(header).map_err(|it| self.invalid(lane, it))?;
        let applied = match &receipt.event {
            LedgerEvent::Applied(it)
                if it.source == lane.source
                    && it.sequences.start <= run.start
                    && run.end <= it.sequences.end =>
            {
                it
            }
            _ => return Err(self.invalid(lane, "a receipt is of other messages")),
        };
        batch.verify(&applied.head).map_err(|it| self.invalid(lane, it))?;

        for (sequence, bytes) in messages.iter() {
            let Some(body) = Body::parse(bytes) else { continue };
            let Content::Transfer { asset, amount, .. } = body.content else { continue };
            match applied.failure(sequence).map(|it| it.reason) {
                None => {}
                // Neither says that the value stays with the source.
                Some(it @ (MessageError::AppliedEarlier | MessageError::Suspended)) => {
                    return Err(self.invalid(lane, format_args!("at number {sequence}, {it}")));
                }
                Some(_) => continue,
            }
            let is_settlement = self.closing.terms.settled_day(lane, &body).is_some();
            let flow = self.closing.flows.last_mut().expect("an open lane has a flow");
            let sum = flow.sums.entry(asset).or_default();
            sum.count += u64::from(!is_settlement);
            let total = if is_settlement { &mut sum.settled } else { &mut sum.paid };
            let Some(more) = total.checked_add(amount) else {
                return Err(self.invalid(lane, "its amounts overflow"));
            };
            *total = more;
        }
        Ok(())
    }

    /// Verifies a header of `ledger`. A day is old, so the keys of any revision may have signed it.
    fn verify(
        &mut self,
        lane: Lane,
        signed: &SignedHeader,
        ledger: LedgerId,
    ) -> Result<VerifiedHeader, NoFigure> {
        if signed.header.ledger != ledger {
            return Err(self.invalid(lane, "a header is of another ledger"));
        }
        let header = signed.verify_since(self.genesis, 0).map_err(|it| self.invalid(lane, it))?;
        let oldest = self.closing.revisions.entry(ledger).or_insert(u32::MAX);
        *oldest = header.revision().min(*oldest);
        Ok(header)
    }

    fn name(&self, Lane { source, destination }: Lane) -> String {
        [source, destination].map(|it| self.genesis.register.ledger_name(it)).join("/")
    }

    fn invalid(&self, lane: Lane, why: impl std::fmt::Display) -> NoFigure {
        NoFigure::CannotTell(format!("on the lane {}, {why}", self.name(lane)))
    }
}

impl Terms {
    /// The day that a message of `lane` settles, if it is a settlement. Anybody can type the reference,
    /// so it must also be from one declared account to the other.
    pub fn settled_day(&self, lane: Lane, body: &Body) -> Option<crate::Day> {
        self.accounts_on(lane).filter(|(from, to)| body.from == &from[..] && body.to == &to[..])?;
        let Content::Transfer { reference, .. } = body.content else { return None };
        match Reference::parse(reference)? {
            Reference::Settles(day) => Some(day),
            _ => None,
        }
    }
}
