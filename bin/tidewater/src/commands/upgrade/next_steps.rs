//! The commands that end an upgrade, once every host runs again.

use std::collections::BTreeSet;

use tidewater_deploy::{Host, Kind};
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

use crate::names;
use crate::network_dir::NetworkDirArg;

/// Some commands, and why they are needed.
pub struct Step {
    pub reason: &'static str,
    pub commands: Vec<String>,
}

/// The switch does not wait for the `ended` ledgers.
pub fn of(
    host: &Host,
    needs_switch: bool,
    ended: &[LedgerId],
    dir_arg: &NetworkDirArg,
) -> Vec<Step> {
    let without = String::from_iter(ended.iter().map(|id| format!(" --without {id}")));
    let propose = format!("committee propose switch.toml --rules 2{without}");
    let switch =
        [propose.as_str(), "committee approve switch.toml --key VOTE_KEY", "committee show"];
    let chains = BTreeSet::from_iter(host.nodes().into_iter().filter_map(|name| match name {
        NodeName::Replica(id, _) if host.kind(name) == Kind::Evm => Some(id),
        _ => None,
    }));
    let gateways = chains.into_iter().map(|id| format!("evm upgrade {}", names::ledger(id)));
    let mut steps = vec![
        Step {
            reason: "Under rules 1 no ledger takes a new payment. Unless the network has switched, one \
                member proposes the switch, each approves it, and all wait until every ledger is settled",
            commands: switch
                .iter()
                .filter(|_| needs_switch)
                .map(|it| dir_arg.suggest(it))
                .collect(),
        },
        Step {
            reason: "A chain runs the earlier contracts until its owner and its sealers have run",
            commands: gateways.map(|it| dir_arg.suggest(&it)).collect(),
        },
    ];
    steps.retain(|it| !it.commands.is_empty());
    steps
}
