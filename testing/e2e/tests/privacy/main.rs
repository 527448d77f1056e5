//! Who may read a network that `tidewater init` has made (docs/operating/privacy.md).
#![allow(clippy::unwrap_used)]

mod calls;
#[allow(dead_code, reason = "the tests of the HTTP API use the rest")]
#[path = "../http/client.rs"]
mod client;
mod commands;
#[path = "../driver/mod.rs"]
mod driver;
mod network;
mod routes;
mod sessions;

use network::PrivateNetwork;

#[test]
fn no_call_or_route_shows_an_outsider_an_account_an_amount_or_a_reference() {
    let network = PrivateNetwork::start();
    let payments = calls::pay_while_all_subscribe(&network);
    calls::try_all(&network, &payments);
    routes::try_all(&network, &payments);
}
