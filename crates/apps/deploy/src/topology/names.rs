//! Parses node names with ranges, such as `validator/0..12`.

use std::str::FromStr;

use serde::Deserialize;
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

/// The most nodes that one name selects. A host has no ports for so many.
const MAX_NAMES: usize = 1 << 16;

/// The nodes that a name with ranges selects, like `ledger/0..5/3`. A range includes both ends.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Names(pub Vec<NodeName>);

impl TryFrom<String> for Names {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl FromStr for Names {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let wrong =
            || format!("`{text}` is not a node name like ledger/0..5/3, validator/7 or relayer/0");
        let numbers = |part: &str| {
            let (first, last) = part.split_once("..").unwrap_or((part, part));
            let range = first.parse::<u16>().ok().zip(last.parse().ok()).map(|(a, b)| a..=b);
            range.filter(|range| !range.is_empty()).ok_or_else(wrong)
        };
        Ok(Self(match text.split('/').collect::<Vec<_>>()[..] {
            ["validator", which] => numbers(which)?.map(NodeName::Validator).collect(),
            ["relayer", which] => numbers(which)?.map(NodeName::Relayer).collect(),
            ["database", which] => numbers(which)?.map(LedgerId).map(NodeName::Database).collect(),
            ["chain", which] => numbers(which)?.map(LedgerId).map(NodeName::Chain).collect(),
            ["archive", which] => numbers(which)?.map(LedgerId).map(NodeName::Archive).collect(),
            ["ledger", ledgers, indices] => {
                let indices = numbers(indices)?;
                if numbers(ledgers)?.len() * indices.len() > MAX_NAMES {
                    return Err(format!("`{text}` names more than {MAX_NAMES} nodes"));
                }
                let of = |id| indices.clone().map(move |at| NodeName::Replica(LedgerId(id), at));
                numbers(ledgers)?.flat_map(of).collect()
            }
            _ => return Err(wrong()),
        }))
    }
}
