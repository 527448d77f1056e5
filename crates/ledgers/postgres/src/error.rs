//! The crate's error, and the classification of PostgreSQL's errors.

use std::error::Error as _;

use tidewater_connector::api::{ConnectorError, one_line};

/// A failure, with a message for the operator. No message contains a password.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The operator must act, as for a wrong password or schema version.
    #[error("{0}")]
    Misconfigured(String),
    /// A passing failure, such as a lost connection.
    #[error("{0}")]
    Unavailable(String),
    /// A deadlock or a lock timeout. The transaction was rolled back, and may be repeated.
    #[error("{0}")]
    Contended(String),
    /// Another agent has the lease, or the step is not the next one.
    #[error("{0}")]
    Fenced(String),
    /// A replayed send has the id, or the sender and key, of another. Nothing changed.
    #[error("{0}")]
    RivalSend(String),
    /// The owner's function has failed on a message, and has not said why. Nothing changed.
    #[error("{message}")]
    Held {
        /// The name of the message's source.
        lane: String,
        /// The message's sequence number.
        sequence: Option<u64>,
        /// What identifies the error when it recurs.
        cause: String,
        /// PostgreSQL's message.
        message: String,
    },
    /// The owner's function fails on a message only together with earlier ones. Nothing changed.
    #[error("{message}")]
    Conflict {
        /// The name of the message's source.
        lane: String,
        /// The message's sequence number.
        sequence: u64,
        /// PostgreSQL's message.
        message: String,
    },
}

impl Error {
    /// One error for the `failures` of all the hosts of a connection string. A passing failure of
    /// any makes it a passing one, since that host may be the primary.
    pub(crate) fn of_all_hosts(failures: &[Self]) -> Self {
        let message = Vec::from_iter(failures.iter().map(Self::to_string)).join("; ");
        match failures.iter().all(|it| matches!(it, Self::Misconfigured(_))) {
            true => Self::Misconfigured(message),
            false => Self::Unavailable(message),
        }
    }

    /// Puts `context` before the message.
    pub(crate) fn context(mut self, context: impl std::fmt::Display) -> Self {
        let (Self::Misconfigured(message)
        | Self::Unavailable(message)
        | Self::Contended(message)
        | Self::Fenced(message)
        | Self::RivalSend(message)
        | Self::Conflict { message, .. }
        | Self::Held { message, .. }) = &mut self;
        *message = format!("{context}: {message}");
        self
    }
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Self {
        let Some(reported) = error.as_db_error() else {
            let cause = error.source().map(|cause| format!(": {cause}")).unwrap_or_default();
            return Self::Unavailable(format!("{error}{cause}"));
        };
        let (code, message) = (reported.code().code(), one_line(reported.message()));
        match (code, code.get(..2)) {
            ("TW001", _) => Self::Fenced(message),
            ("TW003", _) => Self::Held {
                lane: reported.hint().unwrap_or_default().into(),
                sequence: reported.column().and_then(|it| it.parse().ok()),
                cause: reported.detail().unwrap_or_default().into(),
                message,
            },
            ("TW004", _) => Self::Conflict {
                lane: reported.hint().unwrap_or_default().into(),
                sequence: reported.column().and_then(|it| it.parse().ok()).unwrap_or(0),
                message,
            },
            ("TW006", _) => Self::RivalSend(message),
            ("40001" | "40P01" | "55P03", _) => Self::Contended(message),
            // Another object depends on what a migration changes, and only the detail names it.
            ("0A000" | "2BP01", _) if let Some(detail) = reported.detail() => {
                Self::Unavailable(format!("{message}: {} (SQLSTATE {code})", one_line(detail)))
            }
            // These classes are a refused login, an unknown database, an unknown schema, a missing
            // object or privilege, and an error that a trigger on one of Tidewater's tables raises.
            ("TW002", _) | (_, Some("28" | "3D" | "3F" | "42" | "P0")) => {
                Self::Misconfigured(message)
            }
            _ => Self::Unavailable(format!("{message} (SQLSTATE {code})")),
        }
    }
}

impl From<Error> for ConnectorError {
    fn from(error: Error) -> Self {
        match error {
            Error::Misconfigured(message) => Self::Misconfigured(message),
            Error::Unavailable(message) | Error::Contended(message) => Self::Unavailable(message),
            Error::Fenced(message) => Self::Fenced(message),
            Error::RivalSend(message) => Self::Conflict(message),
            Error::Held { lane, message, .. } => Self::Held { lane, conflict: None, message },
            Error::Conflict { lane, sequence, message } => {
                Self::Held { lane, conflict: Some(sequence), message }
            }
        }
    }
}
