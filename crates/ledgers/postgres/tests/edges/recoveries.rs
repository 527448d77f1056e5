//! What the views show after a recovery of another ledger, which may reuse numbers and hide or contradict outcomes.

use std::time::Duration;

use tidewater_connector::api::{CommitRequest, Effect, EffectKind, Numbered, Refused, Settled};
use tidewater_postgres::{Login, prune};

use crate::fixture::{Ledger, applying, pay, run, transfer};

#[tokio::test]
async fn two_received_payments_with_one_number_have_different_eras() {
    let mut ledger = Ledger::start().await;
    for era in [0, u64::MAX] {
        let effects = [transfer(7, "bob", 1), transfer(8, "nobody", 1)];
        ledger.agent.step(applying(effects.map(|it| Effect { era, ..it }))).await;
    }
    let ids = "select sequence, era from tidewater.received order by step, index";
    assert_eq!(run(&ledger.app, ids).await, format!("7|0\n8|0\n7|{0}\n8|{0}", u64::MAX));
}

#[tokio::test]
async fn a_hidden_outcome_is_unknown_and_a_later_refusal_corrects_it_or_a_delivery() {
    let mut ledger = Ledger::start().await;
    for key in 1..=5 {
        run(&ledger.app, &pay(key, "alice", "1")).await;
    }
    ledger.agent.take(9).await;
    let paris = || "paris".to_owned();
    let number = |send| Numbered { send, destination: paris(), sequence: send };
    let range = |start, before| vec![Settled { destination: paris(), start, before }];
    let (numbered, settled) = ((1..=3).map(number).collect(), range(1, 3));
    ledger.agent.step(CommitRequest { numbered, settled, ..Default::default() }).await;
    let (numbered, unknown) = ((4..=5).map(number).collect(), range(2, 5));
    ledger.agent.step(CommitRequest { numbered, unknown, ..Default::default() }).await;
    let statuses = "select string_agg(status, ' ' order by id) from tidewater.sends";
    assert_eq!(run(&ledger.app, statuses).await, "delivered delivered unknown unknown sent");

    let refusal = |sequence| Refused {
        destination: paris(),
        sequence,
        reason: "declined".into(),
        ..Default::default()
    };
    let refund =
        Effect { kind: EffectKind::Refund.into(), refund_of: 2, ..transfer(0, "alice", 100) };
    let corrections = Vec::from([2, 4, 5, 6].map(refusal));
    ledger
        .agent
        .step(CommitRequest { corrections: corrections.clone(), ..applying([refund]) })
        .await;
    ledger
        .agent
        .step(CommitRequest { corrections, settled: range(3, 6), ..Default::default() })
        .await;
    assert_eq!(run(&ledger.app, statuses).await, "delivered refused unknown refused refused");
    let news =
        "select send, step, status, reason from tidewater.outcomes where step > 4 order by send";
    assert_eq!(
        run(&ledger.app, news).await,
        "2|5|refused|declined\n4|5|refused|declined\n5|5|refused|declined"
    );
    assert_eq!(run(&ledger.app, "select send from tidewater.received").await, "2");

    prune(&ledger.server.database(Login::Owner).unwrap(), Duration::ZERO).await.unwrap();
    assert_eq!(run(&ledger.app, "select count(*) from tidewater.outcomes").await, "0");
}
