//! A gRPC server over pinned TLS, for two kinds of caller that share no thread, connection limit or
//! memory.
//!
//! Nodes and listed clients are known by their keys, and each key has its own share. The public,
//! which is every unauthenticated or unlisted client, has one thread with a fixed part of a core,
//! and each address has a share of that. Nothing protects the public from a caller with many
//! addresses.

mod access;
mod connection_limiter;
mod http1;
mod meter;
mod quota;
mod unread_frames;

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

pub use self::{
    access::{Access, Allowance, Caller, Limits, Listing, PublicAccess, Runtimes},
    http1::serve_http1,
    quota::{Charge, Quota},
};
use self::{
    connection_limiter::{ConnectionLimiter, ConnectionPermit, PeerClass, origin},
    meter::{Call, MeteredReply, MeteredRequest},
    quota::Workers,
    unread_frames::UnreadFrames,
};
use crate::{
    RuntimeThread,
    caller_hint::CallerHint,
    cpu_share::CpuPool,
    framing::{FrameHeaders, HTTP2_FRAME, HTTP2_WINDOW},
    run_on,
    short_polls::{CheckedSocket, FrameLimit, TimeSlice, in_slices},
    tls,
};

const HANDSHAKE: Duration = Duration::from_secs(5);
/// A `ClientHello` of up to this size is searched for a hint.
const HELLO_BYTES: usize = 2048;
/// The keep-alive interval and timeout. It is long, because a server only has to free what a
/// vanished caller held.
const PING: Duration = Duration::from_secs(10);
/// How often an unlisted key is looked up again, in case it has joined the committee.
const LISTING_POLL: Duration = Duration::from_secs(1);
/// How often a listed key is looked up again, in case it has left.
const UNLISTING_POLL: Duration = Duration::from_secs(10);

/// Listens on `address`, even straight after a crash (`SO_REUSEADDR`). Call it inside a runtime.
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

/// Serves `routes` under the identity `key`, and treats every caller as the public. Dropping the
/// future closes every connection.
pub async fn serve(
    listener: TcpListener,
    key: &SigningKey,
    routes: Routes,
) -> io::Result<Infallible> {
    let (public, limits) = Default::default();
    let access = Access { listing: |_: &_| None, public, limits };
    serve_on(listener, key, routes, access, Runtimes::current()).await
}

/// Like [`serve`], but with listed keys. The current runtime accepts connections and makes listed
/// keys' handshakes. It returns only if it cannot start.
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
        limiter: ConnectionLimiter::new(limits),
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

type Stream = TlsStream<CheckedSocket<TcpStream, TimeSlice>>;
type ListingOf = dyn Fn(&VerifyingKey) -> Option<Listing> + Send + Sync;

struct Server {
    tls: TlsAcceptor,
    routes: Routes,
    limits: Limits,
    listing: Box<ListingOf>,
    limiter: ConnectionLimiter,
    runtimes: Runtimes,
    public_runtime: Handle,
    /// Bounds the sockets that the public's thread holds, including closed ones that it has yet to
    /// drop.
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
            let (socket, origin) = next_connection(&listener).await;
            while connections.try_join_next().is_some() {}
            let (server, permit) = (self.clone(), self.limiter.admit(origin, PeerClass::Unread));
            connections.spawn(async move {
                let ended = server.connection(socket, origin, permit, admits_public).await;
                tracing::trace!(%origin, ?ended, "a connection ended");
            });
            // Yielding lets waiting connections read their hints. Otherwise a long accept queue
            // would evict them.
            yield_now().await;
        }
    }

    async fn connection(
        self: Arc<Self>,
        socket: TcpStream,
        origin: IpAddr,
        mut permit: Arc<ConnectionPermit>,
        admits_public: bool,
    ) -> io::Result<()> {
        let deadline = Instant::now() + HANDSHAKE;
        let hinted =
            unless_evicted(&permit, timeout_at(deadline, self.hinted_key(&socket))).await???;
        let class = hinted.map_or(PeerClass::Handshakes, PeerClass::ListedHandshakes);
        permit = self.limiter.admit(origin, class);
        let served = async {
            let stream = timeout_at(deadline, self.handshake(socket, origin, hinted)).await??;
            self.serve_connection(stream, origin, &permit, admits_public).await
        };
        unless_evicted(&permit, served).await?
    }

    /// Returns the listed key whose [`CallerHint`] is in the first bytes, without consuming them.
    async fn hinted_key(&self, socket: &TcpStream) -> io::Result<Option<VerifyingKey>> {
        // After a pause the accept queue is full of callers that gave up. They get no handshake.
        if socket.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let mut first_bytes = [0; HELLO_BYTES];
        let length = socket.peek(&mut first_bytes).await?;
        let Some(hint) = CallerHint::read(&first_bytes[..length]) else { return Ok(None) };
        // A key's signature is deterministic, so later hints are compared with the first valid one.
        let known = self.hints.lock().get(&hint.key).copied();
        let is_good = known.map_or_else(
            || {
                (self.listing)(&hint.key).is_some_and(|it| it != Listing::Retired)
                    && hint.is_signed_for(self.identity)
            },
            |known| known == hint.signature,
        );
        if is_good {
            self.hints.lock().insert(hint.key, hint.signature);
        }
        Ok(is_good.then_some(hint.key))
    }

    /// Makes the TLS handshake, charged to the `hinted` key, or else on the public's thread.
    async fn handshake(
        &self,
        socket: TcpStream,
        origin: IpAddr,
        hinted: Option<VerifyingKey>,
    ) -> io::Result<Stream> {
        socket.set_nodelay(true)?;
        let handshake = in_slices(self.tls.accept(CheckedSocket::new(socket, TimeSlice)));
        if let Some(key) = hinted {
            return self.handshake_cpu.share_of(key).run(handshake).await;
        }
        let permit = self.public_handshakes.clone().acquire_owned().await;
        let handshake = self.public_cpu.share_of(origin).run(handshake);
        run_on(&self.public_runtime, async move { (handshake.await, permit).0 }).await?
    }

    async fn serve_connection(
        self: &Arc<Self>,
        stream: Stream,
        origin: IpAddr,
        permit: &Arc<ConnectionPermit>,
        admits_public: bool,
    ) -> io::Result<()> {
        let certificates = stream.get_ref().1.peer_certificates();
        let identity = certificates.and_then(<[_]>::first).and_then(tls::identity);
        let listing = identity.and_then(|key| (self.listing)(&key));
        let listed = identity.zip(listing).filter(|(_, it)| *it != Listing::Retired);
        let (class, cpu, runtime) = match listed {
            Some((key, Listing::Node)) => {
                (PeerClass::Listed(key), self.node_cpu.share_of(key), &self.runtimes.nodes)
            }
            Some((key, Listing::Client)) => {
                (PeerClass::Listed(key), self.client_cpu.share_of(key), &self.runtimes.clients)
            }
            _ if admits_public => {
                (PeerClass::Public, self.public_cpu.share_of(origin), &self.public_runtime)
            }
            _ => return Err(io::ErrorKind::PermissionDenied.into()),
        };
        permit.enter(class);

        let caller =
            Caller { identity, is_listed: listed.is_some(), connection: permit.number(), origin };
        let workers = listed.map(|(key, _)| self.workers_of(key));
        let quota = Quota { connection: Some(permit.clone()), cpu: cpu.clone(), workers };
        let (server, permit) = (self.clone(), permit.clone());
        let peer = self.runtimes.peer_throttles.iter().find(|(peer, _)| Some(*peer) == identity);
        let answered = async {
            if let Some((_, throttle)) = peer {
                let answering = server.answer(stream, caller, permit, throttle.clone(), quota);
                run_on(&self.runtimes.peers, throttle.clone().run(answering)).await?
            } else {
                let answering = server.answer(stream, caller, permit, cpu.clone(), quota);
                run_on(runtime, cpu.run(answering)).await?
            }
        };
        tokio::select! {
            ended = answered => ended,
            () = self.listing_changes(identity, listing) => Ok(()),
        }
    }

    fn workers_of(&self, key: VerifyingKey) -> Workers {
        let new = || Workers {
            threads: Semaphore::new(self.limits.worker_cores.into()).into(),
            cpu: self.worker_cpu.share_of(key),
        };
        self.workers.lock().entry(key).or_insert_with(new).clone()
    }

    /// Returns when `identity` becomes listed, or ceases to be. A validator may be connected when it
    /// joins or leaves the committee, and is then disconnected so that it reconnects as what it is.
    async fn listing_changes(&self, identity: Option<VerifyingKey>, listing: Option<Listing>) {
        let Some(identity) = identity else { return std::future::pending().await };
        while (self.listing)(&identity) == listing {
            tokio::time::sleep(if listing.is_some() { UNLISTING_POLL } else { LISTING_POLL }).await;
        }
    }

    async fn answer<E>(
        self: Arc<Self>,
        mut stream: Stream,
        caller: Caller,
        permit: Arc<ConnectionPermit>,
        executor: E,
        quota: Quota,
    ) -> io::Result<()>
    where
        E: Executor<Pin<Box<dyn Future<Output = ()> + Send>>> + Clone + Send + 'static,
    {
        // A tokio socket is bound to the runtime that created it, so it is recreated in this one.
        let socket = &mut stream.get_mut().0.socket;
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        // Nobody is charged for the buffer of a read-ahead, so the public gets none.
        if caller.is_listed {
            stream.get_mut().0.read_ahead();
        }
        let frames = UnreadFrames::new(permit.clone(), !caller.is_listed);
        let service = service_fn(|mut request: http::Request<Incoming>| {
            request.extensions_mut().insert(quota.clone());
            request.extensions_mut().insert(caller);
            let call = Call::new(permit.clone());
            let request =
                request.map(|body| MeteredRequest::new(body, call.clone(), frames.clone()));
            let response = self.routes.clone().call(request);
            async move { response.await.map(|r| r.map(|body| MeteredReply::new(body, call))) }
        });
        let stream = CheckedSocket::new(stream, FrameLimit(FrameHeaders::of_client()));
        let connection = Builder::new(Boxing(executor))
            .timer(TokioTimer::new())
            .initial_connection_window_size(2 * HTTP2_WINDOW)
            .initial_stream_window_size(HTTP2_WINDOW)
            .max_frame_size(HTTP2_FRAME)
            .max_concurrent_streams(self.limits.streams)
            .max_header_list_size(4096)
            .keep_alive_interval(PING)
            .keep_alive_timeout(PING)
            .serve_connection(TokioIo::new(CheckedSocket::new(stream, frames.clone())), service);
        in_slices(connection).await.map_err(io::Error::other)
    }
}

/// Accepts a connection, and returns it with its [`origin`].
async fn next_connection(listener: &TcpListener) -> (TcpStream, IpAddr) {
    loop {
        match listener.accept().await {
            Ok((socket, address)) => return (socket, origin(address.ip())),
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Awaits `work`, unless the connection is evicted first.
fn unless_evicted<T>(
    permit: &ConnectionPermit,
    work: impl Future<Output = T>,
) -> impl Future<Output = io::Result<T>> {
    let work = Box::pin(work);
    async move {
        tokio::select! {
            biased;
            () = permit.evicted() => Err(io::Error::other("the connection was evicted")),
            done = work => Ok(done),
        }
    }
}

/// An adapter that boxes hyper's tasks, whose type cannot be named, for an executor of boxed tasks.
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
