//! One reader's stream of a lane's receipts, as server-sent events.
//!
//! A reader takes its events from the feed, where each is encoded once. It looks up those that the feed
//! lacks, many in one round trip, so it catches up even with a distant ledger. Its only state is its
//! cursor, so it can resume on any gateway. A governance recovery may move the lane's cursor back, so it
//! ends the stream with an error.
//!
//! A response's body is not polled while its reader is slow. So whatever asks the network, or holds what
//! others wait for, runs in a task of its own.

use std::{
    convert::Infallible,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Error, MessageStatus};
use tidewater_ledger_state::{LedgerEvent, Receipt};
use tidewater_protocol::{Era, Header, Lane, LedgerId, MessageId, Sequence};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    Gateway,
    bulkheads::{Bulkhead, Caller, Permits},
    messages::stray_receipt,
    problem::{Problem, ProblemKind},
};
use crate::{
    MessageReceipt,
    observer::feed::{Eras, ReceiptEvent},
};

/// The interval at which a stream looks for a recovery.
const ERA_POLL: Duration = Duration::from_secs(1);
/// After so long without an event a stream sends a comment, so that no proxy closes it.
const KEEP_ALIVE: Duration = Duration::from_secs(15);

/// What a reader shares with its tasks.
pub struct Subscription {
    gateway: Arc<Gateway>,
    caller: Caller,
    lane: Lane,
    opened: Instant,
    /// The lane's eras, by the first quorum that answered after the opening.
    eras: OnceLock<Eras>,
    _place: Permits,
}

impl Subscription {
    pub fn new(gateway: Arc<Gateway>, caller: Caller, lane: Lane, place: Permits) -> Arc<Self> {
        let (opened, eras) = (Instant::now(), OnceLock::new());
        Arc::new(Self { gateway, caller, lane, opened, eras, _place: place })
    }

    /// The events from number `first` on, for a reader that `began` in these eras, or else begins now.
    pub fn events(
        self: Arc<Self>,
        first: u64,
        began: Option<Eras>,
    ) -> impl Stream<Item = Result<Bytes, Infallible>> {
        let mut recovery = JoinSet::new();
        recovery.spawn(self.clone().recovery(began));
        let pages = stream::unfold(Some((self, recovery, first)), |state| async move {
            let (reader, mut recovery, next) = state?;
            let page = tokio::select! {
                biased;
                Some(Ok(problem)) = recovery.join_next() => Err(problem),
                page = reader.page(next) => page,
            };
            Some(match page {
                Ok(page) => {
                    let next = page.last()?.end;
                    (page.into_iter().map(|it| it.text).collect(), Some((reader, recovery, next)))
                }
                Err(problem) => {
                    let data = serde_json::to_string(&problem).ok()?;
                    (vec![Bytes::from(format!("event: problem\ndata: {data}\n\n"))], None)
                }
            })
        });
        let kept_alive = stream::unfold(Box::pin(pages), |mut pages| async move {
            let comment = |_| Some(vec![Bytes::from_static(b":\n\n")]);
            Some((timeout(KEEP_ALIVE, pages.next()).await.unwrap_or_else(comment)?, pages))
        });
        // An event without data reaches no handler, but sets the id with which a reader reconnects.
        let cursor = stream::iter([Bytes::from(format!("id: {first}\n\n"))]);
        cursor.chain(kept_alive.flat_map(stream::iter)).map(Ok)
    }

    /// Waits for the event that covers number `next`. Some of those after it may follow.
    async fn page(self: &Arc<Self>, next: u64) -> Result<Vec<ReceiptEvent>, Problem> {
        let id = MessageId { lane: self.lane, sequence: Sequence(next) };
        if self.recent(id).is_none() {
            self.gateway.number_applied(id).await;
        }
        if let Some(event) = self.recent(id) {
            return Ok(vec![event]);
        }
        let (mut lookup, reader) = (JoinSet::new(), self.clone());
        lookup.spawn(async move {
            // Another reader may have found it while this one queued.
            let look = || async {
                match reader.recent(id) {
                    Some(event) => Ok(vec![event]),
                    None => reader.gateway.look_up_events(id).await,
                }
            };
            reader.gateway.once_applied(reader.caller, id, Bulkhead::Streams, None, look).await
        });
        let found = lookup.join_next().await.and_then(Result::ok);
        Ok(found.ok_or_else(|| ProblemKind::Unavailable.because("the lookup has failed"))??)
    }

    fn recent(&self, id: MessageId) -> Option<ReceiptEvent> {
        self.gateway.observer.feed.event(id, *self.eras.get()?, self.opened)
    }

    /// Waits until the destination has begun a later era than those in which the reader `began`, or has
    /// adopted a later one of the source.
    async fn recovery(self: Arc<Self>, mut began: Option<Eras>) -> Problem {
        let (observer, Lane { source, destination }) = (&self.gateway.observer, self.lane);
        let last = observer.last_tip(destination).map(|it| Eras::of(&it, source));
        let read_eras = async || {
            if self.eras.get().is_none()
                && let Ok(newest) = Box::pin(observer.newest(destination)).await
            {
                self.eras.set(Eras::of(&newest, source)).ok();
            }
        };
        if began.is_none() {
            // One stale replica must not make an old recovery look new.
            read_eras().await;
            began = self.eras.get().copied().or(last);
        }
        loop {
            let tip = Box::pin(observer.tip(destination)).await.map(|it| Eras::of(&it, source));
            if tip.is_ok_and(|it| it > *began.get_or_insert(it)) {
                return ProblemKind::Recovered.because(
                    "a governance recovery may have reused this lane's numbers: ask again from the first that you are unsure of",
                );
            }
            read_eras().await;
            sleep(ERA_POLL).await;
        }
    }
}

impl Gateway {
    /// The events from the one that covers a number on. The feed keeps those that are whole.
    async fn look_up_events(&self, id: MessageId) -> Result<Vec<ReceiptEvent>, Error> {
        let sighting = self.observer.feed.before_lookup(id.lane.destination);
        let mut receipts = match self.observer.client.lane_receipts(id).await? {
            MessageStatus::Pending => return Err(Error::NotApplied(id.into())),
            MessageStatus::Pruned => return Err(LedgerError::Pruned.into()),
            MessageStatus::Applied(receipts) => *receipts,
        };
        let era = SourceEra::of(receipts.first().ok_or_else(stray_receipt)?);
        let era = era.ok_or_else(stray_receipt)?;
        receipts.truncate(receipts.iter().take_while(|it| SourceEra::of(it) == Some(era)).count());
        let tip = self.observer.tip(id.lane.destination).await?;
        let events = match era.lasts_until(&tip) {
            true => receipts.into_iter().map(|it| self.observer.feed.keep(it, sighting)).collect(),
            false => {
                let shown: Option<Vec<_>> = receipts.iter().map(MessageReceipt::of).collect();
                let mut shown = shown.ok_or_else(stray_receipt)?;
                let end = self.first_reopened(id, shown.last().map_or(0, |it| it.end), era).await?;
                shown.retain(|it| it.start < end);
                shown.iter_mut().for_each(|it| it.truncate(end));
                shown.iter().map(ReceiptEvent::of).collect::<Option<Vec<_>>>()
            }
        };
        events.ok_or_else(stray_receipt)
    }

    /// Of the numbers from `id` to `end`, which were applied in the source's `era`, the first that
    /// an adoption has reopened. `end` if there is none.
    async fn first_reopened(
        &self,
        id: MessageId,
        mut end: u64,
        era: SourceEra,
    ) -> Result<u64, Error> {
        // A binary search that tries the last number first, since usually none is reopened.
        let (mut kept, mut probe) = (id.sequence.0, end.saturating_sub(1));
        while kept + 1 < end {
            let probed = MessageId { sequence: Sequence(probe), ..id };
            let is_kept = match self.observer.client.lane_receipts(probed).await? {
                MessageStatus::Applied(found) => found.first().and_then(SourceEra::of) == Some(era),
                MessageStatus::Pending | MessageStatus::Pruned => false,
            };
            *(if is_kept { &mut kept } else { &mut end }) = probe;
            probe = kept.midpoint(end);
        }
        Ok(end)
    }
}

/// The era of their source in which a receipt's messages were applied. A block may apply numbers and then
/// reopen them by an adoption, and a certificate of rules 1 names no era, so it takes both to tell.
#[derive(Clone, Copy, PartialEq, Eq)]
struct SourceEra {
    source: LedgerId,
    certified: Era,
    /// The era that the destination had adopted at the end of the receipt's block.
    adopted: Era,
}

impl SourceEra {
    fn of(Receipt { event, signed_header, .. }: &Receipt) -> Option<Self> {
        let LedgerEvent::Applied(applied) = event else { return None };
        let adopted = Eras::of(&signed_header.header, applied.source).adopted;
        Some(Self { source: applied.source, certified: applied.certified.era(), adopted })
    }

    /// Whether the destination has surely adopted no later era, up to its header `tip`.
    fn lasts_until(self, tip: &Header) -> bool {
        self.adopted.max(Eras::of(tip, self.source).adopted) <= self.certified
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ledger_state::Applied;
    use tidewater_protocol::{
        Height, TreeHead,
        testing::{self, Testnet},
    };

    use super::*;

    const SOURCE: LedgerId = LedgerId(1);

    fn header(adopted: u64) -> Header {
        let mut header = Testnet::new(4, 2).source(LedgerId(0)).cut();
        header.adopted[SOURCE.index()] = Era(adopted);
        header
    }

    fn era_of_receipt(certified: u64, adopted: u64) -> SourceEra {
        let (failures, replies, burned, salt, path) = Default::default();
        let event = LedgerEvent::Applied(Applied {
            source: SOURCE,
            sequences: Sequence(0)..Sequence(10),
            certified: Height(certified << 40),
            head: TreeHead::empty(),
            failures,
            replies,
            burned,
        });
        let signed_header = testing::finalize(&header(adopted));
        SourceEra::of(&Receipt { signed_header, index: 0, salt, event, path }).unwrap()
    }

    #[test]
    fn a_receipt_from_before_an_adoption_in_its_own_block_may_have_reopened_numbers() {
        let (before, beside, after) =
            (era_of_receipt(0, 0), era_of_receipt(0, 1), era_of_receipt(1, 1));
        let lasts = |tip| [before, beside, after].map(|it| it.lasts_until(&header(tip)));
        assert_eq!([lasts(0), lasts(1)], [[true, false, true], [false, false, true]]);
        assert!(beside != after, "a number that was applied again would count as kept");
    }
}
