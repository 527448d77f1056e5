//! An idle timeout: a socket that fails when its peer has been silent for too long.
//!
//! Any byte that arrives resets the timeout, and so does a blocked write that makes progress, so a
//! slow link is not taken for a dead one. The socket's user must send pings when nothing arrives.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep},
};

pub(crate) struct IdleTimeoutSocket {
    socket: TcpStream,
    limit: Duration,
    heard: Instant,
    blocked: bool,
    alarm: Pin<Box<Sleep>>,
}

impl IdleTimeoutSocket {
    pub fn new(socket: TcpStream, limit: Duration) -> Self {
        Self { socket, limit, heard: Instant::now(), blocked: false, alarm: Box::pin(sleep(limit)) }
    }
}

impl AsyncRead for IdleTimeoutSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Poll::Ready(result) = Pin::new(&mut self.socket).poll_read(cx, buffer) {
            self.heard = Instant::now();
            return Poll::Ready(result);
        }
        // The timer is reset only when it fires, which keeps the timer wheel off the hot path.
        loop {
            ready!(self.alarm.as_mut().poll(cx));
            let deadline = self.heard + self.limit;
            if deadline <= Instant::now() {
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "fell silent")));
            }
            self.alarm.as_mut().reset(deadline);
        }
    }
}

impl AsyncWrite for IdleTimeoutSocket {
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
        let written = Pin::new(&mut self.socket).poll_write_vectored(cx, slices);
        if std::mem::replace(&mut self.blocked, written.is_pending()) && written.is_ready() {
            self.heard = Instant::now();
        }
        written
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
