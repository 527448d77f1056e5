//! Finds the transfers of a closed lane whose claims were paid.
//!
//! A pay-out names a claim, and no event says which transfer that is. Pages make claims in the order of the
//! lane, so the numbers are counted back from the lane's last. That also works if the oldest messages are
//! pruned. But a claim that is paid in part leaves a remainder under a new number, and its event does not
//! say so. So every count of remainders that the pay-outs allow is tried, and all must give one answer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewater_protocol::{AccountAddress, Era, Sequence};

use super::records::LaneEnd;

/// An event of a closed lane's claims.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClaimEvent {
    /// A page has made claims of the transfers among these messages that were not refused.
    Listed(Range<Sequence>),
    /// A claim was paid.
    Paid {
        /// Its number.
        claim: u64,
        /// The account that was credited.
        to: AccountAddress,
        /// The credit.
        amount: u128,
    },
}

impl ClaimEvent {
    /// The messages that it has covered, if it is a page.
    pub fn listed(&self) -> Option<&Range<Sequence>> {
        match self {
            Self::Listed(sequences) => Some(sequences),
            Self::Paid { .. } => None,
        }
    }

    fn paid(&self) -> Option<(u64, AccountAddress, u128)> {
        match *self {
            Self::Listed(_) => None,
            Self::Paid { claim, to, amount } => Some((claim, to, amount)),
        }
    }
}

/// The kept transfers of `end` that were paid back, or `None` if that is not certain. `events` are in the
/// order of the blocks, and `next_claim` is the number after the lane's last claim.
pub fn paid_back(
    end: &LaneEnd,
    events: &[ClaimEvent],
    next_claim: u64,
) -> Option<BTreeSet<Sequence>> {
    let is_page = |it: &ClaimEvent| it.listed().is_some();
    let (Some(first_page), Some(last_page)) =
        (events.iter().position(is_page), events.iter().rposition(is_page))
    else {
        return Some(BTreeSet::new());
    };
    let (listed, refused) =
        (Vec::from_iter(events.iter().filter_map(ClaimEvent::listed)), end.refusals());
    let is_claimed =
        |it: &Sequence| !refused.contains(it) && listed.iter().any(|of| of.contains(it));
    let claimed = Vec::from_iter(end.transfers().filter(|it| is_claimed(&it.0)));
    let (pay_outs, count) =
        (|| events[first_page..].iter().filter_map(ClaimEvent::paid), claimed.len() as u64);
    let highest_start = next_claim.checked_sub(count)?;

    // A page's own claim is paid in part only to an account that an earlier release's restore has lost.
    let payers = BTreeSet::from_iter(claimed.iter().map(|it| it.1.from));
    if end.eras.0 > Era(0) && pay_outs().any(|(_, to, _)| !payers.contains(&to)) {
        return None;
    }
    // A remainder between two pages would shift only some of the numbers.
    let mut between = events[first_page..last_page].iter().filter_map(ClaimEvent::paid);
    if between.any(|(claim, ..)| claim < highest_start) {
        return None;
    }

    let paid = BTreeMap::from_iter(pay_outs().map(|(claim, _, amount)| (claim, amount)));
    // The paid transfers if the pages' first claim is `start`, unless the pay-outs rule that out.
    let reading = |start: u64| {
        let transfer = |(claim, amount): (&u64, &u128)| {
            let (sequence, payment) = claimed[(claim - start) as usize];
            (payment.amount.unsigned_abs() == *amount).then_some(sequence)
        };
        let transfers =
            paid.range(start..start + count).map(transfer).collect::<Option<BTreeSet<_>>>()?;
        // Each remainder comes from the pay-out of a claim that no page has made.
        let (remainders, others) = (highest_start - start, paid.len() - transfers.len());
        (remainders <= others as u64).then_some(transfers)
    };
    // The first remainder comes from a claim that is older than the pages'.
    let oldest_paid = paid.keys().next().copied().unwrap_or(highest_start);
    let lower_starts = (oldest_paid.saturating_add(1)..highest_start).rev().take(paid.len());
    let mut readings = [highest_start].into_iter().chain(lower_starts).filter_map(reading);
    let first = readings.next()?;
    readings.all(|it| it == first).then_some(first)
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{AssetId, Bytes};

    use super::super::records::Payment;
    use super::*;

    fn lane_of(amounts: &[i128]) -> LaneEnd {
        let payment = |&amount| Payment {
            from: AccountAddress::default(),
            to: AccountAddress::default(),
            asset: AssetId(0),
            amount,
            reference: Bytes::new(),
            expires_ms: None,
            refund_of: None,
        };
        let payments = (0..).map(Sequence).zip(amounts.iter().map(payment)).collect();
        LaneEnd { payments, ..LaneEnd::default() }
    }

    fn page(sequences: Range<u64>) -> ClaimEvent {
        ClaimEvent::Listed(Sequence(sequences.start)..Sequence(sequences.end))
    }

    fn pay(claim: u64, amount: u128) -> ClaimEvent {
        ClaimEvent::Paid { claim, to: AccountAddress::default(), amount }
    }

    fn found(end: &LaneEnd, events: &[ClaimEvent], next_claim: u64) -> Option<Vec<u64>> {
        Some(paid_back(end, events, next_claim)?.iter().map(|it| it.0).collect())
    }

    /// Claim 0 is older than the page, whose claims are 1 to 3. Its remainder is claim 4.
    #[test]
    fn a_claim_that_is_paid_in_part_never_makes_another_transfer_count_as_paid() {
        let events = [page(0..3), pay(0, 1), pay(2, 7)];
        assert_eq!(found(&lane_of(&[7, 7, 7]), &events, 5), None);
        assert_eq!(found(&lane_of(&[6, 7, 8]), &events, 5), Some(vec![1]));
        let between_pages = [page(0..2), pay(0, 1), page(2..3), pay(2, 7)];
        assert_eq!(found(&lane_of(&[7, 7, 7]), &between_pages, 5), None);
    }

    #[test]
    fn an_older_claim_that_is_paid_whole_leaves_the_answer_certain() {
        let events = [page(0..3), pay(0, 1), pay(2, 7)];
        assert_eq!(found(&lane_of(&[7, 7, 7]), &events, 4), Some(vec![1]));
        let before_the_page = [pay(0, 1), page(0..3), pay(3, 7)];
        assert_eq!(found(&lane_of(&[7, 7, 7]), &before_the_page, 5), Some(vec![1]));
    }

    /// Claim 1, of 9, repays a debt of 7, which is the amount of the transfer before it.
    #[test]
    fn the_repayment_of_a_lost_accounts_debt_is_not_taken_for_another_transfers_pay_out() {
        let end = LaneEnd { eras: (Era(1), Era(0)), ..lane_of(&[7, 9]) };
        let to = AccountAddress::new(b"lost").expect("a short address");
        assert_eq!(
            found(&end, &[page(0..2), ClaimEvent::Paid { claim: 1, to, amount: 7 }], 3),
            None
        );
    }
}
