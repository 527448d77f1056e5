//! An HTTP/2 connection to one node, for any gRPC client. It reconnects whenever a call finds it
//! closed.
//!
//! Calls fail with `UNAVAILABLE` while the node is unreachable. A node that answers pings but not
//! calls is not detected here, so callers set their own deadlines.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};

use futures::future::{BoxFuture, FutureExt, Shared};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tonic::{Status, body::Body};

use crate::{
    Contact, CpuShare, CpuThrottle,
    framing::{FrameHeaders, HTTP2_FRAME, HTTP2_WINDOW},
    idle_timeout::{IDLE_TIMEOUT, PING_INTERVAL},
    reply_body::ReplyBody,
    route::Route,
    short_polls::{CheckedSocket, FrameLimit, ReadCheck, in_slices},
};

/// How long all calls fail at once after a failed dial, so that a dead node stays cheap.
const FAILURE_CACHE_TIME: Duration = Duration::from_millis(50);

type Dial = Shared<BoxFuture<'static, Result<SendRequest<Body>, Status>>>;

/// A connection to a node, shared by its clones. Get one from a [`Dialer`](crate::Dialer).
#[derive(Clone)]
pub struct Channel {
    route: Arc<Route>,
    latest: Arc<Mutex<Option<(Instant, Dial)>>>,
    /// The bytes of replies that have begun to arrive.
    incomplete: Arc<AtomicUsize>,
    received: ByteCount,
}

impl Channel {
    pub(crate) fn new(route: Route) -> Self {
        let (latest, incomplete, received) = Default::default();
        Self { route: Arc::new(route), latest, incomplete, received }
    }

    /// The node at the other end.
    pub fn contact(&self) -> &Contact {
        &self.route.contact
    }

    /// The bytes that have arrived from the node, pings and parts of replies included.
    pub fn received(&self) -> u64 {
        self.received.0.load(Relaxed)
    }

    fn connection(&self) -> Dial {
        let mut latest = self.latest.lock();
        let is_usable = |(began, dial): &&(Instant, Dial)| match dial.peek() {
            None => true,
            Some(Ok(connection)) => !connection.is_closed(),
            Some(Err(_)) => began.elapsed() < FAILURE_CACHE_TIME,
        };
        if let Some((_, dial)) = latest.as_ref().filter(is_usable) {
            return dial.clone();
        }
        let (route, received) = (self.route.clone(), self.received.clone());
        let dial =
            async move { open(&route, received).await.map_err(|error| route.unreachable(&*error)) };
        // A node pays for its handshakes too, since it can close each connection at once.
        let dial = self.route.throttle.clone().run(self.route.cpu.clone().run(in_slices(dial)));
        let dial = dial.boxed().shared();
        // The dial continues even if every caller gives up, so that the next call can use it.
        tokio::spawn(dial.clone());
        *latest = Some((Instant::now(), dial.clone()));
        dial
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

async fn open(
    route: &Route,
    received: ByteCount,
) -> Result<SendRequest<Body>, tonic::codegen::StdError> {
    let window = route.window.unwrap_or(HTTP2_WINDOW);
    let stream = CheckedSocket::new(route.dial().await?, FrameLimit(FrameHeaders::default()));
    let (sender, connection) = Builder::new(Executor(route.throttle.clone(), route.cpu.clone()))
        .timer(TokioTimer::new())
        .initial_connection_window_size(window.saturating_mul(2))
        .initial_stream_window_size(window)
        .max_frame_size(HTTP2_FRAME)
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(20 * IDLE_TIMEOUT)
        .keep_alive_while_idle(true)
        .handshake(TokioIo::new(CheckedSocket::new(stream, received)))
        .await?;
    tokio::spawn(connection);
    Ok(sender)
}

impl Route {
    fn unreachable(&self, error: &dyn std::error::Error) -> Status {
        Status::unavailable(format!("{} at {}: {error}", self.contact.name, self.contact.address))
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
        let (connection, route) = (self.connection(), self.route.clone());
        let incomplete = self.incomplete.clone();
        Box::pin(async move {
            let mut uri = request.uri().clone().into_parts();
            uri.scheme = Some(http::uri::Scheme::HTTPS);
            uri.authority = Some(http::uri::Authority::from_static("tidewater"));
            *request.uri_mut() = uri.try_into().map_err(|error| route.unreachable(&error))?;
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
