//! Connects each role's logic to the simulated network, as its process connects it to sockets.
//!
//! A real stream that reconnects starts with the newest item, so here each node periodically
//! resends its newest.

pub mod client;
pub mod governors;
mod ledger_requests;
mod relayer;
mod replica;
mod replica_streams;
mod restore_check;
mod rotation;
mod validator;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use commonware_runtime::deterministic::Context;
use tidewater_ledger_node::FatalError;
use tidewater_ledger_store::Error;

pub use ledger_requests::Caller;

use crate::attack::ByzantineRelayer;
use crate::net::Name;
use crate::storage::Drive;
use crate::world::{NEWCOMER, World};

/// The interval at which nodes resend, which stands for the time to reconnect a stream.
const REPEAT: Duration = Duration::from_millis(400);

/// Runs a node from its start until it fails or is stopped.
pub async fn live(context: Context, world: Arc<World>, me: Name, drive: Drive) -> Result<()> {
    // A newcomer's replicas wait for their admission.
    while me.is_replica_of(NEWCOMER) && !world.has_handed_over() {
        world.sleep(REPEAT).await;
    }
    let mailbox = world.net.lock().connect(me);
    let caller = Caller { world, me };
    match me {
        Name::Replica { ledger, index, .. } => {
            replica::live(context, caller, (ledger, index), drive, mailbox).await
        }
        Name::Validator { number, .. } => validator::live(caller, number, drive, mailbox).await,
        Name::Relayer(_) => relayer::live(caller, mailbox).await,
        Name::ByzantineRelayer => ByzantineRelayer::new(caller).live(mailbox).await,
        Name::Client(_) => std::future::pending().await,
    }
}

/// Whether a node stopped because a disk operation failed, and not because it found corrupt data.
pub fn is_disk_failure(failure: &anyhow::Error) -> bool {
    let store = match failure.downcast_ref() {
        Some(FatalError::Store(error)) => Some(error),
        Some(FatalError::Wal(_)) => return true,
        _ => failure.downcast_ref::<Error>(),
    };
    matches!(store, Some(Error::Disk { .. } | Error::Poisoned { .. }))
        || failure.is::<std::io::Error>()
}
