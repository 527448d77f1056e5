//! `tidewater.pay`, the sequencer, and outcomes.

use std::collections::BTreeSet;

use tidewater_connector::api::{
    CommitRequest, Effect, EffectKind, Numbered, Outgoing, Refused, Returned, Settled, Take,
};
use tidewater_postgres::Login;

use crate::fixture::{Ledger, assert_fails, pay, pay_many, references, request, run, transfer};

#[tokio::test]
async fn the_debit_and_the_send_commit_together_and_a_repeat_is_harmless() {
    let mut ledger = Ledger::start().await;
    run(&ledger.app, &format!("begin; {}; rollback", pay("undone", "alice", "1"))).await;
    assert_fails(&ledger.app, &pay("too much", "alice", "1000.01"), "cannot pay 1000.01").await;
    assert_eq!(ledger.agent.poll().await.unwrap(), [""; 0]);

    let id = run(&ledger.app, &pay("rent", "alice", "12.5")).await;
    assert_eq!(run(&ledger.app, &pay("rent", "alice", "12.50")).await, id);
    assert_fails(&ledger.app, &pay("rent", "alice", "13"), "for a different send").await;
    assert_eq!(ledger.balance("alice").await, "987.50");
    assert_eq!(ledger.agent.poll().await.unwrap(), ["paris"]);
    let taken = ledger.agent.take(10).await;
    let expected = Outgoing {
        id: id.parse().unwrap(),
        destination: "paris".into(),
        sender: b"alice".to_vec().into(),
        recipient: b"carol".to_vec().into(),
        asset: "EUR".into(),
        amount: "1250".into(),
        data: b"rent".to_vec().into(),
        expires_ms: 0,
        key: b"rent".to_vec().into(),
        extra: taken[0].extra.clone(),
    };
    assert_eq!(taken, std::slice::from_ref(&expected));
    assert_eq!(ledger.agent.open().await.unwrap().sends, [expected]);

    // A key stays used after its send has left, and belongs to one sender.
    assert_eq!(run(&ledger.app, &pay("rent", "alice", "12.5")).await, id);
    assert_eq!(ledger.agent.take(10).await, []);
    run(&ledger.app, &pay("rent", "bob", "0.01")).await;
    let notice =
        r"select ledger.pay('n', 'bob', 'paris', '\x00ff', null, null, 'é', '2030-01-01Z')";
    run(&ledger.app, notice).await;
    let [cent, notice] = ledger.agent.take(10).await.try_into().unwrap();
    assert_eq!((&*cent.amount, &*notice.amount, &*notice.asset), ("1", "", ""));
    assert_eq!((&notice.recipient[..], &notice.data[..]), (&[0, 255][..], "é".as_bytes()));
    assert_eq!(notice.expires_ms, 1_893_456_000_000);
}

#[tokio::test]
async fn an_invalid_send_gets_an_error_that_says_what_is_wrong() {
    let ledger = Ledger::start().await;
    for (arguments, error) in [
        (
            "'alice', 'paris', 'c', 'EUR', 0.001",
            "EUR has 2 decimal places, so 0.001 cannot be sent",
        ),
        ("'alice', 'paris', 'c', 'JPY', 1.5", "JPY has 0 decimal places"),
        ("'alice', 'paris', 'c', 'XXX', 1", "no asset named 'XXX': the assets are EUR, JPY"),
        ("'alice', 'rome', 'c', 'EUR', 1", "named 'rome': the ledgers are paris, tokyo"),
        ("'alice', 'london', 'c', 'EUR', 1", "no other ledger named 'london'"),
        ("'alice', 'paris', repeat('é', 33), 'EUR', 1", "recipient's address must have 1 to 64"),
        ("repeat('a', 65), 'paris', 'c', 'EUR', 1", "sender's address must have 1 to 64"),
        ("'alice', 'paris', 'c', 'EUR', 1, repeat('x', 1001)", "paris accepts at most 1000 bytes"),
        ("'alice', 'paris', 'c', 'EUR', 1, '', 'infinity'", "expiry must be a finite time"),
        ("'alice', 'paris', 'c', 'EUR', null", "both an asset and an amount"),
        ("'alice', 'paris', 'c', null, 1", "both an asset and an amount"),
        ("'alice', 'paris', null, 'EUR', 1", "must not be null"),
        ("'alice', 'paris', 'c', 'EUR', 0", "must be positive"),
        ("'alice', 'paris', 'c', 'EUR', -1", "must be positive"),
        ("'alice', 'paris', 'c', 'EUR', 'NaN'", "must be positive"),
        ("'alice', 'paris', 'c', 'EUR', 'infinity'", "must be positive"),
        ("'alice', 'paris', 'c', 'EUR', 1e27", "less than 2^96"),
        ("'clearing:tokyo', 'paris', 'c', 'EUR', 1", "no open account"),
    ] {
        assert_fails(&ledger.app, &format!("select ledger.pay('k', {arguments})"), error).await;
    }
    assert_eq!(run(&ledger.app, "select count(*) from tidewater.sends").await, "0");
}

#[tokio::test]
async fn a_send_that_commits_late_is_taken_later_and_delays_no_other() {
    let mut ledger = Ledger::start().await;
    let late = ledger.connect(Login::App).await;
    run(&late, &format!("begin; savepoint s; {}; release s", pay("late", "bob", "1"))).await;
    run(&ledger.app, &pay_many(["a", "b", "c"].map(|key| request(key, "alice", "1")))).await;
    run(&ledger.app, &pay("d", "alice", "1")).await;
    assert_eq!(references(&ledger.agent.take(2).await), ["a", "b"]);
    let one_byte = Take { destination: "paris".into(), max_sends: 9, max_bytes: 1 };
    let result = ledger.agent.step(CommitRequest { takes: vec![one_byte], ..Default::default() });
    assert_eq!(references(&result.await.sends), ["c"]);
    assert_eq!(references(&ledger.agent.take(9).await), ["d"]);
    assert_eq!(ledger.agent.poll().await.unwrap(), [""; 0]);
    run(&late, "commit").await;
    assert_eq!(ledger.agent.poll().await.unwrap(), ["paris"]);
    assert_eq!(references(&ledger.agent.take(9).await), ["late"]);
}

#[tokio::test]
async fn concurrent_writers_that_race_on_keys_and_roll_back_have_each_send_taken_once() {
    let mut ledger = Ledger::start().await;
    run(&ledger.owner, "select ledger.deposit('{0,1,2,3}', 'EUR', 100)").await;
    let mut writers = Vec::new();
    for writer in 0..8 {
        let client = ledger.connect(Login::App).await;
        writers.push(tokio::spawn(async move {
            let account = (writer / 2).to_string();
            for number in 0..150 {
                let payment = pay(format!("{account}-{number}"), &account, "0.5");
                let end = if number % 3 == 0 { "rollback" } else { "commit" };
                run(&client, &format!("begin; {payment}")).await;
                run(&client, &format!("select pg_sleep(random() / 200); {end}")).await;
            }
        }));
    }
    let mut taken = Vec::new();
    while !writers.iter().all(|it| it.is_finished())
        || !ledger.agent.poll().await.unwrap().is_empty()
    {
        taken.extend(references(&ledger.agent.take(3).await));
    }
    futures::future::try_join_all(writers).await.unwrap();
    assert_eq!((taken.len(), BTreeSet::from_iter(&taken).len()), (400, 400));
    assert_eq!(ledger.balance("3").await, "50.00");
}

#[tokio::test]
async fn an_application_reads_every_outcome_and_gets_its_value_back() {
    let mut ledger = Ledger::start().await;
    for key in ["delivered", "refused", "returned", "unsettled"] {
        run(&ledger.app, &pay(key, "alice", "10")).await;
    }
    let sends = ledger.agent.take(9).await;
    run(&ledger.app, &pay("waiting", "alice", "10")).await;
    let paris = || "paris".to_owned();
    let number = |(index, sequence): (usize, u64)| Numbered {
        send: sends[index].id,
        destination: paris(),
        sequence,
    };
    let first = CommitRequest {
        numbered: [(0, 0), (1, 2), (3, 3)].map(number).into(),
        returned: vec![Returned { send: sends[2].id, reason: "over_cap".into(), detail: paris() }],
        settled: vec![Settled { destination: paris(), start: 0, before: 1 }],
        ..Default::default()
    };
    assert_eq!(ledger.agent.step(first).await.refusals, []);
    let refuse = |sequence| Refused {
        destination: paris(),
        sequence,
        reason: "expired".into(),
        detail: paris(),
    };
    let kind = EffectKind::Refund.into();
    let second = CommitRequest {
        effects: vec![Effect { kind, refund_of: 2, ..transfer(0, "alice", 1000) }],
        refused: [0, 1, 2, 2].map(refuse).into(),
        settled: vec![Settled { destination: paris(), start: 1, before: 3 }],
        ..Default::default()
    };
    ledger.agent.step(second).await;
    assert_eq!(
        run(&ledger.app, "select key, sequence, status, reason from tidewater.sends order by id")
            .await,
        "delivered|0|delivered|\nrefused|2|refused|expired\nreturned||returned|over_cap\n\
         unsettled|3|sent|\nwaiting||waiting|"
    );
    let credits =
        "select kind, key from tidewater.received r join tidewater.sends s on s.id = r.send
                   order by step";
    assert_eq!(run(&ledger.app, credits).await, "return|returned\nrefund|refused");
    assert_eq!(ledger.balance("alice").await, "970.00");
}

#[tokio::test]
async fn an_arguments_collation_changes_nothing() {
    let ledger = Ledger::start().await;
    let invoices = "(select 'INV-1'::text collate ucs_basic as number offset 0) invoices";
    let pay =
        format!("select ledger.pay('a', 'alice', 'paris', 'c', 'EUR', 1, number) from {invoices}");
    let send = format!(
        "select id from {invoices}, tidewater.pay(number, 'alice', 'paris', 'c', null, null) id"
    );
    for (client, sql) in [(&ledger.app, pay), (&ledger.owner, send)] {
        assert_eq!(run(client, &sql).await, run(client, &sql).await);
    }
    assert_eq!(ledger.balance("alice").await, "999.00");
}
