//! What became of one payment of a file.

use serde::{Deserialize, Serialize};

/// A payment's status. The guide says what each asks of the payer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    /// The destination has credited it.
    Delivered,
    /// It was debited, and then refused or returned. Its value comes back, and its id stays used.
    Refused,
    /// This run did not send it, and did not use its id.
    Failed,
    /// Its id was used for a different payment, so it was not sent.
    Conflict,
    /// It has not ended yet.
    Pending,
    /// It may have been paid, or may still be.
    Unknown,
}

impl Status {
    /// The word for it in a report.
    pub fn name(self) -> &'static str {
        match self {
            Self::Delivered => "delivered",
            Self::Refused => "refused",
            Self::Failed => "failed",
            Self::Conflict => "conflict",
            Self::Pending => "pending",
            Self::Unknown => "unknown",
        }
    }
}

/// One row of a report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// How it stands.
    pub status: Status,
    /// Whether an earlier run had signed or sent this payment.
    #[serde(skip)]
    pub is_repeat: bool,
    /// Its message's id, or nothing if none is known.
    pub message: String,
    /// Why it was not delivered, or nothing.
    pub reason: String,
}

impl Outcome {
    /// The outcome of a payment that has no message.
    pub fn new(status: Status, reason: impl Into<String>) -> Self {
        Self { status, is_repeat: false, message: String::new(), reason: reason.into() }
    }
}
