//! The second copy that an agent requires, and the sends that a restored copy refuses.

use std::time::SystemTime;

use tidewater_connector::api::{Connector, ConnectorError, PollRequest};
use tidewater_postgres::{InstallOptions, Login, PostgresConnector, install};

use crate::fixture::{Ledger, assert_fails, pay, pay_many, request, run, taking, wait_until};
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
        let now_us = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
        assert_eq!(ledger.agent.take(9).await.len(), 1);
        // The server may have been rolled back, and have lost waiting sends.
        let id = run(&ledger.app, &pay(key, "alice", "1")).await.parse().unwrap();
        assert!(id > now_us && now_us > std::mem::replace(&mut last, id));
    }
    assert_eq!(ledger.balance("alice").await, "997.00");
}

#[tokio::test]
async fn a_database_that_its_agent_has_found_behind_takes_no_send() {
    let ledger = Ledger::start().await;
    run(&ledger.app, &pay("planned", "alice", "1")).await;
    let poll = PollRequest { lease: ledger.agent.lease, is_restoring: true };
    ledger.agent.connector.poll(poll).await.unwrap();
    assert_fails(&ledger.app, &pay("all", "bob", "1000"), "until it is replayed").await;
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
