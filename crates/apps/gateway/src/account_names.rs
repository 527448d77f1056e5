//! The answer for an account's name that the network file does not list.

use std::fmt::Display;

use tidewater_net::Network;
use tidewater_protocol::LedgerId;

/// Why `address` gives no account of `ledger`, which the reader knows as `name`. The network file lists
/// only the founders' names, and a successor keeps those of the ledger that has ended.
pub fn explain_unknown_name(
    network: &Network,
    ledger: LedgerId,
    address: impl Display,
    name: &str,
) -> String {
    match network.has_joined(ledger) {
        true => format!(
            "cannot look up {address}: ledger {name} joined later, so its accounts' names are not listed. Give the account's number"
        ),
        false => format!("there is no account {address} on ledger {name}"),
    }
}
