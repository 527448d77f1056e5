//! How one message ended on its destination, out of all that its receipt covers.

use std::fmt;

use serde::Serialize;
use tidewater_explorer::{MessageReceipt, Stage};
use tidewater_proof::MessageId;

#[derive(Serialize)]
pub struct Fate {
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
}

impl Fate {
    pub fn of(message: MessageId, receipt: &MessageReceipt) -> Self {
        let refusal = receipt.refusal(message.sequence);
        let reply = receipt.replies.iter().find(|it| it.sequence == message.sequence.0);
        Self {
            message,
            height: receipt.height,
            time_ms: receipt.time_ms,
            refused: refusal.map(|it| it.reason.clone()),
            refund: refusal.and_then(|it| it.refund),
            reply: reply.map(|it| it.reply),
        }
    }

    pub fn stage(&self) -> Stage {
        match self.refused {
            Some(_) => Stage::Refused,
            None => Stage::Applied,
        }
    }
}

impl fmt::Display for Fate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (ledger, height) = (self.message.lane.destination, self.height);
        match &self.refused {
            Some(reason) => write!(f, "Ledger {ledger} refused it at height {height}: {reason}."),
            None => write!(f, "Ledger {ledger} applied it at height {height}."),
        }?;
        self.refund.iter().try_for_each(|id| write!(f, " Its value returns as message {id}."))?;
        self.reply.iter().try_for_each(|id| write!(f, " The contract answered with message {id}."))
    }
}
