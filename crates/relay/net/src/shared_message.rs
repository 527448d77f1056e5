//! gRPC messages that are encoded once and sent on several streams.
//!
//! tonic copies each message into a buffer of its stream. Here the streams share the large parts of a
//! message, and those go from their own buffers to TLS.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::{BufMut, Bytes, BytesMut};
use futures::stream::{self, BoxStream, Stream, StreamExt};
use http_body::Frame;
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};
use tonic::body::Body;
use tower_service::Service;

use crate::Channel;
use crate::framing::PREFIX;

/// Shorter parts that are ready together are joined until they have this size.
const JOINED_BYTES: usize = 32 << 10;

/// An encoded gRPC message with its prefix, in parts. Clones share those.
#[derive(Clone, Debug)]
pub struct SharedMessage(Vec<Bytes>);

impl SharedMessage {
    /// Encodes `message`.
    pub fn new(message: &impl Message) -> Self {
        Self::of_parts(message, &[], Vec::new())
    }

    /// Encodes `message`, with `parts` one after another as the value of its `bytes` field `number`.
    pub fn with_field(message: &impl Message, number: u32, parts: Vec<Bytes>) -> Self {
        let mut key_and_length = Vec::new();
        encode_key(number, WireType::LengthDelimited, &mut key_and_length);
        encode_varint(size_of_all(&parts) as u64, &mut key_and_length);
        Self::of_parts(message, &key_and_length, parts)
    }

    fn of_parts(message: &impl Message, more: &[u8], mut parts: Vec<Bytes>) -> Self {
        let own = message.encoded_len() + more.len();
        let length =
            u32::try_from(own + size_of_all(&parts)).expect("no message of ours has 4 GiB");
        let mut head = BytesMut::with_capacity(PREFIX + own);
        // The flag says that the message is not compressed.
        head.put_u8(0);
        head.put_u32(length);
        message.encode(&mut head).expect("the buffer grows");
        head.put_slice(more);
        parts.insert(0, head.freeze());
        Self(parts)
    }

    /// The number of bytes that are sent.
    pub fn size(&self) -> usize {
        size_of_all(&self.0)
    }
}

fn size_of_all(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

/// A channel for one call, which sends [`SharedMessage`]s in place of its client's requests.
pub struct SharedRequests {
    channel: Channel,
    body: Body,
}

impl SharedRequests {
    /// Makes the next call on `channel` send `messages`.
    pub fn new(
        channel: Channel,
        messages: impl Stream<Item = SharedMessage> + Send + 'static,
    ) -> Self {
        Self { channel, body: Body::new(Parts::of(messages)) }
    }
}

impl Service<http::Request<Body>> for SharedRequests {
    type Response = <Channel as Service<http::Request<Body>>>::Response;
    type Error = <Channel as Service<http::Request<Body>>>::Error;
    type Future = <Channel as Service<http::Request<Body>>>::Future;

    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.channel.poll_ready(cx)
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        self.channel.call(request.map(|_| std::mem::take(&mut self.body)))
    }
}

/// The body of a request that consists of shared messages.
struct Parts {
    parts: BoxStream<'static, Bytes>,
    /// A long part that follows the short ones which were yielded last.
    held: Option<Bytes>,
}

impl Parts {
    fn of(messages: impl Stream<Item = SharedMessage> + Send + 'static) -> Self {
        Self { parts: messages.flat_map(|it| stream::iter(it.0)).fuse().boxed(), held: None }
    }
}

impl http_body::Body for Parts {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let mut joined = BytesMut::new();
        while self.held.is_none() && joined.len() < JOINED_BYTES {
            match self.parts.poll_next_unpin(cx) {
                Poll::Ready(Some(part)) if part.len() < JOINED_BYTES => joined.put_slice(&part),
                Poll::Ready(Some(part)) => self.held = Some(part),
                Poll::Pending if joined.is_empty() => return Poll::Pending,
                Poll::Pending | Poll::Ready(None) => break,
            }
        }
        let data = if joined.is_empty() { self.held.take() } else { Some(joined.freeze()) };
        Poll::Ready(data.map(|it| Ok(Frame::data(it))))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use http_body_util::BodyExt;

    use super::*;

    /// A `Bytes` is a message whose field 1 holds those bytes.
    fn framed(value: Bytes) -> Vec<u8> {
        [&[0][..], &(value.encoded_len() as u32).to_be_bytes(), &value.encode_to_vec()].concat()
    }

    #[test]
    fn short_parts_are_joined_and_a_long_one_is_sent_from_its_own_buffer() {
        let (short, long) = (Bytes::from_static(b"short"), Bytes::from(vec![7; JOINED_BYTES]));
        let parts = vec![short.clone(), long.clone(), Bytes::new(), short.clone()];
        let (small, whole) = (SharedMessage::new(&short), Bytes::from(parts.concat()));
        let messages = [small.clone(), SharedMessage::with_field(&(), 1, parts), small];
        let size: usize = messages.iter().map(SharedMessage::size).sum();
        let mut body = Parts::of(stream::iter(messages));
        let next = || body.frame().now_or_never().unwrap();
        let frames = std::iter::from_fn(next).map(|it| it.unwrap().into_data().unwrap());
        let frames = Vec::from_iter(frames);
        assert_eq!(frames.concat(), [short.clone(), whole, short].map(framed).concat());
        assert_eq!((frames.len(), size_of_all(&frames)), (3, size));
        assert_eq!(frames[1].as_ptr(), long.as_ptr());
    }

    #[test]
    fn a_short_message_does_not_wait_for_the_next() {
        let message = SharedMessage::new(&Bytes::from_static(b"short"));
        let mut body = Parts::of(stream::iter([message]).chain(stream::pending()));
        assert!(body.frame().now_or_never().flatten().is_some());
        assert!(body.frame().now_or_never().is_none());
    }
}
