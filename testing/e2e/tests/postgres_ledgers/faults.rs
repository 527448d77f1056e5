//! Crashes, a standby agent and a failover, each under load.

use std::fs;
use std::process::{Child, Stdio};

use tidewater_postgres::Login;

use crate::applications::Applications;
use crate::driver::eventually;
use crate::{rows, standby, start};

/// The file with the connection string of london's agent, in its host's directory.
const URL_FILE: &str = "keys/ledger-0-0.url";

/// A process that is killed when the test ends.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn crashes_of_databases_and_agents_and_a_standby_agent_lose_and_repeat_no_payment() {
    let (workspace, _up, servers) = start();
    let applications = Applications::start(servers.map(|it| it.url(Login::App)));
    for nodes in ["database/0", "ledger/1/0", "database/0 database/1 ledger/0/0 ledger/1/0"] {
        applications.await_progress();
        workspace.run(&format!("nodes stop {nodes}"));
        workspace.run(&format!("nodes start {nodes}"));
    }
    applications.await_progress();

    let config = workspace.host().config("ledger/0/0".parse().unwrap());
    let is_shared = |line: &&str| !line.starts_with("metrics") && !line.starts_with("last_signed");
    let text = fs::read_to_string(&config).unwrap();
    let config = config.with_file_name("standby.conf");
    fs::write(&config, Vec::from_iter(text.lines().filter(is_shared)).join("\n")).unwrap();
    let log = workspace.path("standby.log");
    let mut command = workspace.command("postgres agent --config");
    command.arg(&config).arg("--url-file").arg(config.with_file_name(URL_FILE));
    command.stdout(Stdio::null()).stderr(fs::File::create(&log).unwrap());
    let _standby = Process(command.spawn().unwrap());
    eventually(|| fs::read_to_string(&log).unwrap().contains("stands by"));
    workspace.run("nodes stop ledger/0/0");
    applications.await_progress();
    applications.check();
}

#[test]
fn a_failover_to_a_synchronous_standby_loses_and_repeats_no_payment() {
    let (workspace, _up, [london, frankfurt]) = start();
    workspace.run("nodes stop ledger/0/0 database/0");
    let standby = standby::create(&london, &workspace.path("standby"));
    let url_file = workspace.host().folder().join(URL_FILE);
    assert!(url_file.exists());
    fs::write(url_file, standby::url_of_both(&london, &standby, Login::Agent)).unwrap();
    let _process = standby.start().unwrap();
    workspace.run("nodes start ledger/0/0 database/0");
    let is_synchronous = "select bool_or(sync_state = 'sync') from pg_stat_replication";
    eventually(|| rows(&london.url(Login::Superuser), is_synchronous) == "t");

    let both = standby::url_of_both(&london, &standby, Login::App);
    let applications = Applications::start([both, frankfurt.url(Login::App)]);
    applications.await_progress();
    workspace.run("nodes stop database/0");
    standby::promote(&standby);
    applications.await_progress();
    applications.check();
}
