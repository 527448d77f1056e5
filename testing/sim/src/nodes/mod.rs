//! Each role's logic, joined to the simulated network as its process joins it to sockets.
//!
//! A stream that reconnects begins with the newest item, so here each node repeats its newest.

mod calls;
pub mod client;
mod front;
pub mod governors;
mod latest;
mod relayer;
mod replica;
mod rotation;
mod validator;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use commonware_runtime::deterministic::Context;
use tidewater_ledger_node::FatalError;
use tidewater_ledger_store::Error;

pub use calls::Caller;

use crate::attack::Forger;
use crate::drive::Drive;
use crate::net::Name;
use crate::world::World;

/// How soon a broken stream is made good.
const REPEAT: Duration = Duration::from_millis(400);

/// One life of a node, from its start until it fails or is stopped.
pub async fn live(context: Context, world: Arc<World>, me: Name, drive: Drive) -> Result<()> {
    let mailbox = world.net.lock().connect(me);
    let caller = Caller { world, me };
    match me {
        Name::Replica { ledger, index, .. } => {
            replica::live(context, caller, (ledger, index), drive, mailbox).await
        }
        Name::Validator { number, .. } => validator::live(caller, number, drive, mailbox).await,
        Name::Relayer(_) => relayer::live(caller, mailbox).await,
        Name::Forger => Forger::new(caller).live(mailbox).await,
        Name::Client(_) => std::future::pending().await,
    }
}

/// Whether a node stopped because its disk refused, as opposed to finding nonsense on it.
pub fn is_disk_failure(failure: &anyhow::Error) -> bool {
    let store = match failure.downcast_ref() {
        Some(FatalError::Store(error)) => Some(error),
        Some(FatalError::Journal(_)) => return true,
        _ => failure.downcast_ref::<Error>(),
    };
    matches!(store, Some(Error::Disk { .. } | Error::Poisoned { .. }))
        || failure.is::<std::io::Error>()
}
