//! What nodes are called, and how one is reached.
//! A name is for people and for routing. Only the identity key is ever trusted.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Address, Addresses, Committee, LedgerId, ValidatorInfo, VerifyingKey};

/// A node's name: `ledger/2/1`, `validator/7` or `relayer/0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum NodeName {
    /// A ledger's replica, and its index there.
    Replica(LedgerId, u16),
    /// A validator. Its number is its own for life, unlike its seat.
    Validator(u16),
    /// A relayer.
    Relayer(u16),
}

/// Text that names no node.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` names no node: write it like ledger/2/1, validator/7 or relayer/0")]
pub struct BadName(String);

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&match self {
            Self::Replica(ledger, index) => format!("ledger/{}/{index}", ledger.0),
            Self::Validator(number) => format!("validator/{number}"),
            Self::Relayer(number) => format!("relayer/{number}"),
        })
    }
}

impl FromStr for NodeName {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let number = |part: &str| part.parse().map_err(|_| BadName(text.to_owned()));
        match text.split('/').collect::<Vec<_>>()[..] {
            ["ledger", ledger, index] => {
                Ok(Self::Replica(LedgerId(number(ledger)?), number(index)?))
            }
            ["validator", validator] => number(validator).map(Self::Validator),
            ["relayer", relayer] => number(relayer).map(Self::Relayer),
            _ => Err(BadName(text.to_owned())),
        }
    }
}

impl TryFrom<String> for NodeName {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        text.parse()
    }
}

impl From<NodeName> for String {
    fn from(name: NodeName) -> Self {
        name.to_string()
    }
}

/// All that it takes to reach a node and know that it is the one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contact {
    /// What it is called: as a rule, a [`NodeName`].
    pub name: String,
    /// Where it listens, as `host:port`.
    pub address: String,
    /// The key that it must prove in TLS.
    pub identity: VerifyingKey,
}

impl Contact {
    /// The members of a committee, by seat.
    pub fn of_committee(committee: &Committee, addresses: &Addresses) -> Vec<Self> {
        let contact = |(member, address): (&ValidatorInfo, &Address)| Self {
            name: NodeName::Validator(address.number).to_string(),
            address: address.endpoint.clone(),
            identity: member.identity,
        };
        committee.members().iter().zip(&addresses.0).map(contact).collect()
    }
}
