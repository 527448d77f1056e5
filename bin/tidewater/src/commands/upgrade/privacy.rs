//! What `tidewater upgrade` says about who can read an earlier release's network.

use std::net::SocketAddr;

use anyhow::Result;
use tidewater_deploy::Host;
use tidewater_net::{Network, NetworkFile};
use tidewater_protocol::{Height, LedgerId};

use super::failure_domains::is_local_network;
use crate::names;

/// Says what to write, if anybody may read the network and its operator has not said that this is meant.
pub fn check(host: &Host) -> Result<Option<String>> {
    let network = Network::load(host.network_path())?;
    let NetworkFile { access, open, validators, .. } = network.file();
    let is_loopback = |it: &str| it.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
    // `up` still makes such a network open.
    let is_local = is_local_network(host) && validators.iter().all(|it| is_loopback(&it.address));
    Ok((access.is_none() && !open && !is_local).then(|| {
        format!(
            "anybody can read every account and payment. Add `[access]` tables to {} (see \
             docs/operating/privacy.md), or `open = true` as its second line, which the earlier \
             release refuses",
            host.network_path().display()
        )
    }))
}

/// Names the headers of rules 1, given the last such height of each ledger whose store shows it.
pub fn guessable(last_heights: impl Iterator<Item = (LedgerId, Height)>) -> String {
    let heights =
        last_heights.map(|(id, last)| format!("\n  {}: up to height {last}", names::ledger(id)));
    format!(
        "The headers from before each ledger's switch to rules 2 are public, and let their holders guess \
         outcomes and balances. No upgrade can recall them.{}",
        String::from_iter(heights)
    )
}
