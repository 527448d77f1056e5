//! Byzantine nodes. Each takes an honest process's place, with its keys and its address.
//!
//! They collude through a [`Conspiracy`], agree on one [`forgery`], and count their deeds in a [`Tally`].

pub mod captured;
mod conspiracy;
pub mod forgery;
pub mod relayer;
pub mod replica;
mod tally;
pub mod user;
pub mod usurpation;
pub mod validator;

use std::{io, net::SocketAddr};

use tidewater_net::{Metrics, listen};

pub use conspiracy::Conspiracy;
pub(crate) use conspiracy::Members;
pub use tally::Tally;

/// Answers the honest process's health checks, if it had any: always ready.
fn feign_health(address: Option<SocketAddr>) -> io::Result<()> {
    if let Some(address) = address {
        let metrics = Metrics::new();
        metrics.set_ready(true);
        tokio::spawn(metrics.serve(listen(address)?));
    }
    Ok(())
}
