//! The second copy that an agent requires, and the sends that a restored copy refuses.

use tidewater_connector::api::{
    CommitRequest, Connector, ConnectorError, LostPayment, PollRequest, Record,
};
use tidewater_postgres::{InstallOptions, Login, PostgresConnector, install};

use crate::fixture::{
    Ledger, applying, assert_fails, pay, pay_many, request, run, taking, transfer, wait_until,
};
use crate::standby;

const UNCHECKED: &str = "until its agent has passed the restore check";

async fn start_again(ledger: &mut Ledger) {
    ledger.process = Some(ledger.server.start().unwrap());
    ledger.app = ledger.connect(Login::App).await;
}

#[tokio::test]
async fn after_a_restart_only_repeats_pass_until_the_agents_next_step_and_no_id_is_used_again() {
    let mut ledger = Ledger::start().await;
    let first = run(&ledger.app, &pay("first", "alice", "1")).await;
    let mut last: u64 = first.parse().unwrap();
    for key in ["crashed", "stopped"] {
        let process = ledger.process.take().unwrap();
        if key == "stopped" {
            process.stop()
        } else {
            drop(process)
        }
        start_again(&mut ledger).await;
        ledger.agent.open().await.unwrap();
        let error = ledger.app.batch_execute(&pay(key, "alice", "1")).await.unwrap_err();
        let error = error.as_db_error().unwrap();
        assert!(error.code().code() == "55000" && error.message().contains(UNCHECKED), "{error}");
        assert!(
            run(&ledger.app, &pay_many([request(key, "alice", "1")])).await.contains("|55000|")
        );
        assert_eq!(run(&ledger.app, &pay("first", "alice", "1")).await, first);
        assert_eq!(ledger.agent.take(9).await.len(), 1);
        // The server may have been rolled back, and have lost waiting sends.
        let id = run(&ledger.app, &pay(key, "alice", "1")).await.parse().unwrap();
        assert!(id > std::mem::replace(&mut last, id) + 100_000_000);
    }
    assert_eq!(ledger.balance("alice").await, "997.00");
}

#[tokio::test]
async fn no_account_can_spend_a_lost_payments_value_again() {
    let mut ledger = Ledger::start().await;
    let poll = PollRequest { lease: ledger.agent.lease, is_restoring: true };
    ledger.agent.connector.poll(poll).await.unwrap();
    assert_fails(&ledger.app, &pay("all", "alice", "1000"), "reconciled or deferred").await;
    ledger.agent.step(CommitRequest { is_restoring: true, ..Default::default() }).await;
    assert_fails(&ledger.app, &pay("all", "bob", "1000"), "reconciled or deferred").await;

    let lost = LostPayment {
        destination: "paris".into(),
        sequence: 0,
        sender: "alice".into(),
        asset: "EUR".into(),
        amount: "40000".into(),
        may_be_in_doubt: false,
    };
    ledger.agent.step(CommitRequest { lost: vec![lost], ..Default::default() }).await;
    run(&ledger.app, &pay("all", "bob", "1000")).await;
    assert_fails(&ledger.app, &pay("all", "alice", "1000"), "the owner has debited them").await;
    run(&ledger.owner, "select ledger.debit_lost_payments()").await;
    assert_fails(&ledger.app, &pay("all", "alice", "1000"), "has 600 EUR").await;
    run(&ledger.app, &pay("rest", "alice", "600")).await;
}

#[tokio::test]
async fn no_step_is_made_while_commits_wait_for_no_standby() {
    let mut ledger = Ledger::start().await;
    let connector = PostgresConnector::new(ledger.server.database(Login::Agent).unwrap());
    ledger.agent.connector = connector.with_second_copy(true);
    let is_refusal = |error| matches!(error, ConnectorError::Unavailable(it) if it.contains("single_copy = true"));
    assert!(is_refusal(ledger.agent.open().await.unwrap_err()));

    ledger.process.take().unwrap().stop();
    let second = standby::create(&ledger.server, &ledger.directory.path().join("standby"));
    let _process = second.start().unwrap();
    start_again(&mut ledger).await;
    ledger.agent.open().await.unwrap();
    ledger.agent.take(1).await;
    let poll = PollRequest { lease: ledger.agent.lease, is_restoring: false };
    assert!(ledger.agent.connector.poll(poll).await.unwrap().has_second_copy);

    let superuser = ledger.connect(Login::Superuser).await;
    run(&superuser, "alter system set synchronous_standby_names = ''").await;
    run(&superuser, "select pg_reload_conf()").await;
    wait_until(&superuser, "select current_setting('synchronous_standby_names') = ''").await;
    // The server accepts a connection only after it has signalled every session.
    ledger.connect(Login::App).await;
    assert!(is_refusal(ledger.agent.try_step(taking(1)).await.unwrap_err()));
}

#[tokio::test]
async fn the_agent_refuses_a_database_in_which_anybody_may_pay_until_it_is_installed_again() {
    let mut ledger = Ledger::start().await;
    let database = ledger.server.database(Login::Owner).unwrap();
    for function in ["tidewater.pay", "tidewater.pay_many", "tidewater_private.commit"] {
        run(&ledger.owner, &format!("grant execute on function {function} to public")).await;
        let error = ledger.agent.open().await.unwrap_err();
        assert!(matches!(error, ConnectorError::Misconfigured(it) if it.ends_with(function)));
        install(&database, InstallOptions::default()).await.unwrap();
        ledger.agent.open().await.unwrap();
    }
    let direct = pay("direct", "alice", "1").replace("ledger.", "tidewater.");
    assert_fails(&ledger.app, &direct, "permission denied").await;
    run(&ledger.app, &pay("checked", "alice", "1")).await;
}

// ufix-5
#[tokio::test]
async fn the_steps_after_a_restore_pass_those_of_a_busy_month_and_fit_an_integer() {
    let mut ledger = Ledger::start().await;
    for position in 2..=6 {
        if position == 5 {
            let age = "update tidewater_private.records set stored_at = now() - interval '30 days'";
            run(&ledger.owner, age).await;
        }
        let records = vec![Record { log: 0, position, data: "input".into() }];
        let step = applying([transfer(position, "bob", 1)]);
        ledger.agent.step(CommitRequest { records, numbered_era: position / 6, ..step }).await;
    }
    let step = run(&ledger.app, "select max(step) from tidewater.received").await;
    assert!(step.parse::<i32>().unwrap() > 200 * 30 * 86_400, "{step}");
}

// ufix-2
#[tokio::test]
async fn a_send_that_is_returned_before_the_recovery_is_shown_in_the_new_era() {
    let mut ledger = Ledger::start().await;
    let id = run(&ledger.app, &pay("rent", "alice", "10")).await;
    ledger.agent.take(1).await;
    let give_back = format!(
        "insert into tidewater_private.doubts values ({id}, 2); select tidewater_private.return_doubt({id})"
    );
    assert_eq!(run(&ledger.owner, &give_back).await, "t");
    ledger.agent.open().await.unwrap();
    for numbered_era in [0, 1] {
        let step = CommitRequest { is_restoring: true, numbered_era, ..Default::default() };
        ledger.agent.step(step).await;
    }
    for view in ["outcomes", "received"] {
        let unseen = format!("select send from tidewater.{view} where step > 1000000");
        assert_eq!(run(&ledger.app, &unseen).await, id);
    }
}
