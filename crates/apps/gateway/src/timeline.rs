//! When a message reached each stage, and on whose word.
//!
//! Blocks are signed, and kept for the retention. Arrivals and votes are remembered by nodes, in
//! memory. Where they have forgotten, a step has the earliest time by which it had surely happened.

use std::{sync::Arc, time::Duration};

use serde::Serialize;
use tidewater_ledger_client::TransactionId;
use tidewater_ledger_state::LedgerEvent;
use tidewater_protocol::{Header, LedgerId, MessageId};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::{MessageReceipt, Observer};

/// How long to search for an acknowledgement. It is nearly always a block or two away.
const SEARCH: Duration = Duration::from_secs(2);
/// The search starts so long before the message was applied, since each ledger has its own clock.
const SKEW_MS: u64 = 1000;

/// A point on a message's way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Its transaction has reached a replica of its source.
    Submitted,
    /// It is in a final block of its source.
    Final,
    /// A quorum of validators has voted for it.
    Certified,
    /// It has taken effect on its destination.
    Applied,
    /// It has taken its number there, and had no effect.
    Refused,
    /// Its destination applied other bytes under its number, so it has had no effect.
    Displaced,
    /// Too old to know: its number was applied so long ago that the receipt is gone.
    Pruned,
    /// Its source knows that it is settled. Only a timeline has this.
    Acknowledged,
    /// It was refused, and its value is back with its sender.
    Refunded,
    /// It was refused, and its refund went to its source's suspense account, which governors pay out.
    Suspended,
    /// A ledger that would know does not answer. It may have reached any stage after those of its timeline.
    Unknown,
}

/// Where a step's time comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Clock {
    /// A final block's signed header: when the block was proposed.
    Block,
    /// A replica's word for when the transaction reached it.
    Replica,
    /// The validators' word for when they voted: the time of the vote that made a quorum.
    Votes,
    /// Nobody who answers remembers. It had happened by this time.
    Bound,
}

/// A stage that has been reached.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Step {
    /// Which.
    pub stage: Stage,
    /// The ledger that it concerns.
    pub ledger: u16,
    /// That ledger's block, if there is one and it is known.
    pub height: Option<u64>,
    /// When it was reached.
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

    /// Takes a node's word for the time, unless that is later than what is certain.
    pub(crate) fn refined(self, clock: Clock, said_ms: Option<u64>) -> Self {
        match said_ms {
            Some(time_ms) if time_ms <= self.time_ms => Self { time_ms, clock, ..self },
            _ => self,
        }
    }
}

impl Observer {
    /// Of a transaction that is final in `block`.
    pub(crate) async fn submitted(&self, id: TransactionId, block: &Header) -> Step {
        let arrived_ms = self.client.arrived_ms(id).await;
        Step::by(Stage::Submitted, block.ledger, block.time_ms).refined(Clock::Replica, arrived_ms)
    }

    /// Of a message that its source is known to have had acknowledged, as of `tip` or just after.
    pub(crate) async fn acknowledged(
        &self,
        message: MessageId,
        applied: &MessageReceipt,
        tip: &Arc<Header>,
    ) -> Option<Step> {
        let search = async {
            let chain = &self.ledger(tip.ledger).ok()?.chain;
            let first =
                chain.first(tip, |it| it.time_ms.saturating_add(SKEW_MS) >= applied.time_ms).await;
            let mut first = first.map_or(tip.height, |it| it.height);
            loop {
                let receipt = self.client.acknowledgement(message, first, tip.height).await.ok()?;
                // One from before the message was applied is of a forgery that had its number.
                if matches!(receipt.entry, LedgerEvent::Acknowledged { certified, .. } if certified.0 >= applied.height)
                {
                    return Some(receipt);
                }
                first = first.max(receipt.finality.header.height).next();
            }
        };
        let receipt = timeout(SEARCH, search).await.ok()??;
        Some(Step::at(Stage::Acknowledged, &receipt.finality.header))
    }
}
