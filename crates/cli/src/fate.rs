//! How a message ended on its destination, read from a verified receipt.

use std::fmt;

use anyhow::{Result, bail};
use serde::Serialize;
use tidewater_books::{Entry, Receipt};
use tidewater_proof::{Height, MessageId};

#[derive(Serialize)]
pub struct Fate {
    #[serde(skip)]
    message: MessageId,
    /// The destination's block.
    height: Height,
    time_ms: u64,
    /// Why it had no effect, if it had none.
    pub refused: Option<String>,
    /// The message that returns a refused transfer's value.
    pub refund: Option<MessageId>,
    /// The message that a contract sent in answer.
    pub reply: Option<MessageId>,
}

impl Fate {
    pub fn of(message: MessageId, receipt: &Receipt) -> Result<Self> {
        let Entry::Applied(applied) = &receipt.entry else {
            bail!("the receipt of {message} records no message");
        };
        let refusal = applied.refusal(message.sequence);
        let back = |sequence| MessageId { lane: message.lane.reverse(), sequence };
        Ok(Self {
            message,
            height: receipt.finality.header.height,
            time_ms: receipt.finality.header.time_ms,
            refused: refusal.map(|refusal| refusal.reason.to_string()),
            refund: refusal.and_then(|refusal| refusal.refund).map(back),
            reply: applied.reply(message.sequence),
        })
    }

    pub fn stage(&self) -> &'static str {
        if self.refused.is_some() { "refused" } else { "applied" }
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
