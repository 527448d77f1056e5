//! An application with the least privileges attacks its ledger, while other applications pay.

use tidewater_postgres::{Login, tokio_postgres::Client};
use tokio::runtime::Runtime;

use crate::applications::Applications;
use crate::driver::eventually;
use crate::{rows, start};

/// Runs `attack` on two sessions of london's, which then stay open. Payments must go on, and the
/// agent's log must name the login.
fn payments_survive(attack: impl AsyncFnOnce(&Client, &Client)) {
    let (workspace, _up, servers) = start();
    let owner = servers[0].url(Login::Owner);
    rows(&owner, "create role mallory login password 'secret' in role tidewater_app");
    rows(&owner, "select ledger.assign('{9}', 'mallory')");
    let url = format!("postgresql://mallory:secret@{}", owner.split_once('@').unwrap().1);
    let database = tidewater_postgres::Database::new(&url).unwrap();
    let applications =
        Applications::start(servers.map(|it| it.url(Login::App) + "&connect_timeout=10"));
    applications.await_progress();

    let runtime = Runtime::new().unwrap();
    let [first, second] = [(); 2].map(|()| runtime.block_on(database.connect()).unwrap());
    runtime.block_on(attack(&first, &second));
    applications.await_progress();
    applications.check();
    let log = workspace.host().log("ledger/0/0".parse().unwrap());
    eventually(|| std::fs::read_to_string(&log).unwrap().contains("ended a session of mallory"));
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
        _ = tokio::time::timeout(std::time::Duration::from_secs(1), rename).await;
    });
}
