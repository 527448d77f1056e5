//! Crashes, a change of agent, a failover to a synchronous standby, and a logical restore.

use std::{
    collections::BTreeSet,
    process::{Command, Stdio},
};

use tidewater_connector::api::{CommitRequest, ConnectorError, StepResult};
use tidewater_postgres::{Database, LocalServer, Login, RunningServer, ServerPrograms};

use crate::fixture::{
    Agent, Ledger, applying, pay, references, run, taking, transfer, try_run, wait_until,
};
use crate::standby::{self, promote};

/// Copies the stopped primary, and restarts it with the copy as its synchronous standby. The agent
/// gets both hosts, the standby first.
async fn add_standby(ledger: &mut Ledger) -> (LocalServer, RunningServer) {
    ledger.process.take().unwrap().stop();
    let standby = standby::create(&ledger.server, &ledger.directory.path().join("standby"));
    ledger.process = Some(ledger.server.start().unwrap());
    let superuser = ledger.connect(Login::Superuser).await;
    let process = standby.start().unwrap();
    wait_until(&superuser, "select bool_or(sync_state = 'sync') from pg_stat_replication").await;
    let both = standby::url_of_both(&standby, &ledger.server, Login::Agent);
    ledger.agent = Agent::new(Database::new(&both).unwrap());
    ledger.agent.open().await.unwrap();
    ledger.agent.step(CommitRequest::default()).await;
    ledger.app = ledger.connect(Login::App).await;
    (standby, process)
}

/// Pays from four connections while the agent takes and credits, and calls `fail_over` in the middle.
/// Then checks that every confirmed payment was taken once, and every step's credit was applied once.
async fn survives(mut ledger: Ledger, fail_over: impl AsyncFnOnce(&mut Ledger)) {
    let mut writers = Vec::new();
    for writer in 0..4 {
        let client = ledger.connect(Login::App).await;
        writers.push(tokio::spawn(async move {
            let mut confirmed = Vec::new();
            for key in (0..).map(|number| format!("{writer}-{number}")) {
                match try_run(&client, &pay(&key, "alice", "0.01")).await {
                    Ok(_) => confirmed.push(key),
                    Err(_) => break,
                }
            }
            confirmed
        }));
    }
    let step = |number| CommitRequest { effects: vec![transfer(number, "bob", 100)], ..taking(5) };
    let (first_step, mut taken) = (ledger.agent.step, Vec::new());
    let process = ledger.process.take();
    let observer = ledger.connect(Login::App).await;
    let crash = async {
        wait_until(&observer, "select count(*) > 100 from tidewater.received").await;
        tokio::task::spawn_blocking(|| drop(process)).await.unwrap();
    };
    let work = async {
        while let Ok(result) = ledger.agent.try_step(step(ledger.agent.step)).await {
            taken.extend(references(&result.sends));
        }
    };
    tokio::join!(crash, work);
    fail_over(&mut ledger).await;
    ledger.app = ledger.connect(Login::App).await;

    // The connector does not reconnect by itself, so the agent always learns of a new server.
    assert!(matches!(ledger.agent.poll().await, Err(ConnectorError::Unavailable(_))));
    let confirmed_step = ledger.agent.step;
    let StepResult { step: last_step, sends, .. } = ledger.agent.open().await.unwrap();
    assert!([confirmed_step, confirmed_step + 1].contains(&last_step));
    assert!(last_step >= ledger.agent.committed);
    if last_step > confirmed_step {
        taken.extend(references(&sends));
    }
    while !ledger.agent.poll().await.unwrap().is_empty() {
        taken.extend(references(&ledger.agent.take(1000).await));
    }
    let distinct = BTreeSet::from_iter(&taken);
    let confirmed = futures::future::try_join_all(writers).await.unwrap().concat();
    assert!(distinct.len() == taken.len() && confirmed.iter().all(|key| distinct.contains(key)));
    assert_eq!(
        ledger.balance("alice").await,
        format!("{:.2}", 1000.0 - taken.len() as f64 / 100.0)
    );
    assert_eq!(ledger.balance("bob").await, format!("{}.00", 1000 + last_step - first_step));
}

#[tokio::test]
async fn a_crash_of_the_database_under_load_loses_and_repeats_nothing() {
    let restart = async |ledger: &mut Ledger| ledger.process = Some(ledger.server.start().unwrap());
    survives(Ledger::start().await, restart).await;
}

#[tokio::test]
async fn a_failover_to_a_synchronous_standby_under_load_loses_and_repeats_nothing() {
    let mut ledger = Ledger::start().await;
    let (standby, process) = add_standby(&mut ledger).await;
    survives(ledger, async |ledger| {
        promote(&standby);
        (ledger.server, ledger.process) = (standby, Some(process));
    })
    .await;
}

#[tokio::test]
async fn a_step_that_is_visible_on_the_primary_alone_is_never_reported() {
    let mut ledger = Ledger::start().await;
    let (standby, process) = add_standby(&mut ledger).await;
    run(&ledger.app, &pay("once", "alice", "1")).await;
    drop(process);

    // Cancelling the wait for the standby makes PostgreSQL report the commit as a success.
    let superuser = ledger.connect(Login::Superuser).await;
    let waiting = "from pg_stat_activity where wait_event = 'SyncRep' and usename = 'ledger_agent'";
    let is_waiting = format!("select exists (select {waiting})");
    let cancel = async {
        wait_until(&superuser, &is_waiting).await;
        run(&superuser, &format!("select pg_cancel_backend(pid) {waiting}")).await;
    };
    let (result, ()) = tokio::join!(ledger.agent.try_step(taking(9)), cancel);
    assert!(matches!(result, Err(ConnectorError::Unavailable(_))), "{result:?}");
    let owner = ledger.server.connect(Login::Owner).await.unwrap();
    wait_until(&owner, "select step = 3 from tidewater_private.last_step").await;

    // `Open` can see that step, and waits for the standby before it says so.
    let crash = async {
        wait_until(&superuser, &is_waiting).await;
        ledger.process = None;
    };
    let (result, ()) = tokio::join!(ledger.agent.open(), crash);
    assert!(result.is_err(), "{result:?}");

    let _process = standby.start().unwrap();
    let is_ready = || {
        let mut command = Command::new(ServerPrograms::find().unwrap().path("pg_isready"));
        command.args(["-q", "-d", &standby.url(Login::App)]).status().unwrap().success()
    };
    assert!((0..2400).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(50));
        is_ready()
    }));
    promote(&standby);
    assert_eq!(ledger.agent.open().await.unwrap().step, 2);
    assert_eq!(references(&ledger.agent.take(9).await), ["once"]);
}

#[tokio::test]
async fn a_standby_agent_fences_the_old_one_even_if_that_is_paused_in_a_step() {
    let mut ledger = Ledger::start().await;
    run(&ledger.app, &pay("once", "alice", "1")).await;
    let paused = ledger.connect(Login::Agent).await;
    let request =
        r#"{"releases": {}, "takes": [{"destination": "paris", "max_sends": 9, "max_bytes": 99}]}"#;
    let lease = ledger.agent.lease;
    let step = format!("tidewater_private.commit({lease}, 2, '{request}', '{{}}', '{{}}', '{{}}')");
    run(&paused, &format!("begin; select {step}")).await;

    let mut standby = Agent::new(ledger.server.database(Login::Agent).unwrap());
    assert_eq!(standby.open().await.unwrap().step, 1);
    assert!(try_run(&paused, "commit").await.is_err());
    assert!(matches!(ledger.agent.poll().await, Err(ConnectorError::Fenced(_))));
    let stale = ledger.agent.try_step(applying([transfer(0, "bob", 1)])).await;
    assert!(matches!(stale, Err(ConnectorError::Fenced(_))));
    assert_eq!(references(&standby.take(9).await), ["once"]);
    for wrong_step in [1, 3] {
        standby.step = wrong_step;
        assert!(matches!(standby.try_step(taking(9)).await, Err(ConnectorError::Fenced(_))));
    }
    assert_eq!(ledger.balance("bob").await, "1000.00");
}

#[tokio::test]
async fn sends_that_wait_in_a_dump_leave_from_a_server_with_lower_transaction_ids() {
    let (old, mut new) = (Ledger::start().await, Ledger::start().await);
    for _ in 0..2000 {
        run(&old.app, "select pg_current_xact_id()").await;
    }
    run(&old.app, &pay("before", "alice", "1")).await;
    let superuser =
        |ledger: &Ledger| ledger.server.url(Login::Superuser).replace("/postgres?", "/ledger?");
    let program = |name| Command::new(ServerPrograms::find().unwrap().path(name));
    let mut dump =
        program("pg_dump").args(["-Fc", &superuser(&old)]).stdout(Stdio::piped()).spawn().unwrap();
    let mut restore = program("pg_restore");
    restore.args(["--clean", "-d", &superuser(&new)]).stdin(dump.stdout.take().unwrap());
    assert!(restore.status().unwrap().success() && dump.wait().unwrap().success());

    new.agent.open().await.unwrap();
    new.agent.step(Default::default()).await;
    run(&new.app, &pay("after", "alice", "1")).await;
    assert_eq!(references(&new.agent.take(9).await), ["before", "after"]);
}
