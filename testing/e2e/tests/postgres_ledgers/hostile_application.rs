//! An application with the least privileges attacks its ledger, while other applications pay.

use std::time::Duration;

use tidewater_postgres::{Database, LocalServer, Login, tokio_postgres::Client};
use tokio::{runtime::Runtime, time::timeout};

use crate::applications::Applications;
use crate::driver::{Workspace, eventually};
use crate::{rows, start};

/// Starts the applications, and returns the database of london's application `mallory`.
fn start_paying(servers: &[LocalServer; 2]) -> (Applications, Database) {
    let owner = servers[0].url(Login::Owner);
    rows(&owner, "create role mallory login password 'secret' in role tidewater_app");
    rows(&owner, "select ledger.assign('{9}', 'mallory')");
    let url = format!("postgresql://mallory:secret@{}", owner.split_once('@').unwrap().1);
    let urls = servers.each_ref().map(|it| it.url(Login::App) + "&connect_timeout=10");
    let applications = Applications::start(urls);
    applications.await_progress();
    (applications, Database::new(&url).unwrap())
}

fn await_warning(workspace: &Workspace) {
    let log = workspace.host().log("ledger/0/0".parse().unwrap());
    let warning = "ending a session of mallory, because its connection from 127.0.0.1 port";
    eventually(|| std::fs::read_to_string(&log).unwrap().contains(warning));
}

/// Runs `attack` on two sessions of london's, which then stay open. Payments must go on, and the
/// agent's log must name the login.
fn payments_survive(attack: impl AsyncFnOnce(&Client, &Client)) {
    let (workspace, _up, servers) = start();
    let (applications, database) = start_paying(&servers);
    let runtime = Runtime::new().unwrap();
    let [first, second] = [(); 2].map(|()| runtime.block_on(database.connect()).unwrap());
    runtime.block_on(attack(&first, &second));
    applications.await_progress();
    applications.check();
    await_warning(&workspace);
}

#[test]
fn a_session_that_fills_the_lock_table_with_savepoints_is_ended() {
    payments_survive(async |session, _| {
        // A write takes a lock for each enclosing savepoint, and its failure releases none of them.
        let savepoints = "savepoint s;".repeat(30_000);
        let write = "select ledger.notify('k', '9', 'frankfurt', '9', '')";
        session.batch_execute(&format!("begin; {savepoints} {write}")).await.unwrap_err();
    });
}

#[test]
fn a_session_that_blocks_every_new_connection_is_ended() {
    payments_survive(async |holder, waiter| {
        // Neither statement fires an event trigger. The second queues for an exclusive lock on the
        // database before its privileges are checked, and each new connection queues behind it.
        let hold = "begin; alter role mallory in database ledger set work_mem = '5MB'";
        holder.batch_execute(hold).await.unwrap();
        let rename = waiter.batch_execute("alter database ledger rename to mine");
        _ = timeout(Duration::from_secs(1), rename).await;
    });
}

#[test]
fn a_session_that_cannot_be_ended_is_named_and_costs_no_payment() {
    let (workspace, _up, servers) = start();
    let (applications, database) = start_paying(&servers);
    // PostgreSQL sends an error before it releases any lock, and ignores signals meanwhile. This
    // error is larger than the socket's buffers, and nothing reads them once `block_on` has returned.
    let attack = "do $$ begin perform pg_sleep(5);
                  execute 'alter database ledger rename to mine --' || repeat('x', 20000000); end $$";
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _session = runtime.block_on(async {
        let session = database.connect().await.unwrap();
        _ = timeout(Duration::from_millis(500), session.batch_execute(attack)).await;
        session
    });
    await_warning(&workspace);
    // This closes the connection, as the operator would.
    drop(runtime);
    applications.await_progress();
    applications.check();
}
