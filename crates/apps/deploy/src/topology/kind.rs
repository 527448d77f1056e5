//! The kinds of ledger that a topology can name.

use std::fmt;
use std::str::FromStr;

use serde::Deserialize;
use tidewater_net::NodeName;
use tidewater_protocol::{LedgerId, LedgerKind};

/// The software that runs a ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Kind {
    /// The reference ledger, with its replicas.
    #[default]
    Reference,
    /// A PostgreSQL database, with one agent.
    Postgres,
    /// A third party's connector on a Unix socket, with one agent.
    Connector,
}

impl Kind {
    /// The nodes of a local ledger of this kind, if a reference ledger has `replicas`.
    pub fn nodes(self, ledger: LedgerId, replicas: u16) -> Vec<NodeName> {
        match self {
            Self::Reference => (0..replicas).map(|at| NodeName::Replica(ledger, at)).collect(),
            Self::Postgres => vec![NodeName::Replica(ledger, 0), NodeName::Database(ledger)],
            Self::Connector => vec![NodeName::Replica(ledger, 0)],
        }
    }

    /// The kind in the register, which does not say what is behind an agent.
    pub fn registered(self) -> LedgerKind {
        match self {
            Self::Reference => LedgerKind::Reference,
            Self::Postgres | Self::Connector => LedgerKind::Connector,
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Reference => "reference",
            Self::Postgres => "postgres",
            Self::Connector => "connector",
        })
    }
}

impl FromStr for Kind {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let known = "use reference, postgres or connector";
        match text {
            "reference" => Ok(Self::Reference),
            "postgres" => Ok(Self::Postgres),
            "connector" => Ok(Self::Connector),
            "evm" => Err(format!("this release cannot connect an EVM chain: {known}")),
            _ => Err(format!("`{text}` is not a kind of ledger: {known}")),
        }
    }
}

impl TryFrom<String> for Kind {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}
