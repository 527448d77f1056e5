//! What is excused when more validators lie than the committee tolerates, and what never is.

use tidewater_harness::audit::{Kind, LedgerContents, Promise::*};
use tidewater_net::NodeName;
use tidewater_protocol::{Checkpoint, Digest, Evidence, testing, testing::certify_by};

use crate::in_memory_run::InMemoryRun;

/// Seats 0 to 4 certify ledger 0's first checkpoint, and seats 2 to 6 another: 2, 3 and 4 are guilty.
fn convict(run: &InMemoryRun, contents: &mut LedgerContents) {
    let genesis = run.network.genesis();
    let own = contents.ledgers[0].headers[0].checkpoint();
    let other = Checkpoint { block: Digest::default(), ..own.clone() };
    let [own, other] =
        [(own, 0..5), (other, 2..7)].map(|(it, by)| certify_by(&it, &genesis.committee, by));
    let (evidence, _) = Evidence::find(genesis, own, other, Some(&genesis.committee), &[]).unwrap();
    contents.evidence.insert(evidence.id(), evidence);
}

fn with_byzantine(mut run: InMemoryRun, byzantine: std::ops::Range<u16>) -> InMemoryRun {
    run.run_context.byzantine = byzantine.map(NodeName::Validator).collect();
    run
}

#[test]
fn evidence_is_counted_and_may_name_only_the_guilty() {
    let run = with_byzantine(InMemoryRun::played(), 2..5);
    let mut contents = run.contents().unwrap();
    convict(&run, &mut contents);
    let audit = run.audit(&contents);
    assert_eq!((audit.violations, audit.conflicts, audit.convicted.len()), (vec![], 1, 3));

    let run = with_byzantine(run, 3..7);
    assert_eq!(run.broken(|_, held| convict(&run, held)), [Accountable]);
}

#[test]
fn a_dispute_against_a_committee_that_never_sat_is_caught() {
    let (run, invented) = (InMemoryRun::played(), crate::in_memory_run::committee(100..104));
    let broken = run.broken(|_, held| {
        let header = &held.ledgers[0].headers[0];
        let lie = Checkpoint { committee: invented.digest(), ..header.checkpoint() };
        let (lie, truth) = (testing::certify(&lie, &invented), testing::finalize(header));
        let found = Evidence::find(run.network.genesis(), lie, truth, Some(&invented), &[]);
        held.evidence.insert(Digest::default(), found.unwrap().0);
    });
    assert_eq!(broken, [Accountable]);
}

#[test]
fn evidence_that_proves_nothing_is_caught_and_so_is_a_freeze_without_any() {
    let run = with_byzantine(InMemoryRun::played(), 0..7);
    let broken = run.broken(|_, held| {
        convict(&run, held);
        held.evidence.values_mut().for_each(|evidence| evidence.second = evidence.first.clone());
    });
    assert_eq!(broken, [Accountable]);
    assert_eq!(run.broken(|_, held| held.ledgers[1].inboxes[0].frozen = true), [Accountable]);
}

#[test]
fn a_frozen_source_excuses_its_own_lanes_and_only_if_evidence_was_expected() {
    let mut run = with_byzantine(InMemoryRun::played_for(1), 0..7);
    let undelivered = |run: &InMemoryRun| {
        let mut contents = run.contents().unwrap();
        convict(run, &mut contents);
        contents.ledgers[1..].iter_mut().for_each(|ledger| ledger.inboxes[0].frozen = true);
        let audit = run.audit(&contents);
        Vec::from_iter(audit.violations.iter().map(|it| (it.promise, it.count)))
    };
    assert_eq!(undelivered(&run), [(Delivered, 6)]);
    run.run_context.evidence_expected = true;
    assert_eq!(undelivered(&run), [(Delivered, 4)]);
}

#[test]
fn a_forged_message_is_reported_and_excused_only_if_too_many_validators_lied() {
    let audit = |byzantine| {
        let run = with_byzantine(InMemoryRun::played(), byzantine);
        let mut contents = run.contents().unwrap();
        let ledger = &mut contents.ledgers[1];
        let mut messages = ledger.inboxes[0].messages.iter_mut();
        let gist =
            messages.find(|it| it.kind == Kind::Transfer && it.to < 20 && it.asset.0 == 0).unwrap();
        gist.amount += 500;
        for witness in &mut ledger.witnesses {
            witness.balances.as_mut().unwrap()[gist.to as usize * 4] += 500;
        }
        run.audit(&contents)
    };
    let lost = audit(0..3);
    assert_eq!(
        (lost.violations, lost.forged_messages, lost.forged_value),
        (vec![], 1, vec![500, 0, 0, 0])
    );
    assert_eq!(audit(0..2).violations[0].promise, Intact);
}
