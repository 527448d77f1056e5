//! Memory accounting for a connection, wherever in the HTTP/2 and gRPC layers its bytes wait.
//!
//! A request's bytes count from the socket until their message is complete, and a reply's from its
//! encoding until the socket. Framing is estimated, so the count drifts upwards. At worst an old
//! connection is evicted once when memory is short.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::connection_limiter::{ConnectionPermit, Flow};
use crate::framing::MessageBoundaries;

const FRAME_HEADER: usize = 9;
/// About what the headers and the closing frame of a call take, once compressed.
const CALL_HEADERS: usize = 64;
/// About what an open call keeps in memory, however small its replies.
const CALL_BYTES: usize = 8 << 10;

pub struct MeteredSocket<S> {
    socket: S,
    permit: Arc<ConnectionPermit>,
}

impl<S> MeteredSocket<S> {
    pub fn new(socket: S, permit: Arc<ConnectionPermit>) -> Self {
        Self { socket, permit }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.permit.is_evicted() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.permit.charge(Flow::In, buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredSocket<S> {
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
        self.permit.release(Flow::Out, written);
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

pub struct MeteredBody<B> {
    body: B,
    permit: Arc<ConnectionPermit>,
    /// The parser of message boundaries, which only a request needs.
    boundaries: Option<MessageBoundaries>,
    largest: usize,
}

impl<B> MeteredBody<B> {
    pub fn request(body: B, permit: Arc<ConnectionPermit>) -> Self {
        permit.release(Flow::In, CALL_HEADERS);
        Self { body, permit, boundaries: Some(MessageBoundaries::default()), largest: 0 }
    }

    pub fn reply(body: B, permit: Arc<ConnectionPermit>) -> Self {
        permit.charge(Flow::Kept, CALL_BYTES);
        Self { body, permit, boundaries: None, largest: CALL_BYTES }
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for MeteredBody<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let Self { body, permit, boundaries, largest } = self.get_mut();
        let frame = ready!(Pin::new(body).poll_frame(cx));
        if let Some(data) = frame.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref()) {
            let whole = boundaries.as_mut().map_or(data.len(), |ends| ends.completed_by(data));
            match boundaries {
                Some(_) => permit.release(Flow::In, FRAME_HEADER + whole),
                None => permit.charge(Flow::Out, whole),
            }
            if whole > *largest {
                permit.charge(Flow::Kept, whole - std::mem::replace(largest, whole));
            }
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl<B> Drop for MeteredBody<B> {
    fn drop(&mut self) {
        self.permit.release(Flow::Kept, self.largest);
        if let Some(unfinished) = &self.boundaries {
            self.permit.release(Flow::In, unfinished.seen);
        }
    }
}
