//! Merges the ledgers and assets that a guilty committee gave different ledgers into those of one recovery
//! (protocol.md, section 6, "Recovery").

use tidewater_host::limits::stem_of_renamed;
use tidewater_net::LedgerEntry;
use tidewater_protocol::{AssetInfo, Genesis};

/// Added entries, as a plan lists them.
pub struct Entries {
    /// The ledgers that were added since genesis.
    pub ledgers: Vec<LedgerEntry>,
    /// The assets that were added since genesis.
    pub assets: Vec<AssetInfo>,
}

impl Entries {
    /// These entries, and those of `other` under the ids that these lack. One whose name is taken
    /// is renamed.
    pub fn followed_by(mut self, other: Self, genesis: &Genesis) -> Self {
        let founding = genesis.register.genesis_entries();
        for ledger in other.ledgers.into_iter().skip(self.ledgers.len()) {
            let founders = founding.ledgers.iter().map(|it| &it.name);
            let name = unused(&ledger.name, founders.chain(self.ledgers.iter().map(|it| &it.name)));
            self.ledgers.push(LedgerEntry { name, ..ledger });
        }
        for asset in other.assets.into_iter().skip(self.assets.len()) {
            let name =
                unused(&asset.name, founding.assets.iter().chain(&self.assets).map(|it| &it.name));
            self.assets.push(AssetInfo { name, ..asset });
        }
        self
    }
}

/// Appends to a plan's `assets` a successor for each one that it replaces in the lists that ledgers have
/// `held`, so that their balances are kept.
pub fn add_successors(assets: &mut Vec<AssetInfo>, held: &[Vec<AssetInfo>], genesis: &Genesis) {
    let (founding, mut replaced) = (&genesis.register.genesis_entries().assets, Vec::new());
    for entry @ (id, old) in held.iter().flat_map(|it| it.iter().enumerate()) {
        if assets[id] != *old && !replaced.contains(&entry) {
            let name = unused(&old.name, founding.iter().chain(&*assets).map(|it| &it.name));
            assets.push(AssetInfo { name, ..old.clone() });
            replaced.push(entry);
        }
    }
}

/// `name`, or else the first of `name-2`, `name-3` and so on that is not `taken`.
fn unused<'a>(name: &str, taken: impl Iterator<Item = &'a String> + Clone) -> String {
    let (mut choice, mut number) = (name.to_owned(), 1);
    while taken.clone().any(|it| it.eq_ignore_ascii_case(&choice)) {
        number += 1;
        choice = format!("{}{number}", stem_of_renamed(name));
    }
    choice
}

#[cfg(test)]
mod tests {
    use tidewater_host::limits::successors;
    use tidewater_protocol::{LedgerId, MAX_NAME};

    use super::*;

    #[test]
    fn a_name_that_is_taken_gets_a_number_and_stays_short_enough() {
        let taken = ["GOLD".to_owned(), "gold-2".to_owned(), "x".repeat(MAX_NAME)];
        assert_eq!(unused("Gold", taken.iter()), "Gold-3");
        assert_eq!(unused("TIN", taken.iter()), "TIN");
        assert!(unused(&taken[2], taken.iter()).len() <= MAX_NAME);
    }

    #[test]
    fn an_asset_whose_name_had_to_be_shortened_still_has_a_successor() {
        let asset = |name: &str, home| AssetInfo {
            name: name.into(),
            decimals: 2,
            home: Some(LedgerId(home)),
        };
        let longest = "x".repeat(MAX_NAME);
        let after = [asset(&longest, 1), asset(&unused(&longest, [&longest].into_iter()), 0)];
        assert_eq!(successors(&[asset(&longest, 0)], &after), [(0, 1)].into());
    }
}
