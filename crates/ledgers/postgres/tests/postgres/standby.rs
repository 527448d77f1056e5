//! A synchronous standby for a local server. The end-to-end tests include this file too.

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::Path,
    process::Command,
};

use tidewater_postgres::{LocalServer, Login, ServerPrograms};

/// Returns an unused address. Each call uses another loopback address, so that no other test and no
/// outgoing connection takes the port while its server is down.
pub fn free_address() -> SocketAddr {
    let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
    TcpListener::bind(SocketAddr::from(([127, a, b, c], 0))).unwrap().local_addr().unwrap()
}

/// Copies a stopped server's data directory into `directory`.
pub fn copy_data(from: &Path, directory: &Path) {
    fs::create_dir_all(directory).unwrap();
    assert!(Command::new("cp").arg("-a").arg(from).arg(directory).status().unwrap().success());
}

/// Copies a stopped primary, which from its next start waits for the copy at each commit.
pub fn create(primary: &LocalServer, directory: &Path) -> LocalServer {
    let data = primary.data_directory();
    copy_data(&data, directory);
    let mut settings: serde_json::Value =
        serde_json::from_slice(&fs::read(data.with_file_name("server.json")).unwrap()).unwrap();
    settings["address"] = free_address().to_string().into();
    fs::write(directory.join("server.json"), settings.to_string()).unwrap();
    _ = fs::remove_file(directory.join("data/postmaster.pid"));
    let signal = directory.join("data/standby.signal");
    fs::write(&signal, "").unwrap();
    ServerPrograms::find().unwrap().give(&signal).unwrap();
    let follow = format!("primary_conninfo = '{}'", primary.url(Login::Superuser));
    fs::write(directory.join("data/postgresql.auto.conf"), follow).unwrap();
    fs::write(data.join("postgresql.auto.conf"), "synchronous_standby_names = '*'").unwrap();
    LocalServer::open(directory).unwrap()
}

/// Returns a connection string with the hosts of both servers.
pub fn url_of_both(first: &LocalServer, second: &LocalServer, login: Login) -> String {
    let (first, second) = (first.url(login), second.url(login));
    format!("{},{}", first.rsplit_once('/').unwrap().0, second.split_once('@').unwrap().1)
}

pub fn promote(standby: &LocalServer) {
    let mut pg_ctl = ServerPrograms::find().unwrap().command("pg_ctl", &standby.data_directory());
    assert!(pg_ctl.args(["promote", "--silent", "--timeout=120"]).status().unwrap().success());
}
