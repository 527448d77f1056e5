//! A gRPC stream that opens itself again whenever it breaks, with no back-off.
//! Its [`Channel`](crate::Channel) notices silence. What was sent meanwhile is lost, so the reader
//! is told of every break.

use std::time::Duration;

use futures::{StreamExt, stream::BoxStream};
use tokio::time::{Instant, sleep_until};
use tonic::{Response, Status, Streaming};

/// The least time from one opening to the next. A stream that lasted longer reopens at once.
pub const REOPEN: Duration = Duration::from_millis(150);

/// What happens on a resumed stream.
#[derive(Debug)]
pub enum Resumed<T> {
    /// The node has accepted the call.
    Opened,
    /// The node sent this.
    Item(T),
    /// The stream broke, or an attempt to open it failed.
    Lost(Status),
}

/// Calls `open`, yields what its stream yields, and so on for ever. Reading is cancel-safe.
pub fn resume<T, F>(open: impl FnMut() -> F + Send + 'static) -> BoxStream<'static, Resumed<T>>
where
    T: Send + 'static,
    F: Future<Output = Result<Response<Streaming<T>>, Status>> + Send + 'static,
{
    let closed: Option<Streaming<T>> = None;
    let steps = futures::stream::unfold((open, closed, Instant::now()), |state| async move {
        let (mut open, stream, mut due) = state;
        let (event, stream) = match stream {
            Some(mut stream) => match stream.message().await {
                Ok(Some(item)) => (Resumed::Item(item), Some(stream)),
                Ok(None) => (Resumed::Lost(Status::unavailable("the stream ended")), None),
                Err(status) => (Resumed::Lost(status), None),
            },
            None => {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                due = Instant::now() + REOPEN;
                match open().await {
                    Ok(response) => (Resumed::Opened, Some(response.into_inner())),
                    Err(status) => (Resumed::Lost(status), None),
                }
            }
        };
        Some((event, (open, stream, due)))
    });
    steps.boxed()
}
