//! The SDK's error type. It keeps "failed", "not yet", "too old to know" and "cannot tell" apart.

use tidewater_connector::LedgerError;
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{AccountId, ExecutionError};
use tidewater_protocol::{DecodeError, LedgerId, MessageId, MessageName, Register};

/// The reason why a call of the SDK failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The network has no such ledger.
    #[error("there is no ledger {0} in this network")]
    UnknownLedger(LedgerId),
    /// The call needs accounts, transactions or contracts, which only a reference ledger serves.
    #[error(
        "ledger {0} is connected through an agent or sealers, and keeps its accounts and transactions to itself. \
         Send and read balances with its own interface, which for PostgreSQL is SQL (docs/building/postgres.md), \
         and for an EVM chain its JSON-RPC (docs/building/evm.md). \
         The status and the proof of its messages are available here"
    )]
    NotReference(LedgerId),
    /// The ledger has no such account.
    #[error("there is no account {1} on ledger {0}")]
    UnknownAccount(LedgerId, AccountId),
    /// The account has another key.
    #[error("this key does not sign for account {1} on ledger {0}")]
    WrongKey(LedgerId, AccountId),
    /// The transaction cannot be encoded.
    #[error("the transaction cannot be encoded: {0}")]
    Encoding(#[from] DecodeError),
    /// The transaction is final and failed on the source. It only used its nonce.
    #[error("the transaction failed on the source: {0}")]
    Failed(ExecutionError),
    /// The transaction is invalid, and will never take effect.
    #[error("the transaction is invalid: {1}")]
    Invalid(Declined, String),
    /// The message has not been applied.
    #[error("message {0} has not been applied yet: wait for its receipt")]
    NotApplied(MessageName),
    /// The destination applied other bytes under the message's sequence number.
    #[error(
        "message {0} was displaced: its destination applied another message under that number. \
         The lane was forged, or its source lost history"
    )]
    Displaced(MessageId),
    /// The source has lost the message in a restore or a fork, and has given its number to another.
    #[error(
        "message {asked} is not in its source's history: that ledger was restored from a backup or has \
         forked, and has used the number for {by}. If {asked} was sent, it was lost with its block, which \
         does not mean that it had no effect"
    )]
    NumberReused {
        /// The id that was asked about.
        asked: MessageName,
        /// The message that has the number now.
        by: MessageName,
    },
    /// Both branches of the source's fork may have given out this id.
    #[error(
        "cannot tell which message {asked} is: its source has forked or was recovered as from a fork. \
         Each branch may have given that id to a message, and either may have taken effect{}",
        .kept.map(kept_hint).unwrap_or_default()
    )]
    Ambiguous {
        /// The id that was asked about.
        asked: MessageName,
        /// An id of only the message that the source has now under that number, if it shows one.
        kept: Option<MessageName>,
    },
    /// A restore or a fork of the source has lost the message, if that was ever sent.
    #[error(
        "message {0} is not in its source's history, and never will be: that ledger was restored from a \
         backup or has forked. If it was sent, it was lost with its block, which does not mean that it had \
         no effect"
    )]
    MayBeLost(MessageName),
    /// The transaction's nonce is used, and the record of what used it is pruned or lost.
    #[error(
        "too old to know: nonce {0} is used, perhaps by this very transaction, and its record has \
         been pruned, or lost in a restore. Check the balance before paying again"
    )]
    TooOld(u64),
    /// The ledger does not have the answer yet, has pruned it, or cannot tell.
    #[error(transparent)]
    Ledger(#[from] LedgerError),
}

pub(crate) fn kept_hint(kept: MessageName) -> String {
    format!(
        ". The message that the source has now is {kept}. Ask about that id if the source still shows \
         your transaction or send with this number"
    )
}

impl Error {
    /// The error for an answer from before the era of `name`, which may be a stale replica's.
    pub fn era_not_seen(name: MessageName) -> Self {
        LedgerError::Unavailable(format!("the source was not seen in era {}", name.era)).into()
    }

    /// The error for a failed read of a message that a header includes, of which "not yet" would be false.
    pub(crate) fn of_sent_message(error: LedgerError) -> Self {
        match error {
            LedgerError::NotYet => LedgerError::Unavailable("they are behind".into()).into(),
            error => error.into(),
        }
    }

    /// Whether a restore of the message's source has lost it, if it was sent.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::MayBeLost(_) | Self::NumberReused { .. })
    }

    /// Whether the ledger does not let this client's key read what was asked for.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Ledger(LedgerError::Refused(_)))
    }

    /// The error's message, with names and decimal amounts in place of numbers and minor units.
    pub fn explain(&self, register: &Register) -> String {
        let text = self.to_string();
        match self {
            Self::Failed(why) => text.replacen(&why.to_string(), &why.explain(register), 1),
            Self::NotReference(ledger)
            | Self::UnknownAccount(ledger, _)
            | Self::WrongKey(ledger, _) => {
                let name = format!("ledger {}", register.ledger_name(*ledger));
                text.replacen(&format!("ledger {ledger}"), &name, 1)
            }
            Self::NotApplied(MessageName { id, .. })
            | Self::MayBeLost(MessageName { id, .. })
            | Self::Displaced(id) => text.replacen(&id.to_string(), &register.message_name(*id), 1),
            Self::NumberReused { asked, .. } | Self::Ambiguous { asked, .. } => {
                text.replace(&asked.id.to_string(), &register.message_name(asked.id))
            }
            _ => text,
        }
    }
}
