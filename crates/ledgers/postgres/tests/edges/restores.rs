//! The known issues of a database that is restored to an earlier time.

use tidewater_connector::api::{CommitRequest, LostPayment, Recalled, Record};
use tidewater_postgres::Login;

use crate::fixture::{Ledger, applying, pay, run, transfer, try_run};
use crate::standby::copy_data;

const DEBIT: &str = "select ledger.debit_lost_payments()";

/// The step that reports Alice's lost payment of 10 EUR.
fn listing(may_be_in_doubt: bool) -> CommitRequest {
    let lost = LostPayment {
        destination: "paris".into(),
        sequence: 0,
        sender: "alice".into(),
        asset: "EUR".into(),
        amount: "1000".into(),
        may_be_in_doubt,
    };
    CommitRequest { lost: vec![lost], ..Default::default() }
}

async fn start_again(ledger: &mut Ledger) {
    ledger.process = Some(ledger.server.start().unwrap());
    ledger.app = ledger.connect(Login::App).await;
    ledger.owner = ledger.connect(Login::Owner).await;
    ledger.agent.open().await.unwrap();
    ledger.agent.step(CommitRequest::default()).await;
}

#[tokio::test]
#[should_panic(expected = "the repeat has paid again")]
async fn the_repeat_of_a_payment_that_a_restore_has_lost_pays_nothing() {
    let mut ledger = Ledger::start().await;
    let (data, backup) = (ledger.server.data_directory(), ledger.directory.path().join("backup"));
    ledger.process.take().unwrap().stop();
    copy_data(&data, &backup);
    start_again(&mut ledger).await;
    run(&ledger.app, &pay("rent", "alice", "10")).await;
    assert_eq!(ledger.agent.take(1).await.len(), 1);

    ledger.process.take().unwrap().stop();
    std::fs::rename(&data, ledger.directory.path().join("lost")).unwrap();
    std::fs::rename(backup.join("data"), &data).unwrap();
    start_again(&mut ledger).await;
    ledger.agent.step(listing(false)).await;
    run(&ledger.owner, DEBIT).await;
    assert_eq!(ledger.balance("alice").await, "990.00");
    run(&ledger.app, &pay("rent", "alice", "10")).await;
    assert_eq!(ledger.balance("alice").await, "990.00", "the repeat has paid again");
}

#[tokio::test]
#[should_panic(expected = "it was debited twice")]
async fn a_send_that_is_resolved_as_credited_is_not_debited_again_if_a_late_list_names_it() {
    let mut ledger = Ledger::start().await;
    run(&ledger.app, &pay("rent", "alice", "10")).await;
    let send = ledger.agent.take(1).await[0].id;
    let recalled = vec![Recalled { send, is_delivered: false }];
    ledger.agent.step(CommitRequest { recalled, ..Default::default() }).await;
    run(&ledger.owner, &format!("select tidewater_private.resolve({send}, true, 0)")).await;
    ledger.agent.step(listing(true)).await;
    _ = try_run(&ledger.owner, DEBIT).await;
    assert_eq!(ledger.balance("alice").await, "990.00", "it was debited twice");
}

/// The step of a payment after a restore that begins `era`, from a backup that is `days` old.
async fn step_after_a_restore(era: u64, days: u64) -> i64 {
    let mut ledger = Ledger::start().await;
    for position in 2..=6 {
        if position == 5 {
            let age = format!("now() - interval '{days} days'");
            run(&ledger.owner, &format!("update tidewater_private.records set stored_at = {age}"))
                .await;
        }
        let records = vec![Record { log: 0, position, data: "input".into() }];
        let (step, numbered_era) = (applying([transfer(position, "bob", 1)]), position / 6 * era);
        ledger.agent.step(CommitRequest { records, numbered_era, ..step }).await;
    }
    run(&ledger.app, "select max(step) from tidewater.received").await.parse().unwrap()
}

#[tokio::test]
#[should_panic(expected = "it fits no integer")] // Known issue ufix-5
async fn a_step_fits_an_integer_after_the_restore_of_a_backup_that_is_four_months_old() {
    assert!(step_after_a_restore(1, 123).await <= i32::MAX.into(), "it fits no integer");
}

#[tokio::test]
#[should_panic(expected = "it fits no integer")] // Known issue ufix-5
async fn a_step_fits_an_integer_after_22_restores() {
    assert!(step_after_a_restore(22, 0).await <= i32::MAX.into(), "it fits no integer");
}
