//! Memory accounting for a connection, wherever in the HTTP/2 and gRPC layers its bytes wait.
//!
//! A request's bytes count from the socket until their call ends, and a reply's from its encoding
//! until its buffer is freed.

use std::{
    io,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
};

use bytes::{Bytes, BytesMut};
use http_body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::task::coop::poll_proceed;
use tonic::{Status, codegen::StdError};

use super::connection_limiter::{ConnectionPermit, Flow};
use super::unread_frames::UnreadFrames;
use crate::framing::{HTTP2_FRAME, MAX_FRAME, MessageBoundaries};
use crate::short_polls::ReadCheck;

/// About what an open gRPC call keeps in memory, however small its messages.
const CALL_BYTES: usize = 16 << 10;
/// No service takes a longer message, envelope included.
const LONGEST_MESSAGE: usize = MAX_FRAME + 1024;

/// Charges what a connection reads, and ends its reads once it is evicted.
impl ReadCheck for Arc<UnreadFrames> {
    fn before_read(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.permit.is_evicted() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        Poll::Ready(Ok(()))
    }

    fn after_read(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.permit.received.fetch_add(bytes.len() as u64, Relaxed);
        self.on_received(bytes);
        Ok(())
    }
}

/// The memory of one call. It is charged until the last of the call's parts is dropped: its request,
/// its handler, its reply, and each frame of that reply.
pub struct Call {
    permit: Arc<ConnectionPermit>,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    /// A call's buffers keep the size of the largest message that has passed through them.
    largest_request: usize,
    largest_reply: usize,
    /// What has come of the request's next message.
    incomplete: usize,
    /// The bytes of the reply's frames that have not been freed.
    unsent: usize,
}

impl Usage {
    fn bytes(&self) -> usize {
        self.largest_request + self.incomplete + self.largest_reply.max(self.unsent)
    }
}

impl Call {
    pub fn new(permit: Arc<ConnectionPermit>) -> Arc<Self> {
        Arc::new(Self { permit, usage: Mutex::default() })
    }

    fn update(&self, change: impl FnOnce(&mut Usage)) {
        let mut usage = self.usage.lock();
        let before = usage.bytes();
        change(&mut usage);
        if usage.bytes() > before {
            self.permit.charge(Flow::Kept, usage.bytes() - before);
        } else if usage.bytes() < before {
            self.permit.release(Flow::Kept, before - usage.bytes());
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.permit.release(Flow::Kept, self.usage.get_mut().bytes());
    }
}

/// The body of a gRPC request, which yields only whole messages.
///
/// tonic reserves a message's announced length as soon as it sees the prefix. Here a message takes
/// memory only as its bytes arrive, and those are charged.
pub struct MeteredRequest<B> {
    body: B,
    call: Arc<Call>,
    frames: Arc<UnreadFrames>,
    boundaries: MessageBoundaries,
    incomplete: IncompleteMessage,
    /// The pieces of whole messages that are yet to be yielded.
    whole: std::vec::IntoIter<Bytes>,
}

/// What has come of a request's next message.
#[derive(Default)]
struct IncompleteMessage {
    pieces: Vec<Bytes>,
    /// A copy of the short frames after `pieces`, each of which could keep a whole read buffer alive.
    copied: BytesMut,
    len: usize,
}

impl IncompleteMessage {
    fn push(&mut self, data: Bytes, may_keep: bool) {
        self.len += data.len();
        if may_keep && data.len() >= HTTP2_FRAME as usize / 2 {
            self.end_with(data);
        } else {
            self.copied.extend_from_slice(&data);
        }
    }

    fn end_with(&mut self, data: Bytes) {
        let copied = std::mem::take(&mut self.copied).freeze();
        self.pieces.extend([copied, data].into_iter().filter(|it| !it.is_empty()));
    }
}

impl<B> MeteredRequest<B> {
    pub fn new(body: B, call: Arc<Call>, frames: Arc<UnreadFrames>) -> Self {
        call.update(|it| it.largest_request = CALL_BYTES);
        Self {
            body,
            call,
            frames,
            boundaries: MessageBoundaries::default(),
            incomplete: IncompleteMessage::default(),
            whole: Default::default(),
        }
    }

    /// Returns the first piece of the messages that `data` completes, and keeps the rest.
    fn complete(&mut self, mut data: Bytes) -> Option<Bytes> {
        let completed = self.boundaries.completed_by(&data);
        self.frames.on_read(data.len());
        let whole = (completed > 0).then(|| {
            let last_part = data.split_to(completed - self.incomplete.len);
            if self.incomplete.len == 0 {
                return last_part;
            }
            self.incomplete.end_with(last_part);
            self.whole = std::mem::take(&mut self.incomplete).pieces.into_iter();
            self.whole.next().unwrap_or_default()
        });
        self.incomplete.push(data, !self.frames.charges_buffers);
        self.call.update(|it| {
            (it.largest_request, it.incomplete) =
                (it.largest_request.max(completed), self.incomplete.len);
        });
        whole
    }
}

impl<B: Body<Data = Bytes, Error: Into<StdError>> + Unpin> Body for MeteredRequest<B> {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let this = self.get_mut();
        if let Some(piece) = this.whole.next() {
            return Poll::Ready(Some(Ok(Frame::data(piece))));
        }
        let refusal = loop {
            if this.call.permit.is_evicted() {
                break Status::resource_exhausted("this connection holds too much");
            } else if this.boundaries.announced() > LONGEST_MESSAGE {
                break Status::out_of_range(format!("a message has at most {MAX_FRAME} bytes"));
            }
            // The caller chooses how many frames a message takes, so each counts towards a yield.
            let budget = ready!(poll_proceed(cx));
            let frame = ready!(Pin::new(&mut this.body).poll_frame(cx));
            budget.made_progress();
            match frame.transpose().map_err(Into::into)?.map(Frame::into_data) {
                Some(Ok(data)) => {
                    if let Some(whole) = this.complete(data) {
                        return Poll::Ready(Some(Ok(Frame::data(whole))));
                    }
                }
                _ if this.incomplete.len > 0 => {
                    break Status::invalid_argument("the request ends within a message");
                }
                end => return Poll::Ready(end.and_then(Result::err).map(Ok)),
            }
        };
        Poll::Ready(Some(Err(refusal.into())))
    }

    fn is_end_stream(&self) -> bool {
        self.incomplete.len + self.whole.len() == 0 && self.body.is_end_stream()
    }
}

impl<B> Drop for MeteredRequest<B> {
    fn drop(&mut self) {
        self.call.update(|it| it.incomplete = 0);
    }
}

/// The body of a reply. Each frame is charged in full until it is freed, since a caller that leaves
/// one byte of it unread keeps all of it in memory.
pub struct MeteredReply<B> {
    body: B,
    call: Arc<Call>,
}

impl<B> MeteredReply<B> {
    pub fn new(body: B, call: Arc<Call>) -> Self {
        Self { body, call }
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for MeteredReply<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()?;
        let charge = |data: Bytes| {
            self.call.update(|it| {
                it.largest_reply = it.largest_reply.max(data.len());
                it.unsent += data.len();
            });
            Bytes::from_owner(UnsentFrame { data, call: self.call.clone() })
        };
        Poll::Ready(frame.map(|frame| Ok(frame.map_data(charge))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

struct UnsentFrame {
    data: Bytes,
    call: Arc<Call>,
}

impl AsRef<[u8]> for UnsentFrame {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for UnsentFrame {
    fn drop(&mut self) {
        self.call.update(|it| it.unsent -= self.data.len());
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::{FutureExt, StreamExt, stream};
    use http_body_util::{BodyExt, Empty, Full, StreamBody};

    use super::super::connection_limiter::{ConnectionLimiter, PeerClass};
    use super::*;
    use crate::{Allowance, Limits};

    const ALLOWED: usize = 1 << 20;

    fn connection() -> Arc<ConnectionPermit> {
        let public = Allowance { connections: 8, bytes: ALLOWED };
        ConnectionLimiter::new(Limits { public, ..Limits::default() })
            .admit([127, 0, 0, 1].into(), PeerClass::Public)
    }

    fn request<B>(body: B, permit: &Arc<ConnectionPermit>) -> MeteredRequest<B> {
        MeteredRequest::new(
            body,
            Call::new(permit.clone()),
            UnreadFrames::new(permit.clone(), true),
        )
    }

    /// The data that a request yields of `chunks`, until it waits for more.
    fn passed_on(chunks: std::slice::Chunks<u8>) -> Vec<Bytes> {
        let frames = chunks.map(|it| Ok::<_, Infallible>(Frame::data(Bytes::copy_from_slice(it))));
        let body = StreamBody::new(stream::iter(frames).chain(stream::pending()));
        let mut request = request(body, &connection());
        std::iter::from_fn(|| request.frame().now_or_never()??.unwrap().into_data().ok()).collect()
    }

    #[test]
    fn the_decoder_never_sees_the_length_of_a_message_that_has_not_arrived() {
        let whole = [&[0, 0, 0, 0, 3, 7, 7, 7][..], &[0; 5], &[0, 0, 0, 0, 1, 9]].concat();
        let sent = [&whole[..], &[0, 1, 0, 0, 0, 9]].concat();
        for size in 1..=sent.len() {
            assert_eq!(passed_on(sent.chunks(size)).concat(), whole, "in chunks of {size}");
        }
    }

    #[test]
    fn a_listed_keys_long_frames_are_passed_on_in_order_without_a_copy() {
        let body = Vec::from_iter((0..600_000u32).map(|it| (it % 251) as u8));
        let message = [&[0], &600_000u32.to_be_bytes()[..], &body].concat();
        let (mut sent, permit) = (Bytes::from([&message[..], &message].concat()), connection());
        let frames = [3, 200_000, 7, 9, 200_000, 250_000].map(|size| sent.split_to(size));
        let data = frames.clone().map(|it| Ok::<_, Infallible>(Frame::data(it)));
        let body = StreamBody::new(stream::iter(data).chain(stream::pending()));
        let mut request =
            MeteredRequest::new(body, Call::new(permit.clone()), UnreadFrames::new(permit, false));
        let next = || request.frame().now_or_never()??.unwrap().into_data().ok();
        let pieces = Vec::from_iter(std::iter::from_fn(next));
        assert!(pieces.concat() == message && pieces[1].as_ptr() == frames[1].as_ptr());
    }

    #[test]
    fn calls_that_have_sent_nothing_are_charged() {
        let permit = connection();
        let open = |_| request(Empty::<Bytes>::new(), &permit);
        (0..=ALLOWED / CALL_BYTES).map(open).for_each(drop);
        assert!(!permit.is_evicted());
        let _open = Vec::from_iter((0..=ALLOWED / CALL_BYTES).map(open));
        assert!(permit.is_evicted());
    }

    #[test]
    fn a_reply_is_charged_in_full_until_its_last_byte_is_sent() {
        let permit = connection();
        let last_byte = || {
            let body = Full::new(Bytes::from(vec![0; ALLOWED * 2 / 3]));
            let mut reply = MeteredReply::new(body, Call::new(permit.clone()));
            let data = reply.frame().now_or_never().unwrap().unwrap().unwrap().into_data().unwrap();
            data.slice(data.len() - 1..)
        };
        (0..3).for_each(|_| drop(last_byte()));
        assert!(!permit.is_evicted());
        let _unread = [last_byte(), last_byte()];
        assert!(permit.is_evicted());
    }
}
