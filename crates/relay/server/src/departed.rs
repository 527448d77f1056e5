//! The [restore check](crate::restore_check) of a ledger that has left the network. No I/O.
//!
//! Nobody waits for such a ledger's handover, so the members of its last committee leave without it, and
//! never answer again. Their successors have not seen its headers. So a member that a verified change has
//! removed counts as one that reports nothing. More than f of the quorum must still be real
//! confirmations, so that at least one honest validator has answered.
//!
//! The ledger's lanes never change again, so this can affect no other ledger. It still needs its own
//! data and the remaining members, any later header still bars it, and no operator's word gains by it.

use std::collections::BTreeMap;

use tidewater_connector::pb::Memory;
use tidewater_host::Host;
use tidewater_net::Contact;
use tidewater_protocol::{Committee, faults, quorum};

use crate::restore_check::{Poll, Report};

/// Whether the ledger is leaving, so that no lane opens again, and each pair of its lanes has ended.
pub(crate) fn has_left(host: &Host) -> bool {
    let (state, header, own) = (host.relay_state(), host.header(), host.header().ledger);
    // The lanes with a ledger that joined after the mark never begin, and so never close.
    let never_began = |peer| {
        (state.committee().is_gone(own) || state.committee().is_gone(peer))
            && (header.cursor(peer), header.lane_head(peer).size) == (0, 0)
    };
    let has_ended = |peer| {
        peer == own || state.is_closed(peer) || never_began(peer) || host.is_gone_unheard(peer)
    };
    state.genesis().ring.is_leaving(own) && state.genesis().ledger_ids().all(has_ended)
}

/// The indices of the `members` that have no seat in a `later` committee.
pub(crate) fn departed(members: &[Contact], later: &Committee) -> Vec<usize> {
    let sits = |member: &Contact| later.members().iter().any(|it| it.identity == member.identity);
    (0..members.len()).filter(|index| !sits(&members[*index])).collect()
}

/// The poll of a committee of `size`, from the `reports` by their members' indices. Empty reports stand in
/// for `departed` members that are silent or retired, but for no more than leaves f + 1 to be real.
pub(crate) fn poll(size: usize, reports: &BTreeMap<usize, Report>, departed: &[usize]) -> Poll {
    let absent = departed.iter().filter(|index| reports.get(index).is_none_or(|it| it.retired));
    let mut completed = reports.clone();
    for index in absent.take(quorum(size).saturating_sub(faults(size) + 1)) {
        let finality = reports.get(index).and_then(|it| it.finality.clone());
        let empty = Report { signed: None, finality, retired: false, memory: Memory::FromDisk };
        completed.insert(*index, empty);
    }
    Poll { reports: completed.into_values().collect(), quorum: quorum(size) }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::{Testnet, finalize};
    use tidewater_protocol::{Digest, Era, Height, LedgerId};

    use super::*;
    use crate::restore_check::{HeaderId, Polls, RestoreCheck, Testimony};

    fn voted(height: u64) -> Report {
        let id = HeaderId { era: Era(0), height: Height(height), digest: Digest::default() };
        Report { signed: Some(id), finality: None, retired: false, memory: Memory::Current }
    }

    /// The polls of a committee of four, of whom members 2 and 3 have departed.
    fn polls(reports: impl IntoIterator<Item = (usize, Report)>) -> Polls {
        overdue(poll(4, &BTreeMap::from_iter(reports), &[2, 3]))
    }

    fn overdue(own: Poll) -> Polls {
        let witnesses = Testimony { is_overdue: true, ..Testimony::default() };
        Polls { own, witnesses, ..Polls::default() }
    }

    fn has_genesis(id: HeaderId) -> bool {
        id.height == Height(0)
    }

    #[test]
    fn departed_members_complete_a_quorum_but_permit_no_word() {
        let retired = Report { signed: None, retired: true, ..voted(0) };
        let polls = polls([(0, voted(0)), (1, voted(0)), (2, retired)]);
        assert!(matches!(polls.check(Era(0), has_genesis), RestoreCheck::Current));
        assert!(!polls.permit_word(Era(0), has_genesis));
    }

    #[test]
    fn a_ledger_that_has_left_still_needs_the_members_that_remain() {
        for polls in [polls([]), polls([(0, voted(0))]), polls([(0, voted(0)), (1, voted(1))])] {
            assert!(matches!(polls.check(Era(0), has_genesis), RestoreCheck::Undecided));
        }
    }

    #[test]
    fn more_than_f_validators_must_really_confirm_even_if_all_have_departed() {
        let retired = Report { signed: None, retired: true, ..voted(0) };
        for size in 1..=40 {
            let all = Vec::from_iter(0..size);
            for (confirming, answering) in all.iter().flat_map(|it| [(*it, *it), (*it, size)]) {
                let report = |index| if index < confirming { voted(0) } else { retired.clone() };
                let reports = (0..answering).map(|index| (index, report(index))).collect();
                let check = overdue(poll(size, &reports, &all)).check(Era(0), has_genesis);
                let starts = matches!(check, RestoreCheck::Current);
                assert_eq!(starts, confirming > faults(size), "{confirming} of {size} confirm");
            }
        }
    }

    #[test]
    fn a_departed_members_later_header_still_bars_the_ledger() {
        let network = Testnet::new(4, 2);
        let header = finalize(&network.source(LedgerId(0)).cut()).verify(&network.genesis).unwrap();
        let retired = Report { signed: None, finality: Some(header), retired: true, ..voted(0) };
        let polls = polls([(0, voted(0)), (1, voted(0)), (2, retired)]);
        assert!(matches!(polls.check(Era(0), has_genesis), RestoreCheck::Lacks(_)));
    }
}
