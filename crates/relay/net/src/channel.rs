//! An HTTP/2 connection to one node, for any gRPC client. It reconnects whenever a call finds it
//! closed.
//!
//! Calls fail with `UNAVAILABLE` while the node is unreachable. A node that answers pings but not
//! calls is not detected here, so callers set their own deadlines.

use std::{
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};

use futures::future::{BoxFuture, FutureExt, Shared};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tidewater_protocol::{LedgerId, VerifyingKey};
use tonic::{Status, body::Body};

use crate::{
    Contact, CpuShare, CpuThrottle, Network,
    framing::{FrameHeaders, HTTP2_FRAME, HTTP2_WINDOW},
    reply_body::ReplyBody,
    route::Route,
    short_polls::{CheckedSocket, FrameLimit, ReadCheck, in_slices},
    tls,
};

/// How long all calls fail at once after a failed dial, so that a dead node stays cheap.
const FAILURE_CACHE_TIME: Duration = Duration::from_millis(50);
/// A connection that is closed when unused is kept for between one and two of these after its last call.
const LINGER: Duration = Duration::from_secs(4);

type Dial = Shared<BoxFuture<'static, Result<SendRequest<Body>, Status>>>;

/// A replica's place in its ledger, whose key a revision may replace.
pub(crate) struct Position {
    pub network: Network,
    pub ledger: LedgerId,
    pub index: u16,
    /// Makes the route to that replica under a given key.
    pub route_to: Box<dyn Fn(VerifyingKey) -> Route + Send + Sync>,
}

impl Position {
    /// The position's key, unless that is `known`.
    fn key_other_than(&self, known: VerifyingKey) -> Option<VerifyingKey> {
        self.network.replica_key(self.ledger, self.index).filter(|key| *key != known)
    }
}

/// A channel's newest connection, which may still be opening, or have failed.
struct Connection {
    began: Instant,
    dial: Dial,
    /// The bytes of replies that have begun to arrive. Each open call holds a clone.
    incomplete: Arc<AtomicUsize>,
    /// Whether a call has begun since [`close_when_unused`] last looked.
    was_called: bool,
}

/// A connection to a node, shared by its clones. Get one from a [`Dialer`](crate::Dialer).
#[derive(Clone)]
pub struct Channel {
    route: Arc<Route>,
    position: Option<Arc<Position>>,
    latest: Arc<Mutex<Option<Connection>>>,
    received: ByteCount,
}

impl Channel {
    pub(crate) fn new(route: Route, position: Option<Position>) -> Self {
        let (latest, received) = Default::default();
        Self { route: Arc::new(route), position: position.map(Arc::new), latest, received }
    }

    /// The node at the other end, with the key that it had when the channel was made.
    pub fn contact(&self) -> &Contact {
        &self.route.contact
    }

    /// The bytes that have arrived from the node, pings and parts of replies included.
    pub fn received(&self) -> u64 {
        self.received.0.load(Relaxed)
    }

    /// Whether a connection is open now.
    pub fn is_connected(&self) -> bool {
        let is_open = |it: &Connection| matches!(it.dial.peek(), Some(Ok(it)) if !it.is_closed());
        self.latest.lock().as_ref().is_some_and(is_open)
    }

    /// The connection for a new call, and its count of incomplete bytes.
    fn connection(&self) -> (Dial, Arc<AtomicUsize>) {
        let mut latest = self.latest.lock();
        latest.take_if(|it| match it.dial.peek() {
            None => false,
            Some(Ok(connection)) => connection.is_closed(),
            Some(Err(_)) => it.began.elapsed() >= FAILURE_CACHE_TIME,
        });
        let connection = latest.get_or_insert_with(|| self.dial());
        connection.was_called = true;
        (connection.dial.clone(), connection.incomplete.clone())
    }

    fn dial(&self) -> Connection {
        let dial =
            open_with_current_key(self.route.clone(), self.position.clone(), self.received.clone());
        // A node pays for its handshakes too, since it can close each connection at once.
        let dial = self.route.throttle.clone().run(self.route.cpu.clone().run(in_slices(dial)));
        let dial = dial.boxed().shared();
        // The dial continues even if every caller gives up, so that the next call can use it.
        tokio::spawn(dial.clone());
        let began = Instant::now();
        if self.route.closes_unused {
            tokio::spawn(close_when_unused(Arc::downgrade(&self.latest), began));
        }
        Connection { began, dial, incomplete: Arc::default(), was_called: false }
    }
}

/// Closes the connection that was dialled at `began`, once no call has been open for [`LINGER`].
async fn close_when_unused(latest: Weak<Mutex<Option<Connection>>>, began: Instant) {
    loop {
        tokio::time::sleep(LINGER).await;
        let Some(latest) = latest.upgrade() else { return };
        let mut latest = latest.lock();
        let Some(connection) = latest.as_mut().filter(|it| it.began == began) else { return };
        let has_open_call = Arc::strong_count(&connection.incomplete) > 1;
        if !std::mem::replace(&mut connection.was_called, has_open_call) {
            *latest = None;
            return;
        }
    }
}

/// An executor that charges a connection's tasks to the CPU limits of the node at its other end.
#[derive(Clone)]
struct Executor(CpuThrottle, CpuShare);

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, work: F) {
        self.0.execute(self.1.clone().run(in_slices(work)));
    }
}

/// Counts the bytes that a channel's connections have read.
#[derive(Clone, Default)]
struct ByteCount(Arc<AtomicU64>);

impl ReadCheck for ByteCount {
    fn after_read(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.fetch_add(bytes.len() as u64, Relaxed);
        Ok(())
    }
}

/// Fails a connection at its first read after a revision has retired the node's key.
struct UntilRetired(Option<Arc<Position>>, VerifyingKey);

impl ReadCheck for UntilRetired {
    fn after_read(&mut self, _: &[u8]) -> io::Result<()> {
        match self.0.as_ref().and_then(|position| position.key_other_than(self.1)) {
            Some(_) => Err(io::Error::other("the node's key has been retired")),
            None => Ok(()),
        }
    }
}

/// Opens a connection. If the replica shows another key, it waits for a search, and tries again.
async fn open_with_current_key(
    mut route: Arc<Route>,
    position: Option<Arc<Position>>,
    received: ByteCount,
) -> Result<SendRequest<Body>, Status> {
    let mut failure = None;
    loop {
        let later = position
            .as_ref()
            .and_then(|it| it.key_other_than(route.contact.identity).map(&it.route_to));
        match (later, failure) {
            (Some(later), _) => route = later.into(),
            (None, Some(failure)) => return Err(failure),
            (None, None) => {}
        }
        let status = match open(&route, position.clone(), received.clone()).await {
            Ok(connection) => return Ok(connection),
            Err(error) => route.unreachable(&*error),
        };
        if let Some(position) =
            position.as_ref().filter(|_| status.message().contains(tls::OTHER_KEY))
        {
            position.network.doubt_keys();
            position.network.await_key_search().await;
        } else if let Some(position) = position.as_ref().filter(|_| received.0.load(Relaxed) == 0) {
            position.network.on_unreached_replica();
        }
        failure = Some(status);
    }
}

async fn open(
    route: &Route,
    position: Option<Arc<Position>>,
    received: ByteCount,
) -> Result<SendRequest<Body>, tonic::codegen::StdError> {
    let window = route.window.unwrap_or(HTTP2_WINDOW);
    let stream = CheckedSocket::new(route.dial().await?, FrameLimit(FrameHeaders::default()));
    let stream = CheckedSocket::new(stream, UntilRetired(position, route.contact.identity));
    let (sender, connection) = Builder::new(Executor(route.throttle.clone(), route.cpu.clone()))
        .timer(TokioTimer::new())
        .initial_connection_window_size(window.saturating_mul(2))
        .initial_stream_window_size(window)
        .max_frame_size(HTTP2_FRAME)
        .keep_alive_interval(route.keep_alive.ping_interval)
        .keep_alive_timeout(20 * route.keep_alive.idle_timeout())
        .keep_alive_while_idle(true)
        .handshake(TokioIo::new(CheckedSocket::new(stream, received)))
        .await?;
    tokio::spawn(connection);
    Ok(sender)
}

impl Route {
    fn unreachable(&self, error: &dyn std::error::Error) -> Status {
        Status::unavailable(format!("{} at {}: {error}", self.contact.name, self.first_address()))
    }
}

impl tower_service::Service<http::Request<Body>> for Channel {
    type Response = http::Response<ReplyBody>;
    type Error = Status;
    type Future = BoxFuture<'static, Result<Self::Response, Status>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, mut request: http::Request<Body>) -> Self::Future {
        let ((connection, incomplete), route) = (self.connection(), self.route.clone());
        Box::pin(async move {
            let mut uri = request.uri().clone().into_parts();
            uri.scheme = Some(http::uri::Scheme::HTTPS);
            uri.authority = Some(http::uri::Authority::from_static("tidewater"));
            *request.uri_mut() = uri.try_into().map_err(|error| route.unreachable(&error))?;
            crate::stated_rules::add_to(request.headers_mut());
            let response = connection.await?.send_request(request).await;
            let response = response.map_err(|error| route.unreachable(&error))?;
            Ok(response.map(|body| ReplyBody::new(body, incomplete)))
        })
    }
}

impl std::fmt::Debug for Channel {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Channel").field(&self.route.contact.name).finish()
    }
}
