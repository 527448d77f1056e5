//! Keeps one poll of an HTTP/2 connection short, whatever its peer sends.
//!
//! A poll cannot be interrupted, and is charged only when it ends. Left alone it lasts as long as
//! there are bytes to read, and the peer chooses bytes that are slow to decode. Two checks bound it,
//! at both ends of every connection:
//!
//! - [`TimeSlice`], below TLS, yields once a poll has been reading for [`SLICE`].
//! - [`FrameLimit`], above TLS, refuses a long frame that is not data, since a frame is decoded at once.

use std::{
    cell::Cell,
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::framing::{DATA, FrameHeaders};
use crate::read_ahead::ReadAhead;
use crate::traffic::{RECEIVED_BYTES, SENT_BYTES};

/// How long after its first read a poll may read again.
const SLICE: Duration = Duration::from_micros(250);
/// The longest frame other than `DATA`. No header list that either end accepts needs more.
const LONGEST_CONTROL_FRAME: u32 = 16 << 10;

tokio::task_local! {
    /// When the current poll first read from its socket.
    static FIRST_READ: Cell<Option<Instant>>;
}

/// Runs `work`, whose socket has a [`TimeSlice`]. Only a new poll of `work` begins a new slice: hyper
/// tries a socket again within one poll whenever it has found a request.
pub(crate) fn in_slices<T>(work: impl Future<Output = T>) -> impl Future<Output = T> {
    let mut work = Box::pin(work);
    poll_fn(move |cx| FIRST_READ.sync_scope(Cell::new(None), || work.as_mut().poll(cx)))
}

/// A rule for the reads of a [`CheckedSocket`].
pub(crate) trait ReadCheck: Unpin {
    fn before_read(&mut self, _cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn after_read(&mut self, _bytes: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn after_write(&mut self, _bytes: usize) {}
}

/// Ends the reads of a poll of [`in_slices`] after [`SLICE`]. Writes go on, so pings are answered.
/// Every connection has one directly on its socket, so it also counts the process's traffic.
pub(crate) struct TimeSlice;

impl ReadCheck for TimeSlice {
    fn before_read(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let is_over = FIRST_READ.try_with(|first| {
            let now = Instant::now();
            let began = first.get().unwrap_or(now);
            first.set(Some(began));
            now - began > SLICE
        });
        if is_over.unwrap_or(false) {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }

    fn after_read(&mut self, bytes: &[u8]) -> io::Result<()> {
        RECEIVED_BYTES.inc_by(bytes.len() as u64);
        Ok(())
    }

    fn after_write(&mut self, bytes: usize) {
        SENT_BYTES.inc_by(bytes as u64);
    }
}

/// Fails the connection at the header of a frame that exceeds [`LONGEST_CONTROL_FRAME`].
pub(crate) struct FrameLimit(pub FrameHeaders);

impl ReadCheck for FrameLimit {
    fn after_read(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some((kind, length)) = self.0.next_in(&mut bytes) {
            if kind != DATA && length > LONGEST_CONTROL_FRAME {
                let problem = format!("an HTTP/2 frame of type {kind} has {length} bytes");
                return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
            }
        }
        Ok(())
    }
}

/// A socket whose reads pass a check.
pub(crate) struct CheckedSocket<S, C> {
    pub socket: S,
    check: C,
    ahead: Option<ReadAhead>,
}

impl<S, C> CheckedSocket<S, C> {
    pub fn new(socket: S, check: C) -> Self {
        Self { socket, check, ahead: None }
    }

    /// Turns on [`ReadAhead`]. The check still sees each read of the layer above.
    pub fn read_ahead(&mut self) {
        self.ahead.get_or_insert_default();
    }
}

impl<S: AsyncRead + Unpin, C: ReadCheck> AsyncRead for CheckedSocket<S, C> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.check.before_read(cx))?;
        let before = buffer.filled().len();
        ready!(match &mut *self {
            Self { socket, ahead: Some(ahead), .. } => ahead.poll_read(socket, cx, buffer),
            Self { socket, .. } => Pin::new(socket).poll_read(cx, buffer),
        })?;
        let checked = self.check.after_read(&buffer.filled()[before..]);
        // A read that fails must return no bytes.
        Poll::Ready(checked.inspect_err(|_| buffer.set_filled(before)))
    }
}

impl<S: AsyncWrite + Unpin, C: ReadCheck> AsyncWrite for CheckedSocket<S, C> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.socket).poll_write_vectored(cx, slices))?;
        self.check.after_write(written);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use http_body_util::BodyExt;
    use tidewater_protocol::SigningKey;
    use tokio::io::{AsyncWriteExt, copy, sink, split};
    use tokio::{net::TcpListener, net::TcpStream, time::timeout};
    use tokio_rustls::{TlsAcceptor, TlsConnector};
    use tower_service::Service;

    use super::*;
    use crate::{Access, Contact, Dialer, Listing, NodeName, Runtimes, serve_on, tls};

    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const ROUNDS: u32 = 100;
    const FOR_EVER: Duration = Duration::from_secs(120);

    fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
        let length = &(payload.len() as u32).to_be_bytes()[1..];
        [length, &[kind, flags], &stream.to_be_bytes(), payload].concat()
    }

    /// Headers of about `length` bytes, each of which repeats a forbidden field. They are slow to decode.
    fn slow_headers(stream: u32, length: usize) -> Vec<u8> {
        frame(HEADERS, 5, stream, &[&b"\x40\x02te\x01x"[..], &vec![0xbe; length]].concat())
    }

    fn key() -> SigningKey {
        SigningKey::from_seed([1; 32])
    }

    /// Sends `bytes`, and returns when the other end has closed the connection.
    async fn flood(stream: impl AsyncRead + AsyncWrite, bytes: Vec<u8>) {
        let ((mut from, mut to), mut discard) = (split(stream), sink());
        let send = async { to.write_all(&bytes).await.and(to.flush().await) };
        _ = tokio::join!(send, copy(&mut from, &mut discard));
    }

    /// Floods a server on this thread as a listed node. It counts the valid requests in `seen`.
    async fn flood_server(frames: Vec<u8>, seen: Arc<AtomicUsize>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let routes = axum::Router::new().fallback(async move || _ = seen.fetch_add(1, Relaxed));
        let (public, limits) = Default::default();
        let access = Access { listing: |_: &_| Some(Listing::Node), public, limits };
        tokio::spawn(async {
            serve_on(listener, &key(), routes.into(), access, Runtimes::current()).await
        });
        let tls =
            Arc::new(tls::client(Some(tls::credentials(&key())), Some(key().verifying_key())));
        let stream = TlsConnector::from(tls).connect("node".try_into().unwrap(), socket).await;
        let preface = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[])];
        flood(stream.unwrap(), [preface.concat(), frames].concat()).await;
    }

    /// Floods a client on this thread that has two calls open. It counts their data frames in `seen`.
    async fn flood_client(frames: Vec<u8>, seen: Arc<AtomicUsize>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut channel = Dialer::anonymous().channel(&Contact {
            name: NodeName::Validator(0).to_string(),
            address: listener.local_addr().unwrap().to_string(),
            identity: key().verifying_key(),
        });
        for _ in 0..2 {
            let request = http::Request::post("/").body(tonic::body::Body::empty()).unwrap();
            let (reply, seen) = (channel.call(request), seen.clone());
            tokio::spawn(async move {
                let Ok(mut reply) = reply.await else { return };
                while let Some(Ok(_)) = reply.frame().await {
                    seen.fetch_add(1, Relaxed);
                }
            });
        }
        let socket = listener.accept().await.unwrap().0;
        let mut stream = TlsAcceptor::from(Arc::new(tls::server(&key()))).accept(socket).await;
        let (stream, mut headers) = (stream.as_mut().unwrap(), FrameHeaders::of_client());
        let mut calls = 0;
        while calls < 2 {
            let byte = [tokio::io::AsyncReadExt::read_u8(stream).await.unwrap()];
            calls += u8::from(matches!(headers.next_in(&mut &byte[..]), Some((HEADERS, _))));
        }
        flood(stream, [frame(SETTINGS, 0, 0, &[]), frames].concat()).await;
    }

    /// Returns the most that `seen` grows between two turns of another task, until it is [`ROUNDS`].
    async fn most_seen_in_one_turn(seen: Arc<AtomicUsize>) -> usize {
        let (mut before, mut most) = (0, 0);
        let watch = tokio::spawn(poll_fn(move |cx| {
            let now = seen.load(Relaxed);
            (before, most) = (now, most.max(now - before));
            cx.waker().wake_by_ref();
            if now < ROUNDS as usize { Poll::Pending } else { Poll::Ready(most) }
        }));
        timeout(FOR_EVER, watch).await.unwrap().unwrap()
    }

    #[tokio::test]
    async fn a_server_yields_between_slow_frames_even_if_valid_requests_lie_between_them() {
        let request = |stream| frame(HEADERS, 5, stream, b"\x83\x87\x84\x01\x01x");
        let round = |it| [slow_headers(4 * it + 1, 16_000), request(4 * it + 3)].concat();
        let seen = Arc::<AtomicUsize>::default();
        tokio::spawn(flood_server((0..ROUNDS).flat_map(round).collect(), seen.clone()));
        let most = most_seen_in_one_turn(seen).await;
        assert!(most <= 4, "one poll decoded {most} slow frames");
    }

    #[tokio::test]
    async fn a_client_yields_between_slow_frames() {
        let round = [slow_headers(1, 16_000), frame(DATA, 0, 3, &[0; 5])].concat();
        let frames = [frame(HEADERS, 4, 3, b"\x88"), round.repeat(ROUNDS as usize)].concat();
        let seen = Arc::<AtomicUsize>::default();
        tokio::spawn(flood_client(frames, seen.clone()));
        let most = most_seen_in_one_turn(seen).await;
        assert!(most <= 4, "one poll decoded {most} slow frames");
    }

    #[tokio::test]
    async fn neither_end_decodes_a_long_frame_of_headers() {
        let (long, seen) = (slow_headers(1, 200_000), Arc::<AtomicUsize>::default());
        let request = frame(HEADERS, 5, 3, b"\x83\x87\x84\x01\x01x");
        let reply = [frame(HEADERS, 4, 3, b"\x88"), frame(DATA, 0, 3, &[0; 5])].concat();
        let floods = async {
            flood_server([long.clone(), request].concat(), seen.clone()).await;
            flood_client([long, reply].concat(), seen.clone()).await;
        };
        timeout(FOR_EVER, floods).await.unwrap();
        assert_eq!(seen.load(Relaxed), 0);
    }
}
