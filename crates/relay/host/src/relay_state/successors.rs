//! The assets that a recovery has retired, and those that have their balances now.

use std::collections::BTreeMap;

use tidewater_protocol::AssetId;

use super::RelayState;

impl RelayState {
    /// Records that `new` succeeds the retired asset `old`. Returns false if that has a successor already.
    pub(crate) fn set_successor(&mut self, old: AssetId, new: AssetId) -> bool {
        *self.successors.entry(old).or_insert(new) == new
    }

    /// Records that `new` succeeds `old`, and so every asset that `old` has succeeded.
    pub(crate) fn pass_on_successor(&mut self, old: AssetId, new: AssetId) {
        let successors = &mut self.successors;
        successors.values_mut().filter(|it| **it == old).for_each(|it| *it = new);
        successors.insert(old, new);
    }

    /// The retired assets whose balances a recovery has moved, each with the asset that has them now.
    pub fn successors(&self) -> &BTreeMap<AssetId, AssetId> {
        &self.successors
    }
}
