//! The outcome of one message on its destination, extracted from a receipt that may cover many.

use std::fmt;

use serde::Serialize;
use tidewater_gateway::{MessageReceipt, Stage};
use tidewater_protocol::{MessageId, MessageName};

use crate::names;

#[derive(Serialize)]
pub struct MessageOutcome {
    #[serde(skip)]
    message: MessageId,
    /// The height of the destination's block.
    height: u64,
    time_ms: u64,
    /// Why the destination refused the message, if it did.
    refused: Option<String>,
    /// Whether the destination holds the value as a claim of the recipient.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    held: bool,
    /// The message that refunds a refused transfer.
    refund: Option<MessageName>,
    /// The message that the contract sent in reply.
    reply: Option<MessageName>,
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
            held: refusal.is_some_and(|it| it.is_held()),
            refund: refusal.and_then(|it| it.refund),
            reply: reply.map(|it| it.reply),
            fuel_burned: burned.map(|it| it.fuel),
        }
    }

    /// A hint for a caller whose fuel limit was over twice what the call burned. There is none if
    /// the contract sent a message, because that may be a call, which uses the remaining fuel.
    pub fn fuel_hint(&self, granted: u32) -> Option<String> {
        let is_passed_on = self.reply.is_some();
        let burned = self.fuel_burned.filter(|burned| !is_passed_on && granted / 2 > *burned)?;
        let enough = (burned + burned / 4).next_multiple_of(100);
        Some(format!(
            "The fuel limit was {granted}, and your share of the lane's budget is charged for all of it. `--fuel {enough}` is enough for this call."
        ))
    }

    pub fn stage(&self) -> Stage {
        match self.refused {
            Some(_) if self.held => Stage::Suspended,
            Some(_) => Stage::Refused,
            None => Stage::Applied,
        }
    }
}

impl fmt::Display for MessageOutcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (ledger, height) = (names::ledger(self.message.lane.destination), self.height);
        match &self.refused {
            Some(_) if self.held => write!(
                f,
                "Ledger {ledger} could not credit it at height {height}, and made its value a claim of the recipient, which governors decide. Do not send it again."
            ),
            Some(reason) => write!(f, "Ledger {ledger} refused it at height {height}: {reason}."),
            None => write!(f, "Ledger {ledger} applied it at height {height}."),
        }?;
        self.fuel_burned.iter().try_for_each(|fuel| write!(f, " It burned {fuel} fuel."))?;
        self.refund.iter().try_for_each(|id| {
            write!(f, " Its value is refunded by message {}.", names::message(*id))
        })?;
        self.reply.iter().try_for_each(|id| {
            write!(f, " The contract replied with message {}.", names::message(*id))
        })
    }
}
