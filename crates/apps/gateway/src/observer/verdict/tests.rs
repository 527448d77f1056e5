use super::*;
use crate::{LaneHealth, LedgerHealth, ValidatorHealth};

/// Two ledgers, one lane and four validators, with nothing wrong.
fn healthy() -> Health {
    let ledger = |ledger: u16| LedgerHealth {
        ledger,
        name: ledger.to_string(),
        live: true,
        margin: 1,
        relayers: Some(1),
        ..Default::default()
    };
    let validator =
        ValidatorHealth { name: "v".into(), lag_ms: Some(0), voting: true, stuck_on: None };
    Health {
        quorum: 3,
        margin: 1,
        committee_margin: 1,
        source_margins: vec![1, 1],
        ledgers: vec![ledger(0), ledger(1)],
        lanes: vec![LaneHealth { destination: 1, backlog: Some(0), ..Default::default() }],
        validators: vec![validator; 4],
        ..Default::default()
    }
}

fn on_one_host(declared: bool) -> crate::OneHostLedger {
    crate::OneHostLedger { ledger: 1, declared }
}

#[test]
fn what_delays_a_message_is_a_failure_and_a_lost_spare_is_a_warning() {
    use Severity::{Failure, Note, Warning};

    let cases: [(fn(&mut Health), _, _); 11] = [
        (|it| it.on_one_host = vec![on_one_host(true)], Note, "all on one machine: 1."),
        (|it| it.on_one_host = vec![on_one_host(false)], Warning, "machine: 1. Its loss"),
        (|_| {}, Note, "4 of 4 validators are voting"),
        (|it| it.validators[0].lag_ms = None, Warning, "Silent: v."),
        (|it| it.ledgers[1].relayers = Some(0), Warning, "no relayer serves"),
        (|it| it.ledgers[1].not_ready = vec![2], Warning, "Not ready: ledger/1/2."),
        (|it| it.source_margins[0] = -1, Failure, "the lanes from 0 are stalled"),
        (|it| it.ledgers[0].live = false, Failure, "unreachable or produce no blocks: 0."),
        (|it| it.lanes[0].oldest_ms = Some(11_000), Failure, "Late lanes: 0/1 (11 s)."),
        (|it| it.lanes[0].backlog = Some(1), Failure, "Late lanes: 0/1 (age unknown)."),
        (|it| it.lanes[0].frozen = Some(true), Failure, "Frozen lanes: 0/1"),
    ];
    for (change, severity, words) in cases {
        let mut health = healthy();
        change(&mut health);
        let verdict = Verdict::of(&health, &Register::new(Default::default()));
        let found = verdict.findings.iter().find(|it| it.text.contains(words));
        assert_eq!(found.map(|it| it.severity), Some(severity), "{verdict:?}");
        assert_eq!(verdict.healthy, severity != Failure, "{verdict:?}");
    }
}

#[test]
fn a_ledger_that_shows_its_blocks_to_one_validator_is_blamed_and_not_the_committee() {
    let health = Health { source_margins: vec![-2, 1], ..healthy() };
    let Verdict { healthy, findings, .. } =
        Verdict::of(&health, &Register::new(Default::default()));
    assert!(findings[0].text.starts_with("4 of 4 validators are voting"), "{findings:?}");
    assert!(findings[1].text.ends_with("cannot be reached: 0.") && !healthy, "{findings:?}");
}

#[test]
fn an_archive_is_behind_only_while_its_ledger_answers() {
    let archive = crate::ArchiveHealth { live: true, lag_ms: 30_000, ..Default::default() };
    let mut health = Health { archives: vec![archive], ..healthy() };
    let register = Register::new(Default::default());
    let problems = |health: &Health| archives::problems(health, Names(&register));
    assert!(matches!(&problems(&health)[..], [only] if only.contains("are behind")));
    health.ledgers[0].live = false;
    assert!(problems(&health).is_empty());
}
