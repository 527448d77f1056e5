//! The settings with which a store is opened.

use tidewater_protocol::{Digest, LedgerId, NetworkId};

/// The identity and retention settings of a store.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The network.
    pub network: NetworkId,
    /// The digest of the ledger's genesis block. A store that was made with another does not open.
    pub genesis: Digest,
    /// The replica's ledger.
    pub ledger: LedgerId,
    /// How many lanes a new store has. It adds one for each ledger that a later header lists.
    pub ledgers: u16,
    /// History and acknowledged messages are kept at least this long.
    pub retention_ms: u64,
    /// The newest so many bytes of blocks and messages are kept, however old they are.
    pub keep_bytes: u64,
    /// The nodes for consistency proofs are kept this much longer than their messages.
    pub proof_retention_ms: u64,
    /// The size of a segment of blocks or messages. A history segment is a quarter of this. Pruning
    /// removes whole segments.
    pub segment_bytes: u64,
}

impl Options {
    /// The defaults: one day's retention, one week's for consistency proofs, nothing kept by size,
    /// and segments of 32 MiB.
    pub fn new(network: NetworkId, ledger: LedgerId, ledgers: u16) -> Self {
        let (retention_ms, proof_retention_ms) = (86_400_000, 7 * 86_400_000);
        Self {
            network,
            genesis: Digest::default(),
            ledger,
            ledgers,
            retention_ms,
            keep_bytes: 0,
            proof_retention_ms,
            segment_bytes: 32 << 20,
        }
    }
}
