//! A gRPC stream that reconnects whenever it breaks, with no backoff.
//!
//! Its [`Channel`](crate::Channel) detects a silent peer. Items sent during a break are lost, so
//! the reader is told of every break.

use std::time::Duration;

use futures::{StreamExt, stream::BoxStream};
use tokio::time::{Instant, sleep_until};
use tonic::{Response, Status, Streaming};

/// The least time from one opening to the next. A stream that lasted longer reopens at once.
pub const RECONNECT_INTERVAL: Duration = Duration::from_millis(150);

/// An event of a reconnecting stream.
#[derive(Debug)]
pub enum StreamEvent<T> {
    /// The node has accepted the call.
    Opened,
    /// The node sent this.
    Item(T),
    /// The stream broke, or an attempt to open it failed.
    Lost(Status),
}

/// Calls `open`, yields the stream's items, and repeats for ever. Reading is cancel-safe.
pub fn reconnect<T, F>(
    open: impl FnMut() -> F + Send + 'static,
) -> BoxStream<'static, StreamEvent<T>>
where
    T: Send + 'static,
    F: Future<Output = Result<Response<Streaming<T>>, Status>> + Send + 'static,
{
    let closed: Option<Streaming<T>> = None;
    let steps = futures::stream::unfold((open, closed, Instant::now()), |state| async move {
        let (mut open, stream, mut due) = state;
        let (event, stream) = match stream {
            Some(mut stream) => match stream.message().await {
                Ok(Some(item)) => (StreamEvent::Item(item), Some(stream)),
                Ok(None) => (StreamEvent::Lost(Status::unavailable("the stream ended")), None),
                Err(status) => (StreamEvent::Lost(status), None),
            },
            None => {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                due = Instant::now() + RECONNECT_INTERVAL;
                match open().await {
                    Ok(response) => (StreamEvent::Opened, Some(response.into_inner())),
                    Err(status) => (StreamEvent::Lost(status), None),
                }
            }
        };
        Some((event, (open, stream, due)))
    });
    steps.boxed()
}
