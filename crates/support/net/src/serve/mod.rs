//! Serves gRPC over pinned TLS, to two kinds of caller that share no thread, connection limit or memory.
//!
//! Nodes and listed clients are known by their keys, and each key has a share of its own. The public
//! has one thread with a fixed part of a core, and each address a share of that. Nothing is promised
//! to the public against a caller with many addresses.

mod cpu;
mod door;
mod meter;
mod quota;

use std::{
    collections::HashMap,
    convert::Infallible,
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    pin::Pin,
    sync::Arc,
    time::Duration,
};

use hyper::{body::Incoming, rt::Executor, server::conn::http2::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{Signature, SigningKey, VerifyingKey};
use tokio::{
    io::Interest,
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
    sync::Semaphore,
    task::{JoinSet, yield_now},
    time::{Instant, timeout_at},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tonic::service::Routes;
use tower_service::Service;

pub(crate) use self::meter::Boundaries;
use self::{
    cpu::CpuPool,
    door::{Door, Pass, Room, origin},
    meter::{MeteredBody, MeteredSocket},
    quota::Workers,
};
pub use self::{
    cpu::CpuShare,
    quota::{Charge, Quota},
};
use crate::{
    RuntimeThread, Turns,
    caller_hint::CallerHint,
    channel::{FRAME, WINDOW},
    run_on, tls,
};

/// The largest gRPC message that a client may send. Give it to `max_decoding_message_size`.
pub const MAX_MESSAGE: usize = 16 << 20;
const HANDSHAKE: Duration = Duration::from_secs(5);
/// A `ClientHello` of up to this size is searched for a hint.
const HELLO_BYTES: usize = 2048;
/// A server only has to free what a vanished caller held, so it can be slow to notice.
const PING: Duration = Duration::from_secs(10);
/// For so long at most, a new member of the committee is still served with the public.
const LISTING_POLL: Duration = Duration::from_secs(1);

/// What one group of callers may hold at once. Beyond it, one of the group's connections is closed.
#[derive(Clone, Copy, Debug)]
pub struct Ration {
    /// Open connections.
    pub connections: usize,
    /// Bytes of requests that are incomplete, unread or held by a service, and of replies that are unsent.
    pub bytes: usize,
}

/// A server's bounds.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The public's connections that have not yet finished their handshake.
    pub handshakes: usize,
    /// For the whole public together.
    pub public: Ration,
    /// For each listed key.
    pub listed: Ration,
    /// Calls at once on one connection.
    pub streams: u32,
    /// The part of a core that the public's thread may use, handshakes included.
    pub public_cores: f64,
    /// The part of a core for nodes' connections together, and again for listed keys' handshakes.
    pub node_cores: f64,
    /// The cores for listed keys' long steps together, and the threads that one key may occupy.
    pub worker_cores: u8,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            handshakes: 512,
            public: Ration { connections: 1024, bytes: 256 << 20 },
            listed: Ration { connections: 256, bytes: 192 << 20 },
            streams: 128,
            public_cores: 0.3,
            node_cores: 0.8,
            worker_cores: 8,
        }
    }
}

/// Where a node serves the public. Its configuration says `"shared"`, `"closed"` or an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PublicAccess {
    /// On the same port as nodes and listed clients.
    #[default]
    Shared,
    /// Nowhere: a caller whose key is not listed is disconnected after the handshake.
    Closed,
    /// Only on a port of its own, which a proxy or a firewall can guard.
    #[serde(untagged)]
    At(SocketAddr),
}

/// Why a key is listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listing {
    /// It is a replica's, a validator's or a relayer's.
    Node,
    /// It is a client's, such as a gateway's or a bank's.
    Client,
}

/// Who is at the other end of a request's connection.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// The key that the caller proved to hold. Anybody can make one.
    pub identity: Option<VerifyingKey>,
    /// Whether the server lists that key. Otherwise the caller is one of the public.
    pub is_listed: bool,
    /// Different for each connection to this server.
    pub connection: u64,
}

impl Caller {
    /// Its key, if the server lists it.
    pub fn listed_key(&self) -> Option<VerifyingKey> {
        self.identity.filter(|_| self.is_listed)
    }

    /// Present on every request that came through [`serve`].
    pub fn of<T>(request: &tonic::Request<T>) -> Option<&Self> {
        request.extensions().get()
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

/// The runtimes on which listed keys' connections are served once their handshake is done.
/// No class of caller can delay another that has a runtime of its own.
#[derive(Clone)]
pub struct Runtimes {
    /// For listed clients.
    pub clients: Handle,
    /// For validators, listed relayers and other ledgers' replicas.
    pub nodes: Handle,
    /// For a replica's peers.
    pub peers: Handle,
    /// Those peers, each with the throttle that its outbound connections use.
    pub peer_throttles: Vec<(VerifyingKey, Turns)>,
}

impl Runtimes {
    /// The current runtime for every listed key.
    pub fn current() -> Self {
        let [clients, nodes, peers] = [(); 3].map(|()| Handle::current());
        Self { clients, nodes, peers, peer_throttles: Vec::new() }
    }
}

/// Whom a server serves, and within which bounds.
pub struct Access<F> {
    /// Tells whether a key is listed.
    pub listing: F,
    /// Where everybody else is served.
    pub public: PublicAccess,
    /// The bounds.
    pub limits: Limits,
}

/// Serves `routes` as the holder of `key`, to everybody as the public. Dropping it closes every connection.
pub async fn serve(
    listener: TcpListener,
    key: &SigningKey,
    routes: Routes,
) -> io::Result<Infallible> {
    let (public, limits) = Default::default();
    let access = Access { listing: |_: &_| None, public, limits };
    serve_on(listener, key, routes, access, Runtimes::current()).await
}

/// The same, with listed keys. The current runtime accepts connections, and makes listed keys' handshakes.
/// It returns only if it cannot start.
pub async fn serve_on(
    listener: TcpListener,
    key: &SigningKey,
    routes: Routes,
    access: Access<impl Fn(&VerifyingKey) -> Option<Listing> + Send + Sync + 'static>,
    runtimes: Runtimes,
) -> io::Result<Infallible> {
    if let Err(error) = rlimit::increase_nofile_limit(1 << 16) {
        tracing::warn!(%error, "the public may be able to use up this process's file descriptors");
    }
    let Access { listing, public, limits } = access;
    let public_listener = match public {
        PublicAccess::At(address) => Some(listen(address)?),
        PublicAccess::Shared | PublicAccess::Closed => None,
    };
    let public_thread = RuntimeThread::start("public")?;
    let server = Arc::new(Server {
        tls: Arc::new(tls::server(key)).into(),
        routes: routes.prepare(),
        limits,
        listing: Box::new(listing),
        door: Door::new(limits),
        runtimes,
        public_runtime: public_thread.runtime().clone(),
        public_handshakes: Semaphore::new(limits.handshakes).into(),
        identity: key.verifying_key(),
        hints: Mutex::default(),
        public_cpu: CpuPool::with_own_thread(limits.public_cores),
        handshake_cpu: CpuPool::new(limits.node_cores),
        node_cpu: CpuPool::new(limits.node_cores),
        client_cpu: CpuPool::new(1.0),
        worker_cpu: CpuPool::new(limits.worker_cores.into()),
        workers: Mutex::default(),
    });
    let mut tasks = JoinSet::new();
    if let Some(listener) = public_listener {
        let accepting = server.clone().accept(listener, true);
        tasks.spawn(async move { match accepting.await {} });
    }
    Ok(server.accept(listener, public == PublicAccess::Shared).await)
}

type ListingOf = dyn Fn(&VerifyingKey) -> Option<Listing> + Send + Sync;

struct Server {
    tls: TlsAcceptor,
    routes: Routes,
    limits: Limits,
    listing: Box<ListingOf>,
    door: Door,
    runtimes: Runtimes,
    public_runtime: Handle,
    /// Bounds the sockets that the public's thread holds, closed ones that it has yet to drop included.
    public_handshakes: Arc<Semaphore>,
    identity: VerifyingKey,
    /// The signature in the hint of each listed key that has called.
    hints: Mutex<HashMap<VerifyingKey, Signature>>,
    public_cpu: CpuPool<IpAddr>,
    handshake_cpu: CpuPool<VerifyingKey>,
    node_cpu: CpuPool<VerifyingKey>,
    client_cpu: CpuPool<VerifyingKey>,
    worker_cpu: CpuPool<VerifyingKey>,
    workers: Mutex<HashMap<VerifyingKey, Workers>>,
}

impl Server {
    async fn accept(self: Arc<Self>, listener: TcpListener, admits_public: bool) -> Infallible {
        let mut connections = JoinSet::new();
        loop {
            let (socket, origin) = match listener.accept().await {
                Ok((socket, address)) => (socket, origin(address.ip())),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(50)).await;
                    continue;
                }
            };
            while connections.try_join_next().is_some() {}
            let (server, pass) = (self.clone(), self.door.admit(origin, Room::Handshakes));
            connections.spawn(async move {
                let ended = server.connection(socket, origin, pass, admits_public).await;
                tracing::trace!(%origin, ?ended, "a connection ended");
            });
            // Hints that have arrived are read first, or a long backlog would close their connections.
            yield_now().await;
        }
    }

    async fn connection(
        self: Arc<Self>,
        socket: TcpStream,
        origin: IpAddr,
        mut pass: Arc<Pass>,
        admits_public: bool,
    ) -> io::Result<()> {
        let deadline = Instant::now() + HANDSHAKE;
        let hinted =
            unless_revoked(&pass, timeout_at(deadline, self.hinted_key(&socket))).await???;
        if let Some(key) = hinted {
            pass = self.door.admit(origin, Room::KnownHandshakes(key));
        }
        let served = async {
            let stream = timeout_at(deadline, self.handshake(socket, origin, hinted)).await??;
            self.serve_connection(stream, origin, &pass, admits_public).await
        };
        unless_revoked(&pass, served).await?
    }

    /// The listed key whose [`CallerHint`] is in the first bytes that arrive, which stay unread.
    async fn hinted_key(&self, socket: &TcpStream) -> io::Result<Option<VerifyingKey>> {
        // After a pause the backlog is full of callers who gave up. They are owed no handshake.
        if socket.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let mut first_bytes = [0; HELLO_BYTES];
        let length = socket.peek(&mut first_bytes).await?;
        let Some(hint) = CallerHint::read(&first_bytes[..length]) else { return Ok(None) };
        // A key's signature is always the same, so after the first good one none need be checked.
        let known = self.hints.lock().get(&hint.key).copied();
        let is_good = known.map_or_else(
            || (self.listing)(&hint.key).is_some() && hint.is_signed_for(self.identity),
            |known| known == hint.signature,
        );
        if is_good {
            self.hints.lock().insert(hint.key, hint.signature);
        }
        Ok(is_good.then_some(hint.key))
    }

    /// Makes the handshake at the expense of the `hinted` key, or else on the public's thread.
    async fn handshake(
        &self,
        socket: TcpStream,
        origin: IpAddr,
        hinted: Option<VerifyingKey>,
    ) -> io::Result<TlsStream<TcpStream>> {
        socket.set_nodelay(true)?;
        let handshake = self.tls.accept(socket);
        if let Some(key) = hinted {
            return self.handshake_cpu.share_of(key).run(handshake).await;
        }
        let permit = self.public_handshakes.clone().acquire_owned().await;
        let handshake = self.public_cpu.share_of(origin).run(handshake);
        run_on(&self.public_runtime, async move { (handshake.await, permit).0 }).await?
    }

    async fn serve_connection(
        self: &Arc<Self>,
        stream: TlsStream<TcpStream>,
        origin: IpAddr,
        pass: &Arc<Pass>,
        admits_public: bool,
    ) -> io::Result<()> {
        let certificates = stream.get_ref().1.peer_certificates();
        let identity = certificates.and_then(<[_]>::first).and_then(tls::identity);
        let listed = identity.and_then(|key| Some((key, (self.listing)(&key)?)));
        let (room, cpu, runtime) = match listed {
            Some((key, Listing::Node)) => {
                (Room::Known(key), self.node_cpu.share_of(key), &self.runtimes.nodes)
            }
            Some((key, Listing::Client)) => {
                (Room::Known(key), self.client_cpu.share_of(key), &self.runtimes.clients)
            }
            None if admits_public => {
                (Room::Strangers, self.public_cpu.share_of(origin), &self.public_runtime)
            }
            None => return Err(io::ErrorKind::PermissionDenied.into()),
        };
        pass.enter(room);

        let caller = Caller { identity, is_listed: listed.is_some(), connection: pass.number() };
        let workers = listed.map(|(key, _)| self.workers_of(key));
        let quota = Quota { connection: Some(pass.clone()), cpu: cpu.clone(), workers };
        let (server, pass) = (self.clone(), pass.clone());
        let peer = self.runtimes.peer_throttles.iter().find(|(peer, _)| Some(*peer) == identity);
        let answered = async {
            if let Some((_, throttle)) = peer {
                let answering = server.answer(stream, caller, pass, throttle.clone(), quota);
                run_on(&self.runtimes.peers, throttle.clone().take(answering)).await?
            } else {
                let answering = server.answer(stream, caller, pass, cpu.clone(), quota);
                run_on(runtime, cpu.run(answering)).await?
            }
        };
        tokio::select! {
            ended = answered => ended,
            () = self.becomes_listed(identity.filter(|_| listed.is_none())) => Ok(()),
        }
    }

    fn workers_of(&self, key: VerifyingKey) -> Workers {
        let new = || Workers {
            threads: Semaphore::new(self.limits.worker_cores.into()).into(),
            cpu: self.worker_cpu.share_of(key),
        };
        self.workers.lock().entry(key).or_insert_with(new).clone()
    }

    /// A validator may connect before it joins the committee. It is then made to connect again.
    async fn becomes_listed(&self, identity: Option<VerifyingKey>) {
        let Some(identity) = identity else { return std::future::pending().await };
        while (self.listing)(&identity).is_none() {
            tokio::time::sleep(LISTING_POLL).await;
        }
    }

    async fn answer<E>(
        self: Arc<Self>,
        mut stream: TlsStream<TcpStream>,
        caller: Caller,
        pass: Arc<Pass>,
        executor: E,
        quota: Quota,
    ) -> io::Result<()>
    where
        E: Executor<Pin<Box<dyn Future<Output = ()> + Send>>> + Clone + Send + 'static,
    {
        // A socket is watched by the runtime in which it was made.
        let socket = stream.get_mut().0;
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        let service = service_fn(|mut request: http::Request<Incoming>| {
            request.extensions_mut().insert(quota.clone());
            request.extensions_mut().insert(caller);
            let request = request.map(|body| MeteredBody::request(body, pass.clone()));
            let (response, pass) = (self.routes.clone().call(request), pass.clone());
            async move { response.await.map(|r| r.map(|body| MeteredBody::reply(body, pass))) }
        });
        Builder::new(Boxing(executor))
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

/// Does `work`, unless the connection is closed to make room.
async fn unless_revoked<T>(pass: &Pass, work: impl Future<Output = T>) -> io::Result<T> {
    tokio::select! {
        biased;
        () = pass.revoked() => Err(io::Error::other("it was closed to make room")),
        done = work => Ok(done),
    }
}

/// Gives hyper's tasks, whose type has no name, to an executor of boxed tasks.
#[derive(Clone)]
struct Boxing<E>(E);

impl<E, F> Executor<F> for Boxing<E>
where
    E: Executor<Pin<Box<dyn Future<Output = ()> + Send>>>,
    F: Future<Output = ()> + Send + 'static,
{
    fn execute(&self, work: F) {
        self.0.execute(Box::pin(work));
    }
}
