//! A stream's queue of replies. Each is charged to its connection's memory quota while it waits,
//! since the caller may never read it.

use tidewater_net::Charge;
use tokio::sync::mpsc;
use tokio_stream::{StreamExt, wrappers::ReceiverStream};

use super::context::{ReplyStream, RpcResult};

/// A reply, and its charge against the connection's quota.
pub type Queued<T> = RpcResult<(T, Charge)>;

pub fn reply_queue<T: Send + 'static>(length: usize) -> (mpsc::Sender<Queued<T>>, ReplyStream<T>) {
    let (sender, queued) = mpsc::channel::<Queued<T>>(length);
    (sender, Box::pin(ReceiverStream::new(queued).map(|queued| queued.map(|(reply, _)| reply))))
}
