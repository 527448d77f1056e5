//! The cost of a transaction: on each lane, the sum of its messages' costs; on its own ledger, its
//! length and the fuel of a deployment. The cost depends only on the transaction.

use tidewater_host::{Costs, send_costs};
use tidewater_protocol::LedgerId;

use crate::budget::Cost;
use crate::contracts::deploy_fuel;
use crate::{Action, MAX_TRANSACTION};

/// The most fuel that one transaction's calls may have together.
pub const MAX_TRANSACTION_FUEL: u64 = Cost::LARGEST.fuel;
/// The bytes charged for a transaction's receipt.
const RECEIPT_BYTES: u64 = 64;
/// The most that one transaction costs its own ledger.
pub(crate) const MAX_LOCAL_COST: Cost =
    Cost { bytes: MAX_TRANSACTION as u64 + RECEIPT_BYTES, fuel: MAX_TRANSACTION_FUEL };

/// The cost to its own ledger of a transaction of this `length` that deploys no contract.
pub fn local_cost(length: u64) -> Cost {
    Cost { bytes: length + RECEIPT_BYTES, fuel: 0 }
}

/// The costs of a transaction on `ledger`, which is `length` bytes long.
pub(crate) fn costs(ledger: LedgerId, length: usize, action: &Action) -> Costs {
    let local = local_cost(length as u64);
    match action {
        Action::Send(requests) => send_costs(ledger, local, requests),
        Action::Deploy { code } => {
            send_costs(ledger, Cost { fuel: deploy_fuel(code.len()), ..local }, &[])
        }
        Action::Open { .. } | Action::Remove { .. } => send_costs(ledger, local, &[]),
    }
}
