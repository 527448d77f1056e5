//! Counts the bytes that a connection holds, wherever in the HTTP/2 and gRPC layers they wait.
//! A request's bytes count from the socket until their message is whole, and a reply's from its
//! encoding until the socket. Framing is estimated, so the count drifts up: at worst that costs an
//! old connection one reconnection, when memory is short.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::door::{Flow, Pass};

const FRAME_HEADER: usize = 9;
/// About what the headers and the closing frame of a call take, once compressed.
const CALL_HEADERS: usize = 64;
/// About what an open call keeps in memory, however small its replies.
const CALL_BYTES: usize = 8 << 10;
/// A gRPC message starts with a flag and a four-byte length.
const PREFIX: usize = 5;

pub struct MeteredSocket<S> {
    socket: S,
    pass: Arc<Pass>,
}

impl<S> MeteredSocket<S> {
    pub fn new(socket: S, pass: Arc<Pass>) -> Self {
        Self { socket, pass }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.pass.is_revoked() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.pass.charge(Flow::In, buffer.filled().len() - before);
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
        self.pass.release(Flow::Out, written);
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

/// Finds where gRPC messages end in a stream of bytes.
#[derive(Default)]
pub struct Boundaries {
    /// Bytes of the current message so far, its prefix included.
    seen: usize,
    /// What the prefix says, once it has been seen.
    length: u32,
}

impl Boundaries {
    /// The total size of the messages that `chunk` completes.
    pub fn completed_by(&mut self, mut chunk: &[u8]) -> usize {
        let mut completed = 0;
        while let Some(&byte) = chunk.first() {
            let step = if self.seen < PREFIX {
                self.length = self.length << 8 | u32::from(byte);
                1
            } else {
                chunk.len().min(PREFIX + self.length as usize - self.seen)
            };
            self.seen += step;
            chunk = &chunk[step..];
            if self.seen == PREFIX + self.length as usize {
                completed += std::mem::take(self).seen;
            }
        }
        completed
    }
}

pub struct MeteredBody<B> {
    body: B,
    pass: Arc<Pass>,
    /// Only a request has them.
    boundaries: Option<Boundaries>,
    largest: usize,
}

impl<B> MeteredBody<B> {
    pub fn request(body: B, pass: Arc<Pass>) -> Self {
        pass.release(Flow::In, CALL_HEADERS);
        Self { body, pass, boundaries: Some(Boundaries::default()), largest: 0 }
    }

    pub fn reply(body: B, pass: Arc<Pass>) -> Self {
        pass.charge(Flow::Kept, CALL_BYTES);
        Self { body, pass, boundaries: None, largest: CALL_BYTES }
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for MeteredBody<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let Self { body, pass, boundaries, largest } = self.get_mut();
        let frame = ready!(Pin::new(body).poll_frame(cx));
        if let Some(data) = frame.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref()) {
            let whole = boundaries.as_mut().map_or(data.len(), |ends| ends.completed_by(data));
            match boundaries {
                Some(_) => pass.release(Flow::In, FRAME_HEADER + whole),
                None => pass.charge(Flow::Out, whole),
            }
            if whole > *largest {
                pass.charge(Flow::Kept, whole - std::mem::replace(largest, whole));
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
        self.pass.release(Flow::Kept, self.largest);
        if let Some(unfinished) = &self.boundaries {
            self.pass.release(Flow::In, unfinished.seen);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Boundaries;

    #[test]
    fn a_message_is_released_only_when_whole_however_it_is_cut() {
        let stream = [&[0, 0, 0, 0, 3, 7, 7, 7][..], &[0; 5], &[0, 0, 0, 1, 0, 9]].concat();
        for size in 1..stream.len() {
            let mut ends = Boundaries::default();
            assert_eq!(stream.chunks(size).map(|c| ends.completed_by(c)).sum::<usize>(), 13);
        }
    }
}
