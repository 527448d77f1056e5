//! The network's size, and the names by which faults choose among its nodes.

use std::num::NonZeroU64;

use serde::Deserialize;
use tidewater_deploy::Names;
use tidewater_net::NodeName;
use toml::Spanned;

use super::spanned::{Key, SpannedError, or};

/// How many nodes of each kind a network has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    /// Ledgers, numbered from 0.
    pub ledgers: u16,
    /// Processes in each ledger.
    pub replicas: u16,
    /// Members of the committee.
    pub validators: u16,
    /// Relayers.
    pub relayers: u16,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SizeKeys {
    ledgers: Key<u16>,
    replicas: Key<u16>,
    validators: Key<u16>,
    relayers: Key<u16>,
    pub(super) checkpoint_ms: Key<NonZeroU64>,
    pub(super) retention_s: Key<u64>,
    pub(super) proof_retention_s: Key<u64>,
}

impl SizeKeys {
    pub(super) fn check(&self) -> Result<Size, SpannedError> {
        Ok(Size {
            ledgers: or(&self.ledgers, 6, 2..=256)?,
            replicas: or(&self.replicas, 4, 1..=64)?,
            validators: or(&self.validators, 40, 1..=1024)?,
            relayers: or(&self.relayers, 3, 1..=256)?,
        })
    }
}

impl Size {
    /// The nodes that a list of names stands for, each once, in the order written.
    pub(super) fn resolve(
        self,
        names: &Spanned<Vec<Spanned<String>>>,
    ) -> Result<Vec<NodeName>, SpannedError> {
        let mut nodes = Vec::new();
        for name in names.get_ref() {
            let named =
                self.named(name.get_ref()).map_err(|why| SpannedError::at(name.span(), why))?;
            for node in named {
                if !nodes.contains(&node) {
                    nodes.push(node);
                }
            }
        }
        if nodes.is_empty() {
            return Err(SpannedError::at(names.span(), "this list names nobody"));
        }
        Ok(nodes)
    }

    /// A ledger's name alone stands for all its replicas.
    fn named(self, name: &str) -> Result<Vec<NodeName>, String> {
        let is_ledger = name.strip_prefix("ledger/").is_some_and(|rest| !rest.contains('/'));
        let replicas = if is_ledger { format!("/0..{}", self.replicas - 1) } else { String::new() };
        let Names(nodes) = format!("{name}{replicas}").parse()?;
        let exists = |node: &NodeName| match *node {
            NodeName::Replica(ledger, index) => ledger.0 < self.ledgers && index < self.replicas,
            NodeName::Validator(number) => number < self.validators,
            NodeName::Relayer(number) => number < self.relayers,
        };
        match nodes.iter().find(|node| !exists(node)) {
            Some(stranger) => Err(format!("this network has no {stranger}: numbers start from 0")),
            None => Ok(nodes),
        }
    }
}
