//! Sends that commit without waiting, and the flush that confirms them.

use tidewater_connector::api::CommitRequest;
use tidewater_postgres::{Login, tokio_postgres::Client};

use crate::fixture::{Ledger, pay, references, run, try_run, wait_until};
use crate::standby::{self, promote};

/// Makes a send of one euro for each key, each in a transaction that does not wait for the disk.
async fn pipeline(app: &Client, keys: &[&str]) {
    run(app, "set synchronous_commit = off").await;
    for key in keys {
        run(app, &pay(key, "alice", "1")).await;
    }
}

async fn crash_and_restart(ledger: &mut Ledger) {
    drop(ledger.process.take());
    ledger.process = Some(ledger.server.start().unwrap());
    ledger.app = ledger.connect(Login::App).await;
    ledger.agent.open().await.unwrap();
    ledger.agent.step(CommitRequest::default()).await;
}

/// An immediate shutdown loses the WAL that is still in memory, as a power cut would.
#[tokio::test]
async fn a_crash_undoes_no_pipelined_send_that_was_flushed_or_has_left() {
    let mut ledger = Ledger::start().await;
    let superuser = ledger.connect(Login::Superuser).await;
    run(&superuser, "alter system set wal_writer_delay = '10s'").await;
    crash_and_restart(&mut ledger).await;

    pipeline(&ledger.app, &["flushed"]).await;
    run(&ledger.app, "select tidewater.flush()").await;
    assert_eq!(run(&ledger.app, "show synchronous_commit").await, "off");
    crash_and_restart(&mut ledger).await;
    assert_eq!(ledger.balance("alice").await, "999.00");

    pipeline(&ledger.app, &["left"]).await;
    assert_eq!(references(&ledger.agent.take(10).await), ["flushed", "left"]);
    crash_and_restart(&mut ledger).await;
    assert_eq!(ledger.balance("alice").await, "998.00");

    // Whether or not the crash undoes this one, its repeat pays once.
    pipeline(&ledger.app, &["unconfirmed"]).await;
    crash_and_restart(&mut ledger).await;
    pipeline(&ledger.app, &["flushed", "left", "unconfirmed"]).await;
    assert_eq!(references(&ledger.agent.take(10).await), ["unconfirmed"]);
    assert_eq!(ledger.balance("alice").await, "997.00");
}

#[tokio::test]
async fn a_flush_waits_for_the_standby_which_then_has_every_earlier_send() {
    let mut ledger = Ledger::start().await;
    ledger.process.take().unwrap().stop();
    let standby = standby::create(&ledger.server, &ledger.directory.path().join("standby"));
    ledger.process = Some(ledger.server.start().unwrap());
    let superuser = ledger.connect(Login::Superuser).await;
    let first_run = standby.start().unwrap();
    wait_until(&superuser, "select bool_or(sync_state = 'sync') from pg_stat_replication").await;
    ledger.agent.open().await.unwrap();
    ledger.agent.step(CommitRequest::default()).await;
    first_run.stop();

    let app = ledger.connect(Login::App).await;
    pipeline(&app, &["one", "two"]).await;
    let start_standby = async {
        let waits = "select bool_or(wait_event = 'SyncRep' and usename = 'ledger_app') from pg_stat_activity";
        wait_until(&superuser, waits).await;
        standby.start().unwrap()
    };
    let (flushed, _second_run) =
        tokio::join!(try_run(&app, "select tidewater.flush()"), start_standby);
    flushed.unwrap();
    drop(ledger.process.take());
    promote(&standby);
    ledger.app = standby.connect(Login::App).await.unwrap();
    assert_eq!(run(&ledger.app, "select key from tidewater.sends order by id").await, "one\ntwo");
    assert_eq!(ledger.balance("alice").await, "998.00");
}
