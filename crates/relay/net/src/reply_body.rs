//! Bounds the bytes of incomplete replies on one connection, however many calls are open on it.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use http_body::{Body, Frame};
use hyper::body::Incoming;
use tokio::task::coop::poll_proceed;
use tonic::Status;

use crate::framing::{MAX_FRAME, MAX_MESSAGE, MessageBoundaries};

/// The bound, which fits the largest reply and ordinary ones beside it.
const MAX_INCOMPLETE_BYTES: usize = MAX_FRAME + MAX_MESSAGE;

/// The body of a reply. It fails if it takes its connection over the bound.
pub struct ReplyBody {
    body: Incoming,
    boundaries: MessageBoundaries,
    /// This body's part of `incomplete`.
    held: usize,
    incomplete: Arc<AtomicUsize>,
}

impl ReplyBody {
    pub(crate) fn new(body: Incoming, incomplete: Arc<AtomicUsize>) -> Self {
        Self { body, boundaries: MessageBoundaries::default(), held: 0, incomplete }
    }
}

impl Body for ReplyBody {
    type Data = Bytes;
    type Error = tonic::codegen::StdError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        // The node chooses how many frames a message takes, so each counts towards a yield.
        let budget = ready!(poll_proceed(cx));
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()?;
        budget.made_progress();
        if let Some(data) = frame.as_ref().and_then(Frame::data_ref) {
            let total = self.incomplete.fetch_add(data.len(), Relaxed) + data.len();
            let completed = self.boundaries.completed_by(data);
            self.incomplete.fetch_sub(completed, Relaxed);
            self.held = self.held + data.len() - completed;
            if total - completed > MAX_INCOMPLETE_BYTES {
                let full = Status::resource_exhausted("the node's replies are too large together");
                return Poll::Ready(Some(Err(full.into())));
            }
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

impl Drop for ReplyBody {
    fn drop(&mut self) {
        self.incomplete.fetch_sub(self.held, Relaxed);
    }
}
