//! The budget with which a lane begins (ledger.md, "Budgets").

use tidewater_protocol::{Budget, LedgerKind};

/// About 650 transfers, which is what one transaction of 2²⁴ gas delivers.
const CHAIN_BYTES_PER_S: u64 = 256 << 10;

/// The budget of each lane into a ledger of this kind, until its governors set another.
pub fn first_budget(genesis: Budget, destination: LedgerKind) -> Budget {
    match destination {
        LedgerKind::Reference | LedgerKind::Connector => genesis,
        LedgerKind::Evm => {
            Budget { bytes_per_s: genesis.bytes_per_s.min(CHAIN_BYTES_PER_S), ..genesis }
        }
    }
}
