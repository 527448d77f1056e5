//! A message's timeline: when it reached each stage, and where each time comes from.
//!
//! Block times are signed, and kept for the retention period. Nodes remember arrival and vote times
//! only in memory. Where they have forgotten, a step has the earliest time by which it had
//! certainly happened.

use std::{sync::Arc, time::Duration};

use serde::Serialize;
use tidewater_ledger_client::TransactionId;
use tidewater_ledger_state::LedgerEvent;
use tidewater_protocol::{Header, LedgerId, MessageId};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::{MessageReceipt, Observer};

/// How long to search for an acknowledgement. It is nearly always a block or two away.
const SEARCH: Duration = Duration::from_secs(5);

/// A stage of a message's delivery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The message's transaction has reached a replica of the source.
    Submitted,
    /// The message is in a final block of the source.
    Final,
    /// A quorum of validators has voted for a checkpoint that covers the message.
    Certified,
    /// The message has taken effect on the destination.
    Applied,
    /// The message failed on the destination: it used its sequence number and had no effect.
    Refused,
    /// The destination applied other bytes under the message's sequence number, so the message has
    /// had no effect.
    Displaced,
    /// The destination was restored from a backup, and its governors have gone on without the message.
    /// Whatever was said of it before, it has no effect there, and is not refunded.
    Skipped,
    /// The sequence number was applied so long ago that the receipt has been pruned, so the outcome
    /// is unknown.
    Pruned,
    /// The source has received the destination's acknowledgement. This stage appears only in a
    /// timeline.
    Acknowledged,
    /// The message failed on the destination, and its value is back with the sender.
    Refunded,
    /// The message failed on the destination, and its refund went to the source's suspense account,
    /// which governors pay out. Or a restored destination holds the message's own value in its suspense
    /// account, for the recipient. The step names the ledger.
    Suspended,
    /// The value was suspended, and that ledger's governors have since paid or dismissed its claim.
    Resolved,
    /// The replicas or validators that would know the stage do not answer. The message may have
    /// reached any stage after those in its timeline.
    Unknown,
}

/// Where a step's time comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Clock {
    /// The signed header of a final block gives the time at which the block was proposed.
    Block,
    /// A replica reports when the transaction reached it.
    Replica,
    /// The validators report when they voted. The time is that of the vote that completed a quorum.
    Votes,
    /// No node that answers remembers the time, so this is an upper bound.
    Bound,
}

/// A stage that has been reached.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Step {
    /// The stage.
    pub stage: Stage,
    /// The ledger on which the stage was reached.
    pub ledger: u16,
    /// The height of that ledger's block, if there is one and it is known.
    pub height: Option<u64>,
    /// When the stage was reached.
    pub time_ms: u64,
    /// Where that time comes from.
    pub clock: Clock,
}

impl Step {
    pub(crate) fn at(stage: Stage, block: &Header) -> Self {
        let (ledger, height) = (block.ledger.0, Some(block.height.0));
        Self { stage, ledger, height, time_ms: block.time_ms, clock: Clock::Block }
    }

    pub(crate) fn by(stage: Stage, ledger: LedgerId, time_ms: u64) -> Self {
        Self { stage, ledger: ledger.0, height: None, time_ms, clock: Clock::Bound }
    }

    /// Uses the time that a node reports, unless it is later than the known upper bound.
    pub(crate) fn refined(self, clock: Clock, said_ms: Option<u64>) -> Self {
        match said_ms {
            Some(time_ms) if time_ms <= self.time_ms => Self { time_ms, clock, ..self },
            _ => self,
        }
    }
}

impl Observer {
    /// Returns the `submitted` step of a transaction that is final in `block`.
    pub(crate) async fn submitted(&self, id: TransactionId, block: &Header) -> Step {
        let arrived_ms = self.client.arrived_ms(id).await;
        Step::by(Stage::Submitted, block.ledger, block.time_ms).refined(Clock::Replica, arrived_ms)
    }

    /// Finds the `acknowledged` step of a message whose acknowledgement the source received by
    /// `tip`, or just after.
    pub(crate) async fn acknowledged(
        &self,
        message: MessageId,
        applied: &MessageReceipt,
        tip: &Arc<Header>,
    ) -> Option<Step> {
        let search = async {
            let chain = &self.ledger(tip.ledger).ok()?.chain;
            // The source takes no certificate that is further ahead of its clock than this.
            let skew_ms =
                self.network.register().ledgers().get(tip.ledger.index())?.max_clock_skew_ms;
            let could_know = |it: &Header| it.time_ms.saturating_add(skew_ms) >= applied.time_ms;
            // Acknowledgements are cumulative, so a search that begins too late finds a later one.
            let mut first = match could_know(tip) {
                true => chain.exactly_first(tip, could_know).await?.height,
                false => tip.height,
            };
            loop {
                let receipt = self.client.acknowledgement(message, first, tip.height).await.ok()?;
                // An acknowledgement from before the message was applied is for a forgery under the
                // same sequence number.
                if matches!(receipt.event, LedgerEvent::Acknowledged { certified, .. } if certified.number().0 >= applied.height)
                {
                    return Some(receipt);
                }
                first = first.max(receipt.signed_header.header.height).next();
            }
        };
        let receipt = timeout(SEARCH, search).await.ok()??;
        Some(Step::at(Stage::Acknowledged, &receipt.signed_header.header))
    }
}
