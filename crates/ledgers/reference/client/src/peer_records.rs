//! Reads what a running ledger knows of its lanes with one that has ended (succession.md).
//!
//! It reads only that ledger's state, its lane and its ordinary blocks, so a key that may read the two
//! lanes is enough.

use std::collections::BTreeMap;
use std::pin::pin;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_connector::{GrpcLedger, LedgerError, Source};
use tidewater_governance::succession::{
    AppliedPayments, ClaimEvent, LaneEnd, Payment, Peer, PeerRecords, paid_back,
};
use tidewater_ledger_state::limits::{Claim, ClaimsPage};
use tidewater_ledger_state::{Applied, LedgerEvent};
use tidewater_protocol::{
    Committee, Delivery, Era, Header, Height, Lane, LaneState, LimitChange, Sequence,
    VerifiedHeader,
};

use crate::blocks::{CONCURRENT_BLOCKS, blocks_or_excerpts};
use crate::lane_blocks::{lane_deliveries, without_gaps};
use crate::lane_diff::{Reading, until};
use crate::{Client, Error, FinalBlock};

const READ_BYTES: usize = 4 << 20;

/// What a peer's kept blocks show of its lane from the ended ledger.
#[derive(Default)]
struct History {
    /// By height, the events that applied messages beyond the copy's last outcome.
    applied: Vec<(Height, Vec<Applied>)>,
    /// Whether they begin before the closing, and so have every page and every decision.
    has_closing: bool,
    claim_events: Vec<ClaimEvent>,
    /// The furthest that the cursor has been, which an adoption may have moved back since.
    reached: Sequence,
}

impl Client {
    /// Reads the records of `lane.destination`. `lane.source` has ended, and `copy` is its end of their
    /// lanes. `committees` are those that may have certified its messages.
    pub async fn peer_records(
        &self,
        lane: Lane,
        copy: &LaneEnd,
        committees: &[Committee],
    ) -> Result<Peer, Error> {
        let client = self.exhaustive();
        let (mut end, awaits_page, next_claim, tip) = client.read_end(lane).await?;
        let tip = tip.header();
        let (mut history, mut applied) = (History::default(), AppliedPayments::default());
        let is_used = (end.sent, end.applied) != Default::default();
        if is_used && end.is_closed && !awaits_page && end.claims.is_empty() {
            let known = copy.outcomes.decided;
            (history, applied) = client.history(tip, lane, known, committees).await?;
        }
        end.reopened_end = history.reached;
        if end.is_closed {
            let listed =
                history.claim_events.iter().filter_map(ClaimEvent::listed).map(|it| it.start);
            let first = listed.fold(end.first_needed(copy), Ord::min);
            (end.kept_from, end.payments) =
                client.kept_payments(tip, lane.reverse(), first).await?;
        }
        let paid_back = (history.has_closing)
            .then(|| paid_back(&end, &history.claim_events, next_claim))
            .flatten();
        Ok(Peer::Running { records: PeerRecords { end, applied }, awaits_page, paid_back })
    }

    /// The payments of `lane` from message `first` on that its destination's kept blocks have applied,
    /// under a certificate of one of the `committees`.
    pub async fn applied_payments(
        &self,
        lane: Lane,
        first: Sequence,
        committees: &[Committee],
    ) -> Result<AppliedPayments, Error> {
        let tip = self.newest(lane.destination).await?;
        Ok(self.exhaustive().history(tip.header(), lane, first, committees).await?.1)
    }

    /// The end that `lane.destination` has of its lanes with `lane.source`, without its payments, and
    /// whether it awaits a page.
    pub async fn lane_end(&self, lane: Lane) -> Result<(LaneEnd, bool), Error> {
        self.read_end(lane).await.map(|(end, awaits_page, ..)| (end, awaits_page))
    }

    /// The same, with the number of its next claim and its newest header.
    async fn read_end(&self, lane: Lane) -> Result<(LaneEnd, bool, u64, VerifiedHeader), Error> {
        let Lane { source: ended, destination: peer } = lane;
        // The state is read in the order in which it becomes final: the closing, the pages, the claims.
        let report = self.inbound(peer).await?.into_iter().find(|it| it.source == ended);
        let report = report.ok_or(LedgerError::NotYet)?;
        let (claims, next_claim) = self.open_claims(lane).await?;
        let (tip, limits) = (self.newest(peer).await?, self.lane_limits(lane).await?);
        let end = LaneEnd {
            is_closed: report.is_closed(),
            is_frozen: report.frozen,
            acknowledged: Sequence(report.acknowledged),
            outcomes: self.outcome_log(lane.reverse()).await?,
            assets: limits.ok_or(LedgerError::NotYet)?.assets,
            claims,
            ..LaneEnd::in_header(tip.header(), ended)
        };
        let awaits_page = report.confirmed_sent < end.sent.0;
        Ok((end, awaits_page, next_claim, tip))
    }

    /// Every open claim of `lane`, and the number that its next claim will get.
    async fn open_claims(&self, lane: Lane) -> Result<(Vec<(u64, Claim)>, u64), Error> {
        let mut all = Vec::new();
        loop {
            let first = all.last().map_or(0, |(number, _): &(u64, _)| number.saturating_add(1));
            let ClaimsPage { claims, next } = self.claims(lane, first).await?;
            if claims.iter().any(|it| it.0 < first) {
                return Err(LedgerError::Unavailable("its claims are out of order".into()).into());
            }
            let is_last = claims.len() < ClaimsPage::LENGTH;
            all.extend(claims);
            if is_last {
                return Ok((all, next));
            }
        }
    }

    /// The payments of `lane` from message `first` on, as far as its source keeps them, with the first
    /// message that it does.
    async fn kept_payments(
        &self,
        tip: &Header,
        lane: Lane,
        first: Sequence,
    ) -> Result<(Sequence, BTreeMap<Sequence, Payment>), Error> {
        let (source, head) =
            (GrpcLedger::new(self.ledger(lane.source)?.clone()), tip.lane_head(lane.destination));
        let kept_from = self.pruned_from(lane, first, head).await?.end;
        let (mut next, mut payments) = (kept_from, BTreeMap::new());
        while next.0 < head.size {
            let range = next..Sequence(head.size);
            let batch = source.read(lane.destination, range, head, READ_BYTES).await?.messages;
            payments.extend(Payment::among(&batch));
            next = batch.end();
        }
        Ok((kept_from, payments))
    }

    async fn history(
        &self,
        tip: &Header,
        lane: Lane,
        known: Sequence,
        committees: &[Committee],
    ) -> Result<(History, AppliedPayments), Error> {
        let read = |oldest| self.history_from(oldest, tip, lane, known);
        let mut history = self.read_kept_blocks(tip, Some(lane.source), read).await?;
        let events = std::mem::take(&mut history.applied);
        Ok((history, self.certified(lane, events, committees).await?))
    }

    async fn history_from(
        &self,
        oldest: Height,
        tip: &Header,
        lane: Lane,
        known: Sequence,
    ) -> Result<Reading<History>, Error> {
        let (ended, replicas) = (lane.source, self.ledger(lane.destination)?);
        let is_open = |it: &Header| it.lane_state(ended) != LaneState::Closed;
        let has_adopted = tip.adopted.get(ended.index()).is_some_and(|it| *it > Era(0));
        let is_needless = |it: Header| {
            std::future::ready(Ok(is_open(&it) && it.cursor(ended) <= known.0 && !has_adopted))
        };
        let start = self.reading_start(oldest, tip, Some(ended), is_needless).await?;
        let first = start.map_or(oldest, |it| it.height);
        let blocks = blocks_or_excerpts(replicas.clone(), Some(first), Some(ended));
        let mut blocks = pin!(without_gaps(replicas, ended, until(blocks, tip.height)));
        let (mut history, mut last) = (History::default(), Height(0));
        while let Some(FinalBlock { finality, entries, .. }) = blocks.try_next().await? {
            last = finality.header().height;
            history.has_closing |= is_open(finality.header()) || last == Height(1);
            history.reached = history.reached.max(Sequence(finality.header().cursor(ended)));
            let mut applied = Vec::new();
            for event in entries.into_iter().filter(|it| it.peer() == Some(ended)) {
                match event {
                    LedgerEvent::Applied(it) if it.sequences.end > known => applied.push(it),
                    LedgerEvent::Listed { sequences, .. } => {
                        history.claim_events.push(ClaimEvent::Listed(sequences))
                    }
                    LedgerEvent::LimitsChanged {
                        change: LimitChange::PayOut { claim, to, amount, .. },
                        ..
                    } => {
                        history.claim_events.push(ClaimEvent::Paid { claim, to, amount });
                    }
                    _ => {}
                }
            }
            history.applied.extend((!applied.is_empty()).then_some((last, applied)));
        }
        if last < tip.height { self.broken(last, tip) } else { Ok(Reading::Whole(history)) }
    }

    /// The payments that these `events` have applied under valid certificates.
    async fn certified(
        &self,
        lane: Lane,
        events: Vec<(Height, Vec<Applied>)>,
        committees: &[Committee],
    ) -> Result<AppliedPayments, Error> {
        let replicas = self.ledger(lane.destination)?;
        let read = async |(height, events): (Height, Vec<Applied>)| {
            let payments_in = |deliveries: &[Delivery]| {
                let mut found = AppliedPayments::default();
                let proved = events.iter().filter(|it| found.add(lane, it, deliveries, committees));
                (proved.count() == events.len(), found)
            };
            let deliveries = lane_deliveries(replicas, height, lane.source, |it| payments_in(it).0);
            Ok::<_, Error>(payments_in(&deliveries.await?).1)
        };
        let blocks = stream::iter(events.into_iter().map(read)).buffered(CONCURRENT_BLOCKS);
        let merge = async |mut all: AppliedPayments, found| {
            all.merge(found);
            Ok(all)
        };
        blocks.try_fold(AppliedPayments::default(), merge).await
    }
}
