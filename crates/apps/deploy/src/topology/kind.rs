//! The kinds of ledger that a topology can name.

use std::fmt;
use std::str::FromStr;

use serde::Deserialize;
use tidewater_net::NodeName;
use tidewater_protocol::{EntryLimits, LedgerId, LedgerInfo, LedgerKind};

/// The most genesis accounts that an EVM ledger gets by default. Each costs gas to fund.
const MAX_EVM_ACCOUNTS: u64 = 1000;
/// The default `max_payload` of an EVM ledger, with which a delivery fits in any node's pool.
const MAX_EVM_PAYLOAD: u32 = 32 << 10;
/// Its default `window_ms`. A chain applies about one lane's budget, so this much may wait for it.
const EVM_WINDOW_MS: u32 = 4000;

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
    /// An EVM chain, with its sealers.
    Evm,
}

impl Kind {
    /// The nodes of a local ledger of this kind, if it has so many `replicas` or sealers.
    pub fn nodes(self, ledger: LedgerId, replicas: u16) -> Vec<NodeName> {
        match self {
            Self::Reference => (0..replicas).map(|at| NodeName::Replica(ledger, at)).collect(),
            Self::Postgres => vec![NodeName::Replica(ledger, 0), NodeName::Database(ledger)],
            Self::Connector => vec![NodeName::Replica(ledger, 0)],
            Self::Evm => {
                [Self::Reference.nodes(ledger, replicas), vec![NodeName::Chain(ledger)]].concat()
            }
        }
    }

    /// Whether several nodes may sign its headers, and its accounts have keys.
    pub fn has_replicas(self) -> bool {
        matches!(self, Self::Reference | Self::Evm)
    }

    /// How many accounts it opens with by default, given its `share` of the network's.
    pub fn funded_accounts(self, share: u64) -> u64 {
        if self == Self::Evm { share.min(MAX_EVM_ACCOUNTS) } else { share }
    }

    /// Its default `max_payload`.
    pub fn max_payload(self) -> u32 {
        if self == Self::Evm { MAX_EVM_PAYLOAD } else { LedgerInfo::MAX_PAYLOAD }
    }

    /// Its default limits, unless they are those of an entry that states none.
    pub fn limits(self) -> Option<EntryLimits> {
        let usual = self.registered().usual_limits();
        (self == Self::Evm).then_some(EntryLimits { window_ms: EVM_WINDOW_MS, ..usual })
    }

    /// The kind in the register, which does not say what is behind an agent.
    pub fn registered(self) -> LedgerKind {
        match self {
            Self::Reference => LedgerKind::Reference,
            Self::Postgres | Self::Connector => LedgerKind::Connector,
            Self::Evm => LedgerKind::Evm,
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Reference => "reference",
            Self::Postgres => "postgres",
            Self::Connector => "connector",
            Self::Evm => "evm",
        })
    }
}

impl FromStr for Kind {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let known = "use reference, postgres, evm or connector";
        match text {
            "reference" => Ok(Self::Reference),
            "postgres" => Ok(Self::Postgres),
            "connector" => Ok(Self::Connector),
            "evm" => Ok(Self::Evm),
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
