//! A plain HTTP/1 server whose connections and unsent answers are bounded, by the same eviction as
//! the public's on a node. Its routes must bound the request bodies that they read.

use std::convert::Infallible;

use axum::{Router, extract::ConnectInfo};
use hyper::{body::Incoming, server::conn::http1::Builder, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpListener, task::JoinSet};
use tower_service::Service;

use super::connection_limiter::{ConnectionLimiter, PeerClass};
use super::meter::{Call, MeteredReply};
use super::{Allowance, Limits, next_connection, unless_evicted};

/// The size of a connection's read buffer, and so of the longest request line with its headers.
const BUFFER_BYTES: usize = 16 << 10;

/// Serves `routes` within `allowance`. Connections take at most three quarters of the files that
/// the process may open. Dropping the future closes them all. A request has the extension
/// `ConnectInfo<IpAddr>`, with its sender's IPv4 address or IPv6 /64.
pub async fn serve_http1(
    listener: TcpListener,
    routes: Router,
    allowance: Allowance,
) -> Infallible {
    let files = rlimit::Resource::NOFILE.get_soft().ok().and_then(|it| usize::try_from(it).ok());
    let connections = allowance.connections.min(files.unwrap_or(usize::MAX) / 4 * 3);
    let public = Allowance { connections, ..allowance };
    let limiter = ConnectionLimiter::new(Limits { public, ..Limits::default() });
    // Without this, the router would be rebuilt for each request.
    let (routes, mut tasks) = (routes.with_state::<()>(()), JoinSet::new());
    loop {
        let (socket, origin) = next_connection(&listener).await;
        while tasks.try_join_next().is_some() {}
        let (routes, permit) = (routes.clone(), limiter.admit(origin, PeerClass::Public));
        tasks.spawn(async move {
            _ = socket.set_nodelay(true);
            let service = service_fn(|mut request: http::Request<Incoming>| {
                request.extensions_mut().insert(ConnectInfo(origin));
                let (response, call) = (routes.clone().call(request), Call::new(permit.clone()));
                async move { response.await.map(|it| it.map(|body| MeteredReply::new(body, call))) }
            });
            // With `writev` a frame is queued, and stays charged. Otherwise it would be copied.
            let served = Builder::new()
                .max_buf_size(BUFFER_BYTES)
                .writev(true)
                .serve_connection(TokioIo::new(socket), service);
            _ = unless_evicted(&permit, served).await;
        });
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    /// Far more than the kernel's socket buffers take.
    const ANSWER: usize = 40 << 20;

    #[tokio::test]
    async fn unread_answers_cost_their_callers_the_connection_and_a_reader_gets_its_own() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let routes = Router::new().route("/", get(async || vec![0u8; ANSWER]));
        tokio::spawn(serve_http1(
            listener,
            routes,
            Allowance { connections: 64, bytes: ANSWER * 5 / 2 },
        ));
        let mut callers = Vec::new();
        for _ in 0..4 {
            let mut caller = TcpStream::connect(address).await.unwrap();
            caller.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
            caller.read_u8().await.unwrap();
            callers.push(caller);
        }
        let mut is_whole = Vec::new();
        for mut caller in callers {
            let read = tokio::io::copy(&mut caller, &mut tokio::io::sink()).await;
            is_whole.push(read.is_ok_and(|bytes| bytes > ANSWER as u64));
        }
        assert_eq!(is_whole, [false, false, true, true]);
    }
}
