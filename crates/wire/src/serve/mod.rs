//! Serves gRPC over pinned TLS to anybody, within bounds that no caller can raise.
//! Connections and the bytes that they hold in transit are rationed here, for each known identity
//! apart and for all strangers together. So is processor time, which a service extends to its own tasks
//! and threads through [`CpuShare`].

mod cpu;
mod door;
mod meter;
mod node_addresses;
mod prefix;
mod tab;

use std::{
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    pin::Pin,
    sync::Arc,
    time::Duration,
};

use hyper::{body::Incoming, rt::Executor, server::conn::http2::Builder, service::service_fn};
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

pub use self::{cpu::CpuShare, tab::Tab};
use self::{
    cpu::{Owner, Scheduler},
    door::{Door, Pass, Room},
    meter::{MeteredBody, MeteredSocket},
    node_addresses::NodeAddresses,
};
use crate::{
    Contact, Turns,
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
    /// Connections that have not yet finished their handshake: from nodes' addresses, and again from all others.
    pub handshakes: usize,
    /// For all strangers together.
    pub strangers: Ration,
    /// For each known identity.
    pub known: Ration,
    /// Calls at once on one connection.
    pub streams: u32,
    /// The share of one core for handshakes from addresses that are no node's.
    pub handshake_cpu: f64,
    /// The same for the public's work that has earned no credit, and again for handshakes from nodes' addresses.
    pub public_cpu: f64,
    /// The same for all known identities together.
    pub known_cpu: f64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            handshakes: 512,
            strangers: Ration { connections: 1024, bytes: 256 << 20 },
            known: Ration { connections: 32, bytes: 192 << 20 },
            streams: 128,
            handshake_cpu: 0.1,
            public_cpu: 0.2,
            known_cpu: 0.8,
        }
    }
}

/// Who is at the other end of a request's connection.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// The key that the caller proved to hold. Anybody can make one.
    pub identity: Option<VerifyingKey>,
    /// Whether the server knows that key, as a replica's, a validator's or a listed relayer's.
    pub is_known: bool,
    /// Where it calls from.
    pub address: SocketAddr,
    /// Different for each connection to this server.
    pub connection: u64,
}

impl Caller {
    /// Its key, if the server knows it.
    pub fn known_identity(&self) -> Option<VerifyingKey> {
        self.identity.filter(|_| self.is_known)
    }

    /// Present on every request that came through [`serve`].
    pub fn of<T>(request: &tonic::Request<T>) -> Option<&Self> {
        request.extensions().get()
    }

    /// The part of its address that it cannot change for free.
    pub fn origin(&self) -> IpAddr {
        prefix::origin(self.address.ip())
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

/// The runtimes on which a server's connections are served once their handshake is done.
/// No class of caller can delay another that has a runtime of its own.
#[derive(Clone)]
pub struct Runtimes {
    /// For callers with no known identity.
    pub public: Handle,
    /// For validators, relayers and other known identities.
    pub known: Handle,
    /// For a replica's peers.
    pub peers: Handle,
    /// Those peers, each with the throttle that [`Mesh::turns`](crate::Mesh::turns) gives.
    pub peer_throttles: Vec<(VerifyingKey, Turns)>,
}

impl Runtimes {
    /// The current runtime for everybody.
    pub fn current() -> Self {
        let [public, known, peers] = [(); 3].map(|()| Handle::current());
        Self { public, known, peers, peer_throttles: Vec::new() }
    }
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
    serve_on(listener, key, routes, limits, known, Vec::new(), Runtimes::current()).await;
}

/// The same, but only the handshakes are made on the current runtime.
/// Handshakes from the addresses of `nodes` wait for no stranger's, nor do those of a known identity that calls again.
pub async fn serve_on(
    listener: TcpListener,
    key: &SigningKey,
    routes: Routes,
    limits: Limits,
    known: impl Fn(&VerifyingKey) -> bool + Send + Sync + 'static,
    nodes: Vec<Contact>,
    runtimes: Runtimes,
) {
    if let Err(error) = rlimit::increase_nofile_limit(1 << 16) {
        tracing::warn!(%error, "strangers may be able to use up this process's file descriptors");
    }
    let tls = Arc::new(tls::server(key)).into();
    let server = Arc::new(Server {
        tls,
        routes: routes.prepare(),
        limits,
        known: Box::new(known),
        runtimes,
        node_addresses: NodeAddresses::default(),
        node_handshake_cpu: Scheduler::new(limits.public_cpu),
        handshake_cpu: Scheduler::new(limits.handshake_cpu),
        public_cpu: Scheduler::new(limits.public_cpu),
        known_cpu: Scheduler::new(limits.known_cpu),
    });
    let door = Door::new(limits);
    let mut connections = JoinSet::new();
    for contact in nodes {
        let server = server.clone();
        connections.spawn(async move { server.node_addresses.look_up(contact).await });
    }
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
        let (room, scheduler) = match server.node_addresses.contains(address.ip()) {
            true => (Room::NodeHandshakes, server.node_handshake_cpu.clone()),
            false => (Room::Handshakes, server.handshake_cpu.clone()),
        };
        let (server, pass) = (server.clone(), door.admit(address.ip(), room));
        connections.spawn(async move {
            tokio::select! {
                biased;
                () = pass.revoked() => tracing::debug!(%address, "closed a connection to make room"),
                result = server.converse(socket, address, &pass, scheduler) => if let Err(error) = result {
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
    runtimes: Runtimes,
    node_addresses: NodeAddresses,
    node_handshake_cpu: Scheduler,
    handshake_cpu: Scheduler,
    public_cpu: Scheduler,
    known_cpu: Scheduler,
}

impl Server {
    async fn converse(
        self: Arc<Self>,
        socket: TcpStream,
        address: SocketAddr,
        pass: &Arc<Pass>,
        handshake_cpu: Scheduler,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        // After a pause the backlog is full of callers who gave up. They are owed no handshake.
        if timeout(HANDSHAKE, socket.ready(Interest::READABLE)).await??.is_read_closed() {
            return Ok(());
        }
        let address_owner = Owner::Address(address.ip());
        let handshake = handshake_cpu.join(address_owner).run(self.tls.accept(socket));
        let stream = timeout(HANDSHAKE, handshake).await??;
        let certificates = stream.get_ref().1.peer_certificates();
        let identity = certificates.and_then(<[_]>::first).and_then(tls::identity);
        let known = identity.filter(&self.known);
        let (room, cpu, runtime) = match known {
            Some(key) => {
                self.node_addresses.record(key, address.ip());
                (Room::Known(key), self.known_cpu.join(Owner::Identity(key)), &self.runtimes.known)
            }
            None => (Room::Strangers, self.public_cpu.join(address_owner), &self.runtimes.public),
        };
        pass.enter(room, cpu.clone());

        let caller =
            Caller { identity, is_known: known.is_some(), address, connection: pass.number() };
        let (server, pass, mut task) = (self.clone(), pass.clone(), JoinSet::new());
        let peer = self.runtimes.peer_throttles.iter().find(|(peer, _)| Some(*peer) == identity);
        if let Some((_, throttle)) = peer {
            let answering =
                server.answer(stream, caller, pass, throttle.clone(), CpuShare::default());
            task.spawn_on(throttle.clone().take(answering), &self.runtimes.peers);
        } else {
            let answering = server.answer(stream, caller, pass, cpu.clone(), cpu.clone());
            task.spawn_on(cpu.run(answering), runtime);
        }
        tokio::select! {
            Some(ended) = task.join_next() => ended?,
            () = self.becomes_known(identity.filter(|_| known.is_none())) => Ok(()),
        }
    }

    /// A validator may connect before it joins the committee. It is then made to connect again.
    async fn becomes_known(&self, identity: Option<VerifyingKey>) {
        let Some(identity) = identity else { return std::future::pending().await };
        while !(self.known)(&identity) {
            tokio::time::sleep(PING).await;
        }
    }

    async fn answer<E>(
        self: Arc<Self>,
        mut stream: TlsStream<TcpStream>,
        caller: Caller,
        pass: Arc<Pass>,
        executor: E,
        cpu: CpuShare,
    ) -> io::Result<()>
    where
        E: Executor<Pin<Box<dyn Future<Output = ()> + Send>>> + Clone + Send + 'static,
    {
        // A socket is watched by the runtime in which it was made.
        let socket = stream.get_mut().0;
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        let service = service_fn(|mut request: http::Request<Incoming>| {
            request.extensions_mut().insert(cpu.clone());
            request.extensions_mut().insert(caller);
            request.extensions_mut().insert(Tab(pass.clone()));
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
