//! How one message ended on its destination, out of all that its receipt covers.

use std::fmt;

use serde::Serialize;
use tidewater_gateway::{MessageReceipt, Stage};
use tidewater_protocol::MessageId;

#[derive(Serialize)]
pub struct MessageOutcome {
    #[serde(skip)]
    message: MessageId,
    /// The destination's block.
    height: u64,
    time_ms: u64,
    /// Why it had no effect, if it had none.
    refused: Option<String>,
    /// The message that returns a refused transfer's value.
    refund: Option<MessageId>,
    /// The message that a contract sent in answer.
    reply: Option<MessageId>,
    /// The fuel that a successful call burned.
    fuel_burned: Option<u32>,
}

impl MessageOutcome {
    pub fn of(message: MessageId, receipt: &MessageReceipt) -> Self {
        let refusal = receipt.refusal(message.sequence);
        let reply = receipt.replies.iter().find(|it| it.sequence == message.sequence.0);
        let burned = receipt.burned.iter().find(|it| it.sequence == message.sequence.0);
        Self {
            message,
            height: receipt.height,
            time_ms: receipt.time_ms,
            refused: refusal.map(|it| it.reason.clone()),
            refund: refusal.and_then(|it| it.refund),
            reply: reply.map(|it| it.reply),
            fuel_burned: burned.map(|it| it.fuel),
        }
    }

    /// Advice for a caller who granted over twice what the call burned. A contract that calls a
    /// third ledger passes the rest on, so its caller gets none.
    pub fn fuel_hint(&self, granted: u32) -> Option<String> {
        let is_passed_on = self.reply.is_some_and(|it| it.lane != self.message.lane.reverse());
        let burned = self.fuel_burned.filter(|burned| !is_passed_on && granted / 2 > *burned)?;
        let enough = (burned + burned / 4).next_multiple_of(100);
        Some(format!(
            "You granted {granted} fuel, and your share of the lane's budget is charged for all of it. `--fuel {enough}` would do for this call."
        ))
    }

    pub fn stage(&self) -> Stage {
        match self.refused {
            Some(_) => Stage::Refused,
            None => Stage::Applied,
        }
    }
}

impl fmt::Display for MessageOutcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (ledger, height) = (self.message.lane.destination, self.height);
        match &self.refused {
            Some(reason) => write!(f, "Ledger {ledger} refused it at height {height}: {reason}."),
            None => write!(f, "Ledger {ledger} applied it at height {height}."),
        }?;
        self.fuel_burned.iter().try_for_each(|fuel| write!(f, " It burned {fuel} fuel."))?;
        self.refund.iter().try_for_each(|id| write!(f, " Its value returns as message {id}."))?;
        self.reply.iter().try_for_each(|id| write!(f, " The contract answered with message {id}."))
    }
}
