//! A database that is restored to an earlier time, and docs/operating/restore-a-database.md.

use std::fs;

use tidewater_postgres::Login;

use crate::driver::eventually;
use crate::{rows, standby, start};

#[test]
fn after_a_restore_the_agent_refuses_to_sign_until_the_runbook_is_followed() {
    let (workspace, _up, servers) = start();
    let [london, frankfurt] = servers.each_ref().map(|it| it.url(Login::App));
    let pay = |url: &str, to: &str, key: &str| {
        let sql = format!("select ledger.pay('{key}', '0', '{to}', '7', 'EUR', 1, '{key}')");
        eventually(|| !rows(url, &sql).is_empty());
    };
    let status = |url: &str, key: &str| {
        rows(url, &format!("select status from tidewater.sends where key = '{key}'"))
    };
    let deliver = |url: &str, to: &str, key: &str| {
        pay(url, to, key);
        eventually(|| status(url, key) == "delivered");
    };
    deliver(&london, "frankfurt", "kept");
    let data = servers[0].data_directory();
    workspace.run("nodes stop database/0");
    standby::copy_data(&data, &workspace.path("backup"));
    workspace.run("nodes start database/0");
    deliver(&london, "frankfurt", "forgotten");
    deliver(&frankfurt, "london", "inbound");

    // The agent keeps running, and must notice from its new connection alone.
    workspace.run("nodes stop database/0");
    fs::rename(&data, workspace.path("lost")).unwrap();
    fs::rename(workspace.path("backup/data"), &data).unwrap();
    workspace.run("nodes start database/0");
    let log = workspace.host().log("ledger/0/0".parse().unwrap());
    eventually(|| fs::read_to_string(&log).unwrap().contains("refuses to sign"));
    let last_step =
        || rows(&servers[0].url(Login::Owner), "select step from tidewater_private.last_step");
    let step = last_step();
    let try_new =
        || rows(&london, "select ledger.pay('new', '0', 'frankfurt', '7', 'EUR', 1, 'new')");
    assert_eq!(try_new(), "");
    assert!(!workspace.attempt("health").0);

    assert_eq!((last_step(), status(&london, "new")), (step, String::new()));

    workspace.run_on_database("replay", 0);
    assert_eq!(try_new(), "");
    workspace.run_on_database("open-gate", 0);
    deliver(&london, "frankfurt", "forgotten");
    deliver(&london, "frankfurt", "new");
    deliver(&frankfurt, "london", "later");
    let received = "select string_agg(reference, ' ' order by step, index) from tidewater.received";
    assert_eq!(rows(&frankfurt, received), "kept forgotten new");
    assert_eq!(rows(&london, received), "inbound later");
}
