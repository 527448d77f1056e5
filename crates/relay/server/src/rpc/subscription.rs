//! Lossy broadcast to subscribers: the newest item at once, then each later one, at rising heights.
//! A slow subscriber misses some items but never the last one, and delays nobody.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use tokio::sync::broadcast;
use tokio_stream::{StreamExt, wrappers::BroadcastStream};

use crate::ledger::{FinalBlock, FinalChain};

/// How many items a subscriber may fall behind before it misses any.
pub const BUFFER: usize = 64;

/// Joins the newest item to a subscription, and drops their overlap. So that there is no gap, the caller
/// must have subscribed to `later` before it read `first`.
pub fn newest_then_later<T: Clone + Send + 'static>(
    first: Option<T>,
    later: broadcast::Receiver<T>,
    height: fn(&T) -> u64,
) -> BoxStream<'static, T> {
    let seen = first.as_ref().map(height);
    let later = BroadcastStream::new(later).filter_map(Result::ok);
    Box::pin(stream::iter(first).chain(later.filter(move |item| Some(height(item)) > seen)))
}

/// Waits until the ledger has a tip, and returns the stream of that block and the later ones.
pub async fn final_blocks<L: FinalChain>(ledger: &L) -> BoxStream<'static, Arc<L::Block>> {
    let later = ledger.subscribe();
    let first = ledger.tip().wait_for(Option::is_some).await.ok().and_then(|tip| tip.clone());
    newest_then_later(first, later, |block| block.header().header().height.0)
}
