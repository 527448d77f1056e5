//! The network's size, and the names by which faults choose among its nodes.

use std::num::NonZeroU64;

use serde::Deserialize;
use tidewater_deploy::{Kind, Names};
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;
use toml::Spanned;

use super::kinds::{Kinds, MAX_LEDGERS};
use super::spanned::{Key, SpannedError, or};

/// How many nodes of each kind a network has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    /// Ledgers, numbered from 0.
    pub ledgers: u16,
    /// Each ledger's kind.
    pub kinds: Kinds,
    /// Processes in each reference ledger.
    pub replicas: u16,
    /// Standbys of each database.
    pub standbys: u16,
    /// Members of the committee.
    pub validators: u16,
    /// Relayers.
    pub relayers: u16,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SizeKeys {
    ledgers: Key<u16>,
    kinds: Key<Vec<Spanned<Kind>>>,
    replicas: Key<u16>,
    standbys: Key<u16>,
    #[serde(default)]
    pub(super) mirrors: bool,
    validators: Key<u16>,
    relayers: Key<u16>,
    pub(super) gateways: Key<u16>,
    pub(super) checkpoint_ms: Key<NonZeroU64>,
    pub(super) retention_s: Key<u64>,
    pub(super) proof_retention_s: Key<u64>,
    pub(super) rules: Option<u16>,
    #[serde(default)]
    pub(super) default_limits: bool,
}

impl SizeKeys {
    pub(super) fn check(&self) -> Result<Size, SpannedError> {
        let ledgers = or(&self.ledgers, 6, 2..=MAX_LEDGERS)?;
        Ok(Size {
            ledgers,
            kinds: Kinds::check(&self.kinds, ledgers)?,
            replicas: or(&self.replicas, 4, 1..=64)?,
            standbys: or(&self.standbys, 0, 0..=8)?,
            validators: or(&self.validators, 40, 1..=1024)?,
            relayers: or(&self.relayers, 3, 1..=256)?,
        })
    }
}

/// The ledger to which a node belongs, if any.
pub(super) fn ledger_of(node: NodeName) -> Option<LedgerId> {
    match node {
        NodeName::Replica(id, _) | NodeName::Database(id) | NodeName::Chain(id) => Some(id),
        NodeName::Validator(_) | NodeName::Relayer(_) | NodeName::Archive(_) => None,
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

    /// A ledger's name alone stands for all its replicas, its agent and its database, or its sealers and its chain.
    fn named(self, name: &str) -> Result<Vec<NodeName>, String> {
        let is_ledger = name.strip_prefix("ledger/").is_some_and(|rest| !rest.contains('/'));
        let Names(mut nodes) = format!("{name}{}", if is_ledger { "/0" } else { "" }).parse()?;
        let of_ledger = |node| {
            ledger_of(node).map_or_else(Vec::new, |id| self.kinds.of(id).nodes(id, self.replicas))
        };
        if is_ledger {
            nodes = nodes.into_iter().flat_map(of_ledger).collect();
        }
        let exists = |node: &NodeName| match *node {
            NodeName::Replica(ledger, _) | NodeName::Database(ledger) | NodeName::Chain(ledger) => {
                ledger.0 < self.ledgers && of_ledger(*node).contains(node)
            }
            NodeName::Archive(_) => false,
            NodeName::Validator(number) => number < self.validators,
            NodeName::Relayer(number) => number < self.relayers,
        };
        match nodes.iter().find(|node| !exists(node)) {
            Some(stranger) => Err(format!("this network has no {stranger}: numbers start from 0")),
            None => Ok(nodes),
        }
    }
}
