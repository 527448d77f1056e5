//! PostgreSQL's connector with the example ledger. The server runs in the connector's process
//! group, so each of the check's kills also crashes the database.

use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::time::Duration;

use tidewater_postgres::{LocalServer, Login, PostgresConnector};

pub async fn start(data: &Path) -> PostgresConnector {
    let (server, is_new) = match LocalServer::open(data) {
        Ok(server) => (server, false),
        Err(_) => {
            // An address of its own keeps other tests off the port while the server is down.
            let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
            let listener = TcpListener::bind(SocketAddr::from(([127, a, b, c], 0))).unwrap();
            (LocalServer::create(data, listener.local_addr().unwrap()).unwrap(), true)
        }
    };
    let (mut command, lock_file) =
        (server.command(), server.data_directory().join("postmaster.pid"));
    // A start fails until the killed server's backends have exited.
    std::thread::spawn(move || {
        loop {
            // The lock file names the killed server, which may remain as a zombie.
            let text = std::fs::read_to_string(&lock_file).unwrap_or_default();
            if let Some((_, rest)) = text.split_once('\n') {
                std::fs::write(&lock_file, format!("{}\n{rest}", i32::MAX)).unwrap();
            }
            command.status().unwrap();
            std::thread::sleep(Duration::from_millis(100));
        }
    });
    if is_new {
        server.set_up().await.unwrap();
    }
    PostgresConnector::new(server.database(Login::Agent).unwrap())
}

pub async fn app(data: &Path, args: &[&str]) -> String {
    let (login, sql) = match args[0] {
        "open" => (Login::Owner, "insert into ledger_private.accounts values ($1) returning ''"),
        "balance" => (
            Login::App,
            "select coalesce(round(sum(balance * 10::numeric ^ decimals)), 0)::text \
             from ledger.balances join tidewater.assets on name = asset where account = $1 and asset = $2",
        ),
        "send" => (
            Login::App,
            "select ledger.pay(gen_random_uuid()::text, $1, $2, $3, nullif($4, ''), \
                               nullif($5, '')::numeric / 100, $6)::text",
        ),
        _ => (Login::App, "select status from tidewater.sends where id::text = $1"),
    };
    let client = LocalServer::open(data).unwrap().connect(login).await.unwrap();
    let values = Vec::from_iter(args[1..].iter().map(|it| it as _));
    client.query_one(sql, &values).await.unwrap().get(0)
}
