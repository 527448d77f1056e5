//! `tidewater postgres install`, `prune` and `agent`, as an operator runs them.

use std::fs;

use tidewater_postgres::{Login, SCHEMA_VERSION};

use crate::driver::eventually;
use crate::{rows, start};

#[test]
fn an_operator_installs_and_prunes_beside_a_running_agent_and_is_told_of_mistakes() {
    let (workspace, _up, [london, _]) = start();
    let (owner, app) = (london.url(Login::Owner), london.url(Login::App));
    let deliver = |key: &str| {
        let pay = format!("select ledger.pay('{key}', '0', 'frankfurt', '7', 'EUR', 1)");
        eventually(|| !rows(&app, &pay).is_empty());
        let ended = "select string_agg(key || ' ' || status, ',') from tidewater.sends";
        eventually(|| rows(&app, ended) == format!("{key} delivered"));
    };
    deliver("first");
    let installed = workspace.run(&format!("postgres install --example-ledger --database {owner}"));
    assert_eq!(installed["previous_version"], SCHEMA_VERSION);
    let prune =
        |days| workspace.run(&format!("postgres prune --keep-days {days} --database {owner}"));
    assert_eq!([&prune(1)["deleted"], &prune(0)["deleted"]], [0, 1]);
    workspace.run("nodes stop ledger/0/0");

    let config = workspace.host().config("ledger/0/0".parse().unwrap());
    let agent = format!("postgres agent --config {} --url-file url", config.display());
    let url = london.url(Login::Agent);
    for (url, error) in [
        (url.replace("agent:", "agent:x"), "password authentication failed"),
        (url + "&options=-c%20synchronous_commit%3Doff", "synchronous_commit is off"),
    ] {
        fs::write(workspace.path("url"), url).unwrap();
        workspace.assert_fails(&agent, error);
    }
    workspace.assert_fails(&format!("postgres install --database {app}"), "permission denied");
    workspace.run("nodes start ledger/0/0");
    deliver("second");
}
