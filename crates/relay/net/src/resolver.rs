//! Resolves host names, so that one name whose servers are silent delays no other.
//!
//! `getaddrinfo` blocks and cannot be cancelled. So each name has at most one look-up at a time, on a
//! thread of its own, outside the runtime's blocking pool. The last answer is used while none is newer.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

/// The least time between two look-ups of one name.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(500);
/// How long a dial waits for a newer answer, if it has an older one.
const REFRESH_WAIT: Duration = Duration::from_millis(100);

/// Every `host:port` that this process has dialled.
static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    addresses: Vec<SocketAddr>,
    /// Why the last look-up that failed did so.
    failure: String,
    is_pending: bool,
    finished: Option<Instant>,
}

/// The addresses of `endpoint`, which is `host:port`.
pub async fn resolve(endpoint: &str) -> io::Result<Vec<SocketAddr>> {
    match endpoint.parse() {
        Ok(literal) => Ok(vec![literal]),
        Err(_) => resolve_with(endpoint, |it| Ok(it.to_socket_addrs()?.collect())).await,
    }
}

async fn resolve_with(
    endpoint: &str,
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
) -> io::Result<Vec<SocketAddr>> {
    let name = NAMES.lock().entry(endpoint.into()).or_default().clone();
    let is_due = name.send_if_modified(|it| {
        let is_due = !it.is_pending && it.finished.is_none_or(|at| at.elapsed() >= LOOKUP_INTERVAL);
        it.is_pending |= is_due;
        is_due
    });
    if is_due {
        let (shared, endpoint) = (name.clone(), endpoint.to_owned());
        let thread = std::thread::Builder::new().name("resolver".into());
        if let Err(error) = thread.spawn(move || finish(&shared, look_up(&endpoint))) {
            finish(&name, Err(error));
        }
    }
    let wait = if name.borrow().addresses.is_empty() { Duration::MAX } else { REFRESH_WAIT };
    _ = timeout(wait, name.subscribe().wait_for(|it| !it.is_pending)).await;
    let Name { addresses, failure, .. } = &*name.borrow();
    if addresses.is_empty() {
        Err(io::Error::other(failure.clone()))
    } else {
        Ok(addresses.clone())
    }
}

fn finish(name: &watch::Sender<Name>, answer: io::Result<Vec<SocketAddr>>) {
    name.send_modify(|it| {
        (it.is_pending, it.finished) = (false, Some(Instant::now()));
        match answer {
            Ok(addresses) => it.addresses = addresses,
            Err(error) => it.failure = error.to_string(),
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_silent_name_takes_one_thread_and_keeps_its_last_answer() {
        static LOOKUPS: AtomicUsize = AtomicUsize::new(0);
        let silent = |_: &str| loop {
            LOOKUPS.fetch_add(1, SeqCst);
            std::thread::sleep(Duration::from_secs(3600));
        };
        let answering = |_: &str| Ok(vec![([10, 0, 0, 1], 1).into()]);
        let known = resolve_with("west:1", answering).await.unwrap();
        tokio::time::sleep(LOOKUP_INTERVAL).await;
        (0..1000).for_each(|_| drop(resolve_with("west:1", silent).now_or_never()));
        assert_eq!(resolve_with("west:1", silent).await.unwrap(), known);
        assert_eq!(resolve_with("east:1", answering).await.unwrap(), known);
        assert!(LOOKUPS.load(SeqCst) <= 1);
    }
}
