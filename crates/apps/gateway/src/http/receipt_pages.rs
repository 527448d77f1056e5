//! Looks up a page of a lane's receipts for a stream, and cuts it before the first replaced number.
//!
//! An adoption reopens a lane from some number on. Each later number is then applied again under a new
//! receipt, or is passed over and keeps its old one. The two can alternate, so each is asked about.

use std::ops::Range;

use futures::{StreamExt, stream};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Error, MessageStatus};
use tidewater_ledger_state::{Applied, EraEnd, LedgerEvent, Receipt};
use tidewater_protocol::{Era, Header, Height, Lane, MessageId, Sequence};

use super::{Gateway, messages::stray_receipt};
use crate::{
    MessageReceipt,
    observer::feed::{Eras, ReceiptEvent},
};

/// The most reopened numbers in one page, and how many are asked about at once.
const PROBES: u64 = 64;
const CONCURRENT_PROBES: usize = 8;

impl Gateway {
    /// The events from the one that covers a number on, for a stream that a quorum has shown these `eras`.
    /// The feed keeps those that are surely whole.
    pub(super) async fn look_up_events(
        &self,
        id: MessageId,
        eras: Eras,
    ) -> Result<Vec<ReceiptEvent>, Error> {
        let (observer, lane) = (&self.observer, id.lane);
        let sighting = observer.feed.before_lookup(lane.destination);
        let page = match observer.client.lane_receipts(id).await? {
            MessageStatus::Pending => return Err(Error::NotApplied(id.into())),
            MessageStatus::Pruned => return Err(LedgerError::Pruned.into()),
            MessageStatus::Applied(receipts) => Page::of(*receipts).ok_or_else(stray_receipt)?,
        };
        let tip = observer.tip(lane.destination).await?;
        let adopted = page.adopted.max(eras.adopted).max(Eras::of(&tip, lane.source).adopted);
        if adopted <= page.certified {
            let events = page.receipts.into_iter().map(|it| observer.feed.keep(it, sighting));
            return events.collect::<Option<_>>().ok_or_else(stray_receipt);
        }
        let reopened = self.first_reopened(lane, &page, adopted).await?;
        let current = |number| async move {
            let id = MessageId { lane, sequence: Sequence(number) };
            Ok(match observer.client.agreed_status(id).await? {
                MessageStatus::Applied(bound) => MessageStatus::Applied(bound.receipt.into()),
                MessageStatus::Pending => MessageStatus::Pending,
                MessageStatus::Pruned => MessageStatus::Pruned,
            })
        };
        let end = page.kept_until(id.sequence.0, reopened, current).await?;
        if end == id.sequence.0 {
            // The page is a stale replica's.
            return Err(Error::NotApplied(id.into()));
        }
        // Reopened numbers before `id` may have had another receipt since.
        let start = if reopened < id.sequence.0 { id.sequence.0 } else { 0 };
        let shown = page.receipts.iter().take_while(|it| numbers(it).start < end).map(|it| {
            let mut shown = MessageReceipt::of(it)?;
            shown.narrow(start..end);
            ReceiptEvent::of(&shown)
        });
        shown.collect::<Option<_>>().ok_or_else(stray_receipt)
    }

    /// The first number that an adoption after `page` may have reopened, up to that of era `adopted`.
    async fn first_reopened(&self, lane: Lane, page: &Page, adopted: Era) -> Result<u64, Error> {
        let mut since = page.certified;
        if since < page.adopted {
            let parent = Height(page.height.0.saturating_sub(1));
            let parent = self.observer.ledger(lane.destination)?.chain.at_or_after(parent).await;
            since = page.earliest_era(parent.as_deref(), lane);
        }
        if since >= adopted {
            return Ok(u64::MAX);
        }
        let eras = self.observer.client.lane_eras(lane, lane.destination).await?;
        Ok(first_reopened(since..adopted, &eras.ends))
    }
}

/// The first number that was reopened at the end of any of `eras`. It is 0 if some end is not on record.
fn first_reopened(eras: Range<Era>, ends: &[EraEnd]) -> u64 {
    let ends = Vec::from_iter(ends.iter().filter(|it| it.next_era > eras.start));
    match (ends.first(), ends.last()) {
        (Some(first), Some(last)) if first.era <= eras.start && last.next_era >= eras.end => {
            ends.iter().filter_map(|it| it.reopened).min().map_or(u64::MAX, |it| it.0)
        }
        _ => 0,
    }
}

fn applied(receipt: &Receipt) -> Option<&Applied> {
    match &receipt.event {
        LedgerEvent::Applied(applied) => Some(applied),
        _ => None,
    }
}

fn numbers(receipt: &Receipt) -> Range<u64> {
    applied(receipt).map_or(0..0, |it| it.sequences.start.0..it.sequences.end.0)
}

/// Receipts of consecutive numbers, in the order of their events, and all with the same two eras.
struct Page {
    receipts: Vec<Receipt>,
    /// The height of the first.
    height: Height,
    /// The source's era in their certificates. Under rules 1 it is always 0.
    certified: Era,
    /// The source's era that the destination had adopted at the end of their blocks.
    adopted: Era,
}

impl Page {
    /// The longest page with which `receipts` begin.
    fn of(mut receipts: Vec<Receipt>) -> Option<Self> {
        let eras = |receipt: &Receipt| {
            let (applied, header) = (applied(receipt)?, &receipt.signed_header.header);
            Some((applied.certified.era(), Eras::of(header, applied.source).adopted))
        };
        let place = |it: &Receipt| (it.signed_header.header.height, it.index);
        let follows =
            |it: &&[Receipt]| eras(&it[0]) == eras(&it[1]) && place(&it[0]) < place(&it[1]);
        receipts.truncate(1 + receipts.windows(2).take_while(follows).count());
        let first = receipts.first()?;
        let ((certified, adopted), (height, _)) = (eras(first)?, place(first));
        Some(Self { receipts, height, certified, adopted })
    }

    /// The earliest era in which the page can have been applied. Its first block may have applied numbers
    /// and then adopted an era, which only the header of that block's `parent` rules out.
    fn earliest_era(&self, parent: Option<&Header>, lane: Lane) -> Era {
        let parent = parent.filter(|it| it.height < self.height);
        parent.map_or(self.certified, |it| self.certified.max(Eras::of(it, lane.source).adopted))
    }

    /// The end of the numbers from `first` on that still have their receipt in this page. Those from
    /// `reopened` on count only if their `current` receipt is that one.
    async fn kept_until<F: Future<Output = Result<MessageStatus<Receipt>, Error>>>(
        &self,
        first: u64,
        reopened: u64,
        current: impl Fn(u64) -> F,
    ) -> Result<u64, Error> {
        let reopened = reopened.max(first);
        let end = self.receipts.last().map_or(first, |it| numbers(it).end);
        let end = end.min(reopened.saturating_add(PROBES));
        let mut answers = stream::iter(reopened..end).map(current).buffered(CONCURRENT_PROBES);
        for number in reopened..end {
            let own = self.receipts.iter().find(|it| numbers(it).end > number);
            let is_kept = match answers.next().await.transpose()? {
                Some(MessageStatus::Applied(now)) => own.is_some_and(|it| {
                    (it.index, &it.signed_header.header) == (now.index, &now.signed_header.header)
                }),
                // An agent prunes messages before their receipts, and the lookup was of this number.
                Some(MessageStatus::Pruned) => number == first,
                Some(MessageStatus::Pending) | None => false,
            };
            if !is_kept {
                return Ok(number);
            }
        }
        Ok(end)
    }
}

#[cfg(test)]
mod tests {
    use futures::{executor::block_on, future::ready};

    use super::*;
    use crate::test_receipts::{ADOPTION, LANE, header, receipt};

    fn end(era: u64, reopened: Option<u64>) -> EraEnd {
        let (era, next_era, reopened) = (Era(era), Era(era + 1), reopened.map(Sequence));
        EraEnd { era, next_era, reopened, ..EraEnd::default() }
    }

    /// The height from which a stream learns of each number, if the adoption reopened the lane at 3.
    fn streamed(history: &[Receipt]) -> Vec<u64> {
        let find = |number| history.iter().rfind(|it| numbers(it).contains(&number)).cloned();
        let (mut heights, mut next) = (Vec::new(), 0);
        while let Some(first) = find(next) {
            let following = std::iter::successors(Some(first), |it| find(numbers(it).end));
            let page = Page::of(following.collect()).unwrap();
            let since = page.earliest_era(Some(&header(page.height.0 - 1)), LANE);
            let reopened = match since {
                Era(0) => first_reopened(since..Era(1), &[end(0, Some(3))]),
                _ => u64::MAX,
            };
            let current = |it| ready(Ok(MessageStatus::Applied(find(it).unwrap().into())));
            let end = block_on(page.kept_until(next, reopened, current)).unwrap();
            assert!(end > next);
            for number in next..end {
                let shown = page.receipts.iter().find(|it| numbers(it).end > number);
                heights.push(shown.unwrap().signed_header.header.height.0);
            }
            next = end;
        }
        heights
    }

    #[test]
    fn under_rules_1_a_receipt_is_cut_where_its_own_block_reopened_it() {
        let history = [receipt(ADOPTION, 0, 0..6), receipt(11, 0, 3..5), receipt(12, 0, 5..8)];
        assert_eq!(streamed(&history), [10, 10, 10, 11, 11, 12, 12, 12]);
    }

    #[test]
    fn numbers_that_were_passed_over_hide_none_that_were_applied_again() {
        for first in [ADOPTION - 1, ADOPTION] {
            let history = [receipt(first, 0, 0..8), receipt(11, 0, 4..5), receipt(12, 0, 6..7)];
            assert_eq!(streamed(&history), [first, first, first, first, 11, first, 12, first]);
        }
    }

    #[test]
    fn every_number_counts_as_reopened_unless_each_later_adoption_is_on_record() {
        let ends = [end(1, Some(5)), end(2, Some(9)), end(3, None)];
        let first = |eras: Range<u64>| first_reopened(Era(eras.start)..Era(eras.end), &ends);
        assert_eq!([0..4, 1..4, 2..4, 3..4, 3..5].map(first), [0, 5, 9, u64::MAX, 0]);
    }
}
