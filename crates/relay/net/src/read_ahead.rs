//! Read-ahead for a socket that carries bulk data. TLS reads 4 KiB at a time, and each such system
//! call costs more than decrypting its bytes. The buffer exists only while data keeps arriving.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

/// So many bytes without a pause begin the read-ahead.
const BULK_BYTES: usize = 16 << 10;
const BUFFER_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct ReadAhead {
    buffer: BytesMut,
    /// The bytes that were read directly since the socket last had none.
    streak: usize,
}

impl ReadAhead {
    pub fn poll_read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let streak = std::mem::take(&mut self.streak);
        if streak < BULK_BYTES {
            let room = out.remaining();
            ready!(Pin::new(socket).poll_read(cx, out))?;
            self.streak = streak + room - out.remaining();
            return Poll::Ready(Ok(()));
        }
        let mut buffer = std::mem::take(&mut self.buffer);
        if buffer.is_empty() {
            buffer.reserve(BUFFER_BYTES);
            ready!(pin!(socket.read_buf(&mut buffer)).poll(cx))?;
        }
        let count = buffer.len().min(out.remaining());
        out.put_slice(&buffer[..count]);
        buffer.advance(count);
        *self = Self { buffer, streak };
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use futures::FutureExt;
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[test]
    fn bytes_keep_their_order_and_an_idle_socket_holds_no_buffer() {
        let ((mut peer, mut socket), mut ahead) = (duplex(1 << 20), ReadAhead::default());
        for length in [100, BULK_BYTES, 3 * BUFFER_BYTES + 1, 5000] {
            let sent = Vec::from_iter((0..length).map(|it| (it % 251) as u8));
            peer.write_all(&sent).now_or_never().unwrap().unwrap();
            let (mut received, mut has_buffered) = (Vec::new(), false);
            let (mut piece, mut cx) = ([0; 4096], Context::from_waker(Waker::noop()));
            let mut out = ReadBuf::new(&mut piece);
            while ahead.poll_read(&mut socket, &mut cx, &mut out).is_ready() {
                received.extend_from_slice(out.filled());
                has_buffered |= !ahead.buffer.is_empty();
                out.clear();
            }
            assert_eq!((received, has_buffered), (sent, length > BULK_BYTES));
            assert_eq!(ahead.buffer.capacity(), 0);
        }
    }
}
