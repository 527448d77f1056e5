//! Merges a reconciliation with the draft that an earlier governor signed, when the other ledger has
//! pruned records between the two signatures.

use std::collections::BTreeSet;

use tidewater_protocol::{Reconciliation, ReconciliationPage};

/// The `fresh` order with what the plan's draft says of blocks that have been pruned since, and the
/// count of the sends that this adds. `None` if nothing was pruned, or the draft contradicts the rest.
pub fn with_older_sends(
    fresh: &Reconciliation,
    fresh_pages: &[ReconciliationPage],
    (draft, draft_pages): (Reconciliation, Vec<ReconciliationPage>),
) -> Option<(Reconciliation, Vec<ReconciliationPage>, usize)> {
    let [kept, listed] = [fresh_pages, &draft_pages]
        .map(|pages| Vec::from_iter(pages.iter().flat_map(|it| it.sends.iter().cloned())));
    // A statement's payments come first. The earlier governor may have had another statement, or none.
    let (stated, proved) = kept.split_at(kept.iter().take_while(|it| it.is_stated()).count());
    let older = listed.strip_suffix(proved).filter(|_| !fresh.has_all_sends)?;
    let by_number = BTreeSet::from_iter(stated.iter().map(|it| (it.era, it.sequence)));
    let older =
        Vec::from_iter(older.iter().filter(|it| !by_number.contains(&(it.era, it.sequence))));
    let listed = Vec::from_iter(stated.iter().chain(older.iter().copied()).chain(proved).cloned());
    // The outcomes are in the other ledger's state, so they are never taken from the plan.
    let refusals = Vec::from_iter(fresh_pages.iter().flat_map(|it| it.refusals.iter().copied()));
    let pages = ReconciliationPage::split(&refusals, &listed);
    let order = Reconciliation {
        has_all_sends: draft.has_all_sends,
        pages: pages.iter().map(ReconciliationPage::digest).collect(),
        ..fresh.clone()
    };
    Some((order, pages, older.len()))
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{AssetId, Digest, Era, Lane, LedgerId, LostSend, Sequence};

    use super::*;

    /// An order that lists the payments with these numbers. Those below 10 are from a statement.
    fn order(numbers: &[u8]) -> (Reconciliation, Vec<ReconciliationPage>) {
        let sends = Vec::from_iter(numbers.iter().map(|&it| LostSend {
            era: Era(0),
            sequence: Sequence(it.into()),
            body: if it < 10 { Digest::default() } else { Digest::of(&[it]) },
            from: Default::default(),
            to: Default::default(),
            value: Some((AssetId(0), 1)),
            refusal: None,
        }));
        let pages = ReconciliationPage::split(&[], &sends);
        let lane = Lane { source: LedgerId(1), destination: LedgerId(0) };
        let digests = pages.iter().map(ReconciliationPage::digest).collect();
        (Reconciliation { pages: digests, ..Reconciliation::deferral(lane, Era(1)) }, pages)
    }

    #[test]
    fn a_statement_drops_no_payment_that_was_pruned_between_two_signatures() {
        let ((fresh, pages), (whole, all)) = (order(&[1, 12]), order(&[1, 11, 12]));
        for draft in [order(&[1, 11, 12]), order(&[11, 12])] {
            let merged = with_older_sends(&fresh, &pages, draft);
            assert_eq!(merged, Some((whole.clone(), all.clone(), 1)));
        }
        let unchanged = with_older_sends(&fresh, &pages, order(&[1, 12]));
        assert_eq!(unchanged, Some((fresh, pages, 0)));
    }
}
