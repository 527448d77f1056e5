//! A link from london's database to its agent, whose rate a test can limit.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, thread};

use crate::driver::Workspace;

/// How much of the time that a sleep overran is made up for.
const SLACK: Duration = Duration::from_millis(2);

/// Restarts the agent behind the link. Returns the bytes that each connection may bring it in a
/// second, which have no limit until they are set.
pub fn insert(workspace: &Workspace) -> Arc<OnceLock<f64>> {
    let file = workspace.host().folder().join("keys/ledger-0-0.url");
    let url = fs::read_to_string(&file).unwrap();
    let database = url.split_once('@').unwrap().1.split_once('/').unwrap().0.to_owned();
    let (listener, limit) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(OnceLock::new()));
    workspace.run("nodes stop ledger/0/0");
    fs::write(file, url.replace(&database, &listener.local_addr().unwrap().to_string())).unwrap();
    let shared = limit.clone();
    thread::spawn(move || {
        for agent in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&database) else { continue };
            let limit = shared.clone();
            thread::spawn(move || {
                thread::scope(|scope| {
                    scope.spawn(|| carry(&agent, &server, &OnceLock::new()));
                    carry(&server, &agent, &limit);
                })
            });
        }
    });
    workspace.run("nodes start ledger/0/0");
    limit
}

fn carry(mut from: &TcpStream, mut to: &TcpStream, bytes_per_s: &OnceLock<f64>) {
    let (mut buffer, mut free_at) = (vec![0; 1 << 18], Instant::now());
    _ = to.set_nodelay(true);
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        if let Some(rate) = bytes_per_s.get() {
            let now = Instant::now();
            free_at = free_at.max(now - SLACK) + Duration::from_secs_f64(count as f64 / rate);
            thread::sleep(free_at - now);
        }
        if to.write_all(&buffer[..count]).is_err() {
            break;
        }
    }
    _ = to.shutdown(Shutdown::Both);
}
