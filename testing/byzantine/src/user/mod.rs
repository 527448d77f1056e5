//! Hostile users. They attack one ledger from accounts, connections and loopback addresses of their own.
//!
//! The loop is open: each behaviour makes its requests at the given rate, whatever it is told, and a
//! connection that no longer takes them is replaced by a new one from the next address.

mod connections;
mod keys;
mod queries;
mod transactions;

use std::{
    net::Ipv4Addr,
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, bail};
use tidewater_connector::replicas::Stub;
use tidewater_net::{Contact, Dialer, MAX_MESSAGE, Network};
use tidewater_protocol::LedgerId;
use tokio::time::{Instant, sleep_until};

pub use self::transactions::{Accounts, Deployment};
use super::Counters;
use crate::Behaviour;

/// How many source addresses each behaviour uses in turn. No two of them share a /16 prefix, by
/// which a replica would count them together.
const ADDRESSES: u32 = 64;
/// How many connections a behaviour keeps open, unless opening them is its attack.
const CONNECTIONS: usize = 16;
/// How far a behaviour may fall behind its rate before it gives up on the requests that it missed.
const MAX_LAG: Duration = Duration::from_millis(100);
/// The requests of so long a time are made together, which saves system calls.
const BATCH: Duration = Duration::from_millis(10);

/// One behaviour's attack on one ledger.
pub struct HostileUser {
    /// The network.
    pub network: Network,
    /// The ledger that is attacked.
    pub ledger: LedgerId,
    /// The network's gateways.
    pub gateways: Vec<std::net::SocketAddr>,
    /// Where its messages go.
    pub destinations: Vec<LedgerId>,
    /// What it does.
    pub behaviour: Behaviour,
    /// Requests a second.
    pub rate: f64,
    /// What it has sent, and has seen refused.
    pub counters: Counters,
    /// How many connections it has opened.
    pub opened: AtomicU32,
}

impl HostileUser {
    /// Generates what `behaviour` sends, if that takes long, so that its attack begins on time.
    pub fn prepare(behaviour: Behaviour) {
        match behaviour {
            Behaviour::Keys => _ = std::sync::LazyLock::force(&keys::SUBMISSION),
            Behaviour::Deploy => _ = std::sync::LazyLock::force(&transactions::MODULES),
            _ => {}
        }
    }

    /// Attacks until it is dropped.
    pub async fn attack(&self, accounts: &Accounts) -> Result<()> {
        match self.behaviour {
            Behaviour::Queries => queries::attack(self).await,
            Behaviour::Connections => connections::attack(self).await,
            Behaviour::Keys => keys::attack(self).await,
            behaviour if Behaviour::OF_USERS.contains(&behaviour) => {
                transactions::attack(self, accounts).await?
            }
            other => bail!("a user cannot behave as `{other}`"),
        }
        Ok(())
    }

    /// Calls `request` with each number from 0, at the rate.
    async fn repeat(&self, mut request: impl FnMut(usize)) {
        let (period, mut due) = (Duration::from_secs_f64(1.0 / self.rate), Instant::now());
        let mut woke = due;
        for number in 0.. {
            request(number);
            due = (due + period).max(Instant::now() - MAX_LAG);
            if due > woke + BATCH {
                sleep_until(due).await;
                woke = due;
            }
        }
    }

    /// The source address and the replica for the next connection.
    fn next_route(&self) -> (Ipv4Addr, Contact) {
        let number = self.opened.fetch_add(1, Relaxed);
        let replicas = self.network.replica_contacts(self.ledger);
        let (replica, host) =
            (number as usize % replicas.len(), number / replicas.len() as u32 % ADDRESSES);
        let prefix = 1 + (self.behaviour as u32 * ADDRESSES + host) % 254;
        (Ipv4Addr::new(127, prefix as u8, self.behaviour as u8, 1), replicas[replica].clone())
    }

    fn connect(&self) -> Stub {
        let (address, replica) = self.next_route();
        let channel = Dialer::anonymous().from_address(address.into()).channel(&replica);
        Stub::new(channel).max_decoding_message_size(MAX_MESSAGE)
    }

    fn funded_accounts(&self) -> Range<u64> {
        0..self.network.ledger(self.ledger).map_or(1, |ledger| ledger.accounts)
    }
}
