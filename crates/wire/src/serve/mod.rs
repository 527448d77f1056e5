//! Serves gRPC over pinned TLS to anybody, within bounds that no caller can raise.
//! Connections and the bytes that they hold in transit are rationed here, for each known identity
//! apart and for all strangers together. The work that a complete request costs is its service's to bound.

mod door;
mod meter;
mod tab;

use std::{
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    sync::Arc,
    time::Duration,
};

use hyper::{body::Incoming, server::conn::http2::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tidewater_proof::{SigningKey, VerifyingKey};
use tokio::{
    io::Interest,
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tonic::service::Routes;
use tower_service::Service;

pub use self::tab::Tab;
use self::{
    door::{Door, Pass, Room},
    meter::{MeteredBody, MeteredSocket},
};
use crate::{
    Turns,
    channel::{FRAME, WINDOW},
    tls,
};

/// The largest gRPC message outside the [`Mesh`](crate::Mesh). Give it to `max_decoding_message_size`.
pub const MAX_MESSAGE: usize = 16 << 20;
const HANDSHAKE: Duration = Duration::from_secs(5);
/// A server only has to free what a vanished caller held, so it can be slow to notice.
const PING: Duration = Duration::from_secs(10);

/// What one group of callers may hold at once. Beyond it, one of the group's connections is closed.
#[derive(Clone, Copy, Debug)]
pub struct Ration {
    /// Open connections.
    pub connections: usize,
    /// Bytes of requests that are incomplete, unread or on a [`Tab`], and of replies that are unsent.
    pub bytes: usize,
}

/// A server's bounds.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections that have not yet finished their handshake.
    pub handshakes: usize,
    /// For all strangers together.
    pub strangers: Ration,
    /// For each known identity.
    pub known: Ration,
    /// Calls at once on one connection.
    pub streams: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            handshakes: 512,
            strangers: Ration { connections: 1024, bytes: 512 << 20 },
            known: Ration { connections: 32, bytes: 192 << 20 },
            streams: 128,
        }
    }
}

/// Who is at the other end of a request's connection.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// The key that the caller proved to hold. Anybody can make one.
    pub identity: Option<VerifyingKey>,
    /// Where it calls from.
    pub address: SocketAddr,
    /// Different for each connection to this server.
    pub connection: u64,
}

impl Caller {
    /// Present on every request that came through [`serve`].
    pub fn of<T>(request: &tonic::Request<T>) -> Option<&Self> {
        request.extensions().get()
    }

    /// The part of its address that it cannot change for free.
    pub fn origin(&self) -> IpAddr {
        door::origin(self.address.ip())
    }
}

/// Listens on `address`, also straight after a crash. Call it inside a runtime.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(4096)
    };
    bind().map_err(|error| {
        let advice = "stop what uses that port, or configure another";
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}; {advice}"))
    })
}

/// Serves `routes` as the holder of `key`. Never returns; dropping it closes every connection.
/// `known` tells which identities get a ration of their own.
pub async fn serve(
    listener: TcpListener,
    key: &SigningKey,
    routes: Routes,
    limits: Limits,
    known: impl Fn(&VerifyingKey) -> bool + Send + Sync + 'static,
) {
    serve_with_peers(listener, key, routes, limits, known, (Vec::new(), Handle::current())).await;
}

/// The same, but the connections of `peers` are served by their runtime, where no crowd delays them.
/// There each takes its own turns, which [`Mesh::turns`](crate::Mesh::turns) gives.
pub async fn serve_with_peers(
    listener: TcpListener,
    key: &SigningKey,
    routes: Routes,
    limits: Limits,
    known: impl Fn(&VerifyingKey) -> bool + Send + Sync + 'static,
    peers: (Vec<(VerifyingKey, Turns)>, Handle),
) {
    if let Err(error) = rlimit::increase_nofile_limit(1 << 16) {
        tracing::warn!(%error, "strangers may be able to use up this process's file descriptors");
    }
    let tls = Arc::new(tls::server(key)).into();
    let server =
        Arc::new(Server { tls, routes: routes.prepare(), limits, known: Box::new(known), peers });
    let door = Door::new(limits);
    let mut connections = JoinSet::new();
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        let (server, pass) = (server.clone(), door.admit(address.ip()));
        connections.spawn(async move {
            tokio::select! {
                biased;
                () = pass.revoked() => tracing::debug!(%address, "closed a connection to make room"),
                result = server.converse(socket, address, &pass) => if let Err(error) = result {
                    tracing::trace!(%address, %error, "a connection failed");
                },
            }
        });
    }
}

struct Server {
    tls: TlsAcceptor,
    routes: Routes,
    limits: Limits,
    known: Box<dyn Fn(&VerifyingKey) -> bool + Send + Sync>,
    peers: (Vec<(VerifyingKey, Turns)>, Handle),
}

impl Server {
    async fn converse(
        self: Arc<Self>,
        socket: TcpStream,
        address: SocketAddr,
        pass: &Arc<Pass>,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        // After a pause the backlog is full of callers who gave up. They are owed no handshake.
        if timeout(HANDSHAKE, socket.ready(Interest::READABLE)).await??.is_read_closed() {
            return Ok(());
        }
        let mut stream = timeout(HANDSHAKE, self.tls.accept(socket)).await??;
        let certificates = stream.get_ref().1.peer_certificates();
        let identity = certificates.and_then(<[_]>::first).and_then(tls::identity);
        pass.enter(identity.filter(&self.known).map_or(Room::Strangers, Room::Known));

        let caller = Caller { identity, address, connection: pass.number() };
        let (peers, runtime) = self.peers.clone();
        let Some((_, turns)) = peers.into_iter().find(|(peer, _)| Some(*peer) == identity) else {
            return self.answer(stream, caller, pass, Turns::default()).await;
        };
        let (pass, calls, mut apart) = (pass.clone(), turns.clone(), JoinSet::new());
        let moved = async move {
            // A socket is watched by the runtime in which it was made.
            let socket = stream.get_mut().0;
            *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
            self.answer(stream, caller, &pass, calls).await
        };
        apart.spawn_on(turns.take(moved), &runtime);
        apart.join_next().await.map_or(Ok(()), |ended| ended?)
    }

    async fn answer(
        &self,
        stream: TlsStream<TcpStream>,
        caller: Caller,
        pass: &Arc<Pass>,
        turns: Turns,
    ) -> io::Result<()> {
        let service = service_fn(|mut request: http::Request<Incoming>| {
            request.extensions_mut().insert(caller);
            request.extensions_mut().insert(Tab(pass.clone()));
            let request = request.map(|body| MeteredBody::request(body, pass.clone()));
            let (response, pass) = (self.routes.clone().call(request), pass.clone());
            async move { response.await.map(|r| r.map(|body| MeteredBody::reply(body, pass))) }
        });
        Builder::new(turns)
            .timer(TokioTimer::new())
            .initial_connection_window_size(2 * WINDOW)
            .initial_stream_window_size(WINDOW)
            .max_frame_size(FRAME)
            .max_concurrent_streams(self.limits.streams)
            .max_header_list_size(4096)
            .keep_alive_interval(PING)
            .keep_alive_timeout(PING)
            .serve_connection(TokioIo::new(MeteredSocket::new(stream, pass.clone())), service)
            .await
            .map_err(io::Error::other)
    }
}
