//! The names under which the connector knows the assets (connector.proto, `AssetInfo`).
//!
//! A recovery can replace an asset, give its name to another, and add it again under a new name
//! (protocol.md, section 6, "Recovery"). A connector's balances and waiting sends have only the name.
//! So a name that the ledger has held stays with that asset's successor, and never passes to another.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_connector::api::Effect;
use tidewater_host::Host;
use tidewater_protocol::{AssetId, AssetInfo, Register, canonical};

/// The differences from the register's names. There are none until a recovery replaces an asset.
#[derive(Clone, Default)]
pub struct AssetNames {
    renamed: BTreeMap<AssetId, String>,
    /// The names of the retired assets that have no successor.
    closed: Vec<String>,
}

canonical!(struct AssetNames { renamed, closed });

impl AssetNames {
    /// The connector's name for an asset.
    pub fn name(&self, register: &Register, asset: AssetId) -> String {
        self.renamed.get(&asset).cloned().unwrap_or_else(|| register.asset_name(asset))
    }

    /// The asset that the connector knows under exactly this name.
    pub fn find(&self, assets: &[AssetInfo], name: &str) -> Option<AssetId> {
        self.all(assets).find(|(_, it)| *it == name).map(|(id, _)| id)
    }

    /// Whether the connector knows one of `assets` under this name, or once knew a retired one.
    pub fn is_taken(&self, assets: &[AssetInfo], name: &str) -> bool {
        self.find(assets, name).is_some() || self.closed.iter().any(|it| it == name)
    }

    /// Replaces the register's names in `effects` with the connector's.
    pub fn translate(&self, register: &Register, effects: &mut [Effect]) {
        for Effect { asset, .. } in effects {
            let is_named = |id: AssetId| register.asset(id).is_some_and(|it| it.name == *asset);
            if let Some((_, name)) = self.renamed.iter().find(|(id, _)| is_named(**id)) {
                asset.clone_from(name);
            }
        }
    }

    /// Follows a block of `host` that began with the assets `before`.
    pub fn on_block(&mut self, before: &[AssetInfo], host: &Host) {
        let (after, successors) = (host.register().assets(), host.relay_state().successors());
        if before != after {
            self.follow(before, after, successors, |it| host.limits().is_retired(it));
        }
    }

    fn follow(
        &mut self,
        before: &[AssetInfo],
        after: &[AssetInfo],
        successors: &BTreeMap<AssetId, AssetId>,
        is_retired: impl Fn(AssetId) -> bool,
    ) {
        let (mut names, mut closed) = (BTreeMap::new(), self.closed.clone());
        for (id, name) in self.all(before) {
            if before.get(id.index()) == after.get(id.index()) {
                names.insert(id, name.clone());
            } else if let Some(&new) = successors.get(&id).filter(|it| it.index() >= before.len()) {
                names.insert(new, name.clone());
            } else if is_retired(id) {
                closed.push(name.clone());
            }
        }
        let mut taken = BTreeSet::from_iter(names.values().chain(&closed).cloned());
        for (id, asset) in (0..).map(AssetId).zip(after) {
            names.entry(id).or_insert_with(|| {
                // No name in a register has a `#`.
                let (mut name, mut number) = (asset.name.clone(), 1);
                while !taken.insert(name.clone()) {
                    number += 1;
                    name = format!("{}#{number}", asset.name);
                }
                name
            });
        }
        names.retain(|id, name| after.get(id.index()).is_some_and(|it| it.name != *name));
        *self = Self { renamed: names, closed };
    }

    fn all<'a>(&'a self, assets: &'a [AssetInfo]) -> impl Iterator<Item = (AssetId, &'a String)> {
        let numbered = (0..).map(AssetId).zip(assets);
        numbered.map(|(id, asset)| (id, self.renamed.get(&id).unwrap_or(&asset.name)))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Decode, Encode, LedgerId};

    use super::*;

    /// The connector's names after a recovery has given the name of the only asset to another.
    fn names_after(added: &[&str], successors: &[u32], is_retired: bool) -> Vec<String> {
        let asset = |name: &str, home| AssetInfo {
            name: name.into(),
            decimals: 2,
            home: Some(LedgerId(home)),
        };
        let mut after = vec![asset("TIN", 1)];
        after.extend(added.iter().map(|it| asset(it, 0)));
        let successors = successors.iter().map(|it| (AssetId(0), AssetId(*it))).collect();
        let mut names = AssetNames::default();
        names.follow(&[asset("TIN", 0)], &after, &successors, |_| is_retired);

        let mut names = AssetNames::from_bytes(names.to_bytes()).unwrap();
        let later = [&after[..], &[asset("ZINC", 0)]].concat();
        names.follow(&after, &later, &successors, |_| is_retired);
        names.all(&later).map(|(_, name)| name.clone()).collect()
    }

    #[test]
    fn a_name_that_the_ledger_has_held_never_passes_to_another_asset() {
        assert_eq!(names_after(&["TIN-2"], &[1], true), ["TIN#2", "TIN", "ZINC"]);
        assert_eq!(names_after(&[], &[], true), ["TIN#2", "ZINC"]);
        assert_eq!(names_after(&["TIN-2"], &[], false), ["TIN", "TIN-2", "ZINC"]);
    }
}
