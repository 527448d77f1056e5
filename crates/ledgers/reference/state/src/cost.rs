//! What a transaction costs: on each lane the sum of its messages' costs, and on its own ledger
//! its length and the fuel of a deployment. It follows from the transaction alone.

use smallvec::{SmallVec, smallvec};
use tidewater_protocol::LedgerId;

use crate::budget::Cost;
use crate::contracts::deploy_fuel;
use crate::{AccountId, Action, MAX_TRANSACTION};

/// The most fuel that one transaction's calls may have together.
pub const MAX_TRANSACTION_FUEL: u64 = Cost::LARGEST.fuel;
/// What a transaction's receipt counts for.
const RECEIPT_BYTES: u64 = 64;
/// The most that one transaction costs its own ledger.
pub(crate) const LARGEST_AT_HOME: Cost =
    Cost { bytes: MAX_TRANSACTION as u64 + RECEIPT_BYTES, fuel: MAX_TRANSACTION_FUEL };

/// A cost for each ledger that has one, in ascending order. Most transactions have two.
pub(crate) type Costs = SmallVec<[(LedgerId, Cost); 2]>;

/// What a transaction of so many bytes costs its own ledger, unless it deploys a contract.
pub fn home_cost(length: u64) -> Cost {
    Cost { bytes: length + RECEIPT_BYTES, fuel: 0 }
}

/// The costs of a transaction on `ledger`, which is `length` bytes long.
pub(crate) fn costs(ledger: LedgerId, length: usize, action: &Action) -> Costs {
    let mut costs: Costs = smallvec![(ledger, home_cost(length as u64))];
    match action {
        Action::Send(orders) => {
            let cost = |order: &crate::SendRequest| order.body(AccountId(0)).content.cost().total;
            costs.extend(orders.iter().map(|order| (order.destination, cost(order))));
            costs.sort_unstable_by_key(|(ledger, _)| *ledger);
            costs.dedup_by(|later, kept| (later.0 == kept.0).then(|| kept.1 += later.1).is_some());
            costs.shrink_to_fit();
        }
        Action::Deploy { code } => costs[0].1.fuel = deploy_fuel(code.len()),
        Action::Open { .. } | Action::Remove { .. } => {}
    }
    costs
}
