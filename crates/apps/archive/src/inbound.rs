//! Accounts for every number by which a block moves an inbound lane's cursor. No I/O.
//!
//! Two signed headers give each lane's cursor before and after. A number between them is either under
//! an event whose messages are at hand, or was passed without effect, or is a gap.

use std::ops::Range;

use tidewater_ledger_state::{Applied, LedgerEvent};
use tidewater_protocol::{Era, Header, LedgerId, Sequence};

/// One thing that the archive records about a lane, apart from what its ledger sends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// The block's event with this `index` applied messages under this `era` of their source.
    Applied { index: usize, era: Era },
    /// The numbers of `source` belong to `era` from `first` on, whatever was applied under them before.
    Adopted { source: LedgerId, era: Era, first: Sequence },
    /// These messages were applied, and cannot be read.
    Gap { source: LedgerId, era: Era, sequences: Range<Sequence> },
    /// The transfers among these messages of the closed lane to `peer` became claims.
    Listed { peer: LedgerId, sequences: Range<Sequence> },
}

/// The era of `source` that the ledger of `header` has adopted.
pub fn adopted_era(header: &Header, source: LedgerId) -> Era {
    header.adopted.get(source.index()).copied().unwrap_or_default()
}

/// The other ledgers that `header` lists.
pub fn peers(header: &Header) -> impl Iterator<Item = LedgerId> + use<> {
    let own = header.ledger;
    (0..header.outbound.len() as u16).map(LedgerId).filter(move |it| *it != own)
}

/// The steps from the header `previous` to the block with `header` and `events`. Any blocks between
/// the two are unknown.
pub fn steps(
    previous: Option<&Header>,
    header: &Header,
    events: &[LedgerEvent],
    has_messages: impl Fn(&Applied) -> bool,
) -> Vec<Step> {
    let mut steps = Vec::new();
    // By source: the adopted era, and the first number that is not accounted for.
    let mut cursors = vec![(Era(0), Sequence(0)); header.outbound.len()];
    for source in peers(header) {
        let before = previous.map(|it| (adopted_era(it, source), Sequence(it.cursor(source))));
        let (before, era) = (before.unwrap_or_default(), adopted_era(header, source));
        let adopts = |it: &LedgerEvent| matches!(it, LedgerEvent::Adopted { source: of, .. } if *of == source);
        cursors[source.index()] = before;
        // An adoption in an unknown block may have reopened any number.
        if before.0 != era && !events.iter().any(adopts) {
            steps.push(Step::Adopted { source, era, first: Sequence(0) });
            cursors[source.index()] = (era, Sequence(0));
        }
    }
    for (index, event) in events.iter().enumerate() {
        let (source, sequences, is_applied) = match event {
            LedgerEvent::Applied(it) if !it.sequences.is_empty() && has_messages(it) => {
                (it.source, &it.sequences, true)
            }
            LedgerEvent::Passed { source, sequences } => (*source, sequences, false),
            &LedgerEvent::Adopted { source, era, from } => {
                let first = Sequence(from.size);
                let Some(cursor) = cursors.get_mut(source.index()) else { continue };
                steps.extend(gap(source, *cursor, first));
                steps.push(Step::Adopted { source, era, first });
                *cursor = (era, first);
                continue;
            }
            LedgerEvent::Listed { peer, sequences } if !sequences.is_empty() => {
                steps.push(Step::Listed { peer: *peer, sequences: sequences.clone() });
                continue;
            }
            _ => continue,
        };
        let Some(cursor) = cursors.get_mut(source.index()) else { continue };
        steps.extend(gap(source, *cursor, sequences.start));
        steps.extend(is_applied.then_some(Step::Applied { index, era: cursor.0 }));
        cursor.1 = sequences.end;
    }
    let rest = |it: LedgerId| gap(it, cursors[it.index()], Sequence(header.cursor(it)));
    steps.extend(peers(header).filter_map(rest));
    steps
}

/// Whether an inbound lane goes back after `previous` without an adoption, as it does only on another
/// branch of a fork.
pub fn goes_back(previous: &Header, header: &Header, events: &[LedgerEvent]) -> bool {
    let is_earlier = |source: LedgerId, number: u64| {
        number < previous.cursor(source)
            && adopted_era(previous, source) == adopted_era(header, source)
    };
    let repeats = |event: &LedgerEvent| match event {
        LedgerEvent::Applied(it) => is_earlier(it.source, it.sequences.start.0),
        _ => false,
    };
    peers(header).any(|it| is_earlier(it, header.cursor(it))) || events.iter().any(repeats)
}

fn gap(source: LedgerId, (era, next): (Era, Sequence), end: Sequence) -> Option<Step> {
    (next < end).then_some(Step::Gap { source, era, sequences: next..end })
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::Testnet;
    use tidewater_protocol::{Height, TreeHead};

    use super::*;

    const PEER: LedgerId = LedgerId(1);

    fn head(size: u64) -> TreeHead {
        TreeHead { size, ..TreeHead::empty() }
    }

    fn header(era: u64, cursor: u64) -> Header {
        let mut header = Testnet::new(4, 2).source(LedgerId(0)).cut();
        (header.adopted[1], header.applied[1]) = (Era(era), head(cursor));
        header
    }

    fn applied(start: u64, end: u64) -> LedgerEvent {
        let (sequences, certified) = (Sequence(start)..Sequence(end), Height(1));
        let (failures, replies, burned) = Default::default();
        let head = head(end);
        LedgerEvent::Applied(Applied {
            source: PEER,
            sequences,
            certified,
            head,
            failures,
            replies,
            burned,
        })
    }

    fn run(index: usize, era: u64) -> Step {
        Step::Applied { index, era: Era(era) }
    }

    fn lacks(era: u64, start: u64, end: u64) -> Step {
        Step::Gap { source: PEER, era: Era(era), sequences: Sequence(start)..Sequence(end) }
    }

    fn adopts(first: u64) -> Step {
        Step::Adopted { source: PEER, era: Era(1), first: Sequence(first) }
    }

    #[test]
    fn every_number_whose_message_is_not_at_hand_is_in_a_gap() {
        let events = [applied(5, 7), applied(7, 9)];
        let from = |cursor, has: fn(&Applied) -> bool| {
            steps(Some(&header(0, cursor)), &header(0, 9), &events, has)
        };
        assert_eq!(from(5, |_| true), [run(0, 0), run(1, 0)]);
        assert_eq!(from(2, |_| true), [lacks(0, 2, 5), run(0, 0), run(1, 0)]);
        assert_eq!(from(5, |it| it.head.size == 7), [run(0, 0), lacks(0, 7, 9)]);
        assert_eq!(from(5, |it| it.head.size == 9), [lacks(0, 5, 7), run(1, 0)]);
        assert_eq!(steps(None, &header(0, 9), &[], |_| true), [lacks(0, 0, 9)]);
    }

    #[test]
    fn an_adoption_reopens_numbers_and_those_that_it_passes_are_no_gap() {
        let events = [
            applied(5, 7),
            LedgerEvent::Adopted { source: PEER, era: Era(1), from: head(3) },
            LedgerEvent::Passed { source: PEER, sequences: Sequence(3)..Sequence(4) },
            applied(4, 6),
        ];
        let found = steps(Some(&header(0, 5)), &header(1, 6), &events, |_| true);
        assert_eq!(found, [run(0, 0), adopts(3), run(3, 1)]);
    }

    #[test]
    fn only_an_adoption_may_lower_a_cursor_or_apply_a_number_again() {
        let previous = header(0, 5);
        assert!(goes_back(&previous, &header(0, 4), &[]));
        assert!(goes_back(&previous, &header(0, 9), &[applied(4, 9)]));
        assert!(!goes_back(&previous, &header(0, 9), &[applied(5, 9)]));
        assert!(!goes_back(&previous, &header(1, 4), &[applied(2, 4)]));
    }

    #[test]
    fn an_adoption_in_a_pruned_block_puts_every_earlier_number_in_doubt() {
        let found = steps(Some(&header(0, 5)), &header(1, 6), &[applied(4, 6)], |_| true);
        assert_eq!(found, [adopts(0), lacks(1, 0, 4), run(0, 1)]);
    }
}
