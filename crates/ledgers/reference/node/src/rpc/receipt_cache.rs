//! Caches of the Merkle trees from which receipts and inclusion proofs are built.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ledger_state::LedgerEvents;
use tidewater_protocol::{Height, InclusionProver, MemoryTree, SignedHeader};

/// One sealed block's events, with their Merkle tree.
pub struct EventTree {
    pub finality: SignedHeader,
    pub entries: LedgerEvents,
    pub merkle: MemoryTree,
}

#[derive(Default)]
pub struct EventTreeCache(pub Mutex<VecDeque<Arc<EventTree>>>);

/// The provers for the most recently queried deliveries, by height and event index.
#[derive(Default)]
pub struct ProverCache(pub Mutex<VecDeque<(Height, u64, Arc<InclusionProver>)>>);
