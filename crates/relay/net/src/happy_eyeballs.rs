//! Overlapping TCP connection attempts, after Happy Eyeballs (RFC 8305).
//!
//! Each attempt begins with the next of a name's addresses, so one that drops packets costs only the
//! interval between two attempts.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{MissedTickBehavior, interval};

/// The time between overlapping connection attempts. TCP would resend a lost SYN only after a
/// second.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);

/// Makes overlapping attempts, numbered from 0, and returns the result of the first that completes,
/// even if it failed.
pub(crate) async fn overlapping<F: Future>(attempt: impl Fn(usize) -> F) -> F::Output {
    let mut attempts = FuturesUnordered::new();
    let mut pace = interval(ATTEMPT_INTERVAL);
    pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
    pace.reset();
    loop {
        attempts.push(attempt(attempts.len()));
        tokio::select! {
            biased;
            Some(answer) = attempts.next() => return answer,
            _ = pace.tick() => {}
        }
    }
}

/// Tries each of `addresses` that `local` can reach, beginning with the one whose `turn` it is. It
/// fails only if all of them do.
pub(crate) async fn connect_in_turn(
    local: Option<IpAddr>,
    addresses: &[SocketAddr],
    turn: usize,
) -> io::Result<TcpStream> {
    let mut addresses = addresses.to_vec();
    addresses.retain(|it| local.is_none_or(|local| local.is_ipv4() == it.is_ipv4()));
    let first = turn.checked_rem(addresses.len()).unwrap_or(0);
    addresses.rotate_left(first);
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    for address in addresses {
        match connect(local, address).await {
            Ok(socket) => return Ok(socket),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

async fn connect(local: Option<IpAddr>, remote: SocketAddr) -> io::Result<TcpStream> {
    let socket = if remote.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    if let Some(local) = local {
        socket.bind((local, 0).into())?;
    }
    socket.connect(remote).await
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    fn bound() -> (SocketAddr, TcpSocket) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        (socket.local_addr().unwrap(), socket)
    }

    #[tokio::test]
    async fn a_name_is_reached_although_its_other_addresses_are_silent_or_refuse() {
        let [(silent, full), (refusing, _closed), (open, listener)] = [(); 3].map(|()| bound());
        // A listener whose queue is full drops each SYN, as a firewall does.
        let _listeners = (full.listen(0).unwrap(), listener.listen(64).unwrap());
        let _queued = TcpStream::connect(silent).await.unwrap();
        for addresses in [[silent, refusing, open], [refusing, silent, open]] {
            for local in [None, Some(open.ip())] {
                let dial = overlapping(|turn| connect_in_turn(local, &addresses, turn));
                let socket = timeout(Duration::from_secs(60), dial).await.unwrap().unwrap();
                assert_eq!(socket.peer_addr().unwrap(), open);
            }
        }
    }
}
