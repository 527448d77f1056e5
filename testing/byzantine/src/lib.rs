//! Byzantine nodes. Each replaces an honest process, with its keys and its address.
//!
//! They share keys through [`ColludingKeys`], agree on one [`forgery`], and record what they did in
//! [`Counters`].

mod behaviour;
pub mod captured;
mod colluding_keys;
mod counters;
pub mod forged_handover;
pub mod forgery;
pub mod relayer;
pub mod replica;
pub mod user;
pub mod validator;

use std::{io, net::SocketAddr, time::SystemTime};

use tidewater_net::{Metrics, listen};

pub use behaviour::Behaviour;
pub use colluding_keys::{ColludingKeys, Members};
pub use counters::Counters;

/// This machine's clock, in microseconds of Unix time.
fn unix_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64)
}

/// Answers the honest process's health checks, if it had any: always ready.
fn feign_health(address: Option<SocketAddr>) -> io::Result<()> {
    if let Some(address) = address {
        let metrics = Metrics::new();
        metrics.set_ready(true);
        tokio::spawn(metrics.serve(listen(address)?));
    }
    Ok(())
}
