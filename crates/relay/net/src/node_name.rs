//! Node names and contact details. A name serves people and routing: only the identity key is
//! trusted.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Address, Addresses, Committee, LedgerId, ValidatorInfo, VerifyingKey};

/// A node's name: `ledger/2/1`, `validator/7`, `relayer/0`, `database/2`, `chain/2` or `archive/2`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum NodeName {
    /// A ledger's replica, and its index there. A ledger with a connector has one: its agent.
    Replica(LedgerId, u16),
    /// A validator. Its number never changes, unlike its index in a committee.
    Validator(u16),
    /// A relayer.
    Relayer(u16),
    /// A ledger's PostgreSQL server, if it is supervised like a node. It has no key, and only its
    /// agent and its applications connect to it.
    Database(LedgerId),
    /// An EVM ledger's local chain. Like a database it has no key, and no other node's traffic.
    Chain(LedgerId),
    /// A ledger's archive. It is a client of the other nodes.
    Archive(LedgerId),
}

/// The error for text that is not a node's name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` names no node: write it like ledger/2/1, validator/7 or relayer/0")]
pub struct InvalidNodeName(String);

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&match self {
            Self::Replica(ledger, index) => format!("ledger/{}/{index}", ledger.0),
            Self::Validator(number) => format!("validator/{number}"),
            Self::Relayer(number) => format!("relayer/{number}"),
            Self::Database(ledger) => format!("database/{}", ledger.0),
            Self::Chain(ledger) => format!("chain/{}", ledger.0),
            Self::Archive(ledger) => format!("archive/{}", ledger.0),
        })
    }
}

impl FromStr for NodeName {
    type Err = InvalidNodeName;

    fn from_str(text: &str) -> Result<Self, InvalidNodeName> {
        let number = |part: &str| part.parse().map_err(|_| InvalidNodeName(text.to_owned()));
        match text.split('/').collect::<Vec<_>>()[..] {
            ["ledger", ledger, index] => {
                Ok(Self::Replica(LedgerId(number(ledger)?), number(index)?))
            }
            ["validator", validator] => number(validator).map(Self::Validator),
            ["relayer", relayer] => number(relayer).map(Self::Relayer),
            ["database", ledger] => number(ledger).map(LedgerId).map(Self::Database),
            ["chain", ledger] => number(ledger).map(LedgerId).map(Self::Chain),
            ["archive", ledger] => number(ledger).map(LedgerId).map(Self::Archive),
            _ => Err(InvalidNodeName(text.to_owned())),
        }
    }
}

impl TryFrom<String> for NodeName {
    type Error = InvalidNodeName;

    fn try_from(text: String) -> Result<Self, InvalidNodeName> {
        text.parse()
    }
}

impl From<NodeName> for String {
    fn from(name: NodeName) -> Self {
        name.to_string()
    }
}

/// A node's address, and the key by which to authenticate it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contact {
    /// The node's name, usually a [`NodeName`].
    pub name: String,
    /// The listening address, as `host:port`.
    pub address: String,
    /// The key that the node must prove in TLS.
    pub identity: VerifyingKey,
}

impl Contact {
    /// Returns the contacts of a committee's members, by validator index.
    pub fn of_committee(committee: &Committee, addresses: &Addresses) -> Vec<Self> {
        let contact = |(member, address): (&ValidatorInfo, &Address)| Self {
            name: NodeName::Validator(address.number).to_string(),
            address: address.endpoint.clone(),
            identity: member.identity,
        };
        committee.members().iter().zip(&addresses.validators).map(contact).collect()
    }
}
