//! The network's size, and the names by which faults choose among its nodes.

use std::ops::RangeInclusive;

use serde::Deserialize;
use tidewater_proof::LedgerId;
use tidewater_wire::NodeName;
use toml::Spanned;

use super::keys::{Flaw, Key, or};

/// How many nodes of each kind a network has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    /// Ledgers, numbered from 0.
    pub ledgers: u16,
    /// Processes in each ledger.
    pub replicas: u16,
    /// Seats in the committee.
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
}

impl SizeKeys {
    pub(super) fn check(&self) -> Result<Size, Flaw> {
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
    ) -> Result<Vec<NodeName>, Flaw> {
        let mut nodes = Vec::new();
        for name in names.get_ref() {
            let named = self.named(name.get_ref()).map_err(|why| Flaw::at(name.span(), why))?;
            for node in named {
                if !nodes.contains(&node) {
                    nodes.push(node);
                }
            }
        }
        if nodes.is_empty() {
            return Err(Flaw::at(names.span(), "this list names nobody"));
        }
        Ok(nodes)
    }

    fn named(self, name: &str) -> Result<Vec<NodeName>, String> {
        let replicas = |ledgers, indices: RangeInclusive<u16>| {
            let each = |ledger| {
                indices.clone().map(move |index| NodeName::Replica(LedgerId(ledger), index))
            };
            Ok(numbers(ledgers, self.ledgers, "ledger")?.flat_map(each).collect())
        };
        match name.split('/').collect::<Vec<_>>()[..] {
            ["validator", which] => {
                Ok(numbers(which, self.validators, "validator")?.map(NodeName::Validator).collect())
            }
            ["relayer", which] => {
                Ok(numbers(which, self.relayers, "relayer")?.map(NodeName::Relayer).collect())
            }
            ["ledger", ledgers] => replicas(ledgers, 0..=self.replicas - 1),
            ["ledger", ledgers, which] => {
                replicas(ledgers, numbers(which, self.replicas, "replica")?)
            }
            _ => Err(format!(
                "`{name}` is not a name like validator/7, relayer/0, ledger/2 or ledger/0..5/3"
            )),
        }
    }
}

fn numbers(text: &str, count: u16, kind: &str) -> Result<RangeInclusive<u16>, String> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    match (first.parse::<u16>(), last.parse::<u16>()) {
        (Ok(_), Ok(last)) if last >= count => {
            Err(format!("there is no {kind} {last}: they are numbered 0 to {}", count - 1))
        }
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err(format!("`{text}` is neither a number nor a rising range like 0..12")),
    }
}
