//! The receipt of a message that is asked for by its id.

use tidewater_ledger_client::{Error, SourceCheck};
use tidewater_ledger_state::BoundReceipt;
use tidewater_protocol::{Lane, MessageName};
use tokio::time::timeout;

use crate::Observer;
use crate::observer::{REPLY_TIMEOUT, feed::records::Records};

impl Observer {
    /// Returns the verified receipt of message `name`, or the reason why it has none. It does not wait.
    /// The `records` were recalled for this message.
    pub(crate) async fn receipt(
        &self,
        name: MessageName,
        check: SourceCheck,
        records: &Records<'_>,
    ) -> Result<BoundReceipt, Error> {
        let (lane, resolver) = (name.id.lane, self.resolver().with_records(records));
        // A caller who skips the check compares the bytes itself.
        let is_frozen = async { check != SourceCheck::Skipped && self.was_frozen(lane).await };
        let (receipt, is_frozen) = futures::join!(resolver.receipt(name, check), is_frozen);
        // Evidence of a fork freezes the lane, so no other lane needs this read.
        if is_frozen && matches!(receipt, Ok(_) | Err(Error::Displaced(_))) {
            Box::pin(self.client.check_not_forked(name, lane.destination, true)).await?;
        }
        receipt
    }

    /// Whether a quorum of the destination said a moment ago that `lane` is frozen.
    async fn was_frozen(&self, lane: Lane) -> bool {
        let Ok(destination) = self.ledger(lane.destination) else { return false };
        let fetch = async {
            let lanes = timeout(REPLY_TIMEOUT, self.client.inbound(lane.destination)).await;
            let lanes = lanes.ok().and_then(Result::ok).unwrap_or_default();
            Vec::from_iter(lanes.iter().filter(|it| it.frozen).map(|it| it.source))
        };
        destination.frozen.or(fetch).await.contains(&lane.source)
    }
}
