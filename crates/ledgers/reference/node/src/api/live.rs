//! How news reaches subscribers: the newest at once, then each later piece, at rising heights.
//! A slow reader misses some and never the last, and holds up nobody.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use tokio::sync::broadcast;
use tokio_stream::{StreamExt, wrappers::BroadcastStream};

use super::RpcState;
use crate::Sealed;

/// How many frames a subscriber may fall behind before it misses any.
pub const SLACK: usize = 64;

/// `first` must have been taken after `later` subscribed, so the two overlap and leave no gap.
pub fn live<T: Clone + Send + 'static>(
    first: Option<T>,
    later: broadcast::Receiver<T>,
    height: fn(&T) -> u64,
) -> BoxStream<'static, T> {
    let seen = first.as_ref().map(height);
    let later = BroadcastStream::new(later).filter_map(Result::ok);
    Box::pin(stream::iter(first).chain(later.filter(move |item| Some(height(item)) > seen)))
}

impl RpcState {
    /// The tip, once there is one, and each newer one.
    pub(super) async fn tips(&self) -> BoxStream<'static, Arc<Sealed>> {
        let later = self.replica.sealed();
        let first =
            self.tip.clone().wait_for(Option::is_some).await.ok().and_then(|tip| tip.clone());
        live(first, later, |sealed| sealed.block.height.0)
    }

    pub(super) async fn publish_outcomes(self: Arc<Self>) {
        let mut tips = self.tips().await;
        while let Some(sealed) = tips.next().await {
            self.blocks.publish(&sealed);
            self.inbound.publish(&sealed, &self.replica.ledger.certificates);
        }
    }
}
