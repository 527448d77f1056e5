//! The successor of a replaced asset: the id under which a recovery keeps its balances (protocol.md,
//! section 6, "Recovery").

use std::collections::BTreeMap;

use tidewater_protocol::{AssetInfo, MAX_NAME};

/// The start of any name that stands in for `name`, which is taken. It leaves room for four digits.
pub fn stem_of_renamed(name: &str) -> String {
    format!("{name:.*}-", MAX_NAME - "-1024".len())
}

/// Maps the index of each asset of `before` that `after` replaces to its successor's, if it has one.
///
/// That is the first asset beyond those of `before` that has the same home and decimals, and the same
/// name, or else one that begins with [its stem](stem_of_renamed). None succeeds two assets.
pub fn successors(before: &[AssetInfo], after: &[AssetInfo]) -> BTreeMap<usize, usize> {
    let mut found = BTreeMap::new();
    for (index, (old, _)) in
        before.iter().zip(after).enumerate().filter(|(_, (old, new))| old != new)
    {
        let stem = stem_of_renamed(&old.name);
        let succeeds = |(id, new): &(usize, &AssetInfo)| {
            (new.home, new.decimals) == (old.home, old.decimals)
                && (new.name == old.name || new.name.starts_with(&stem))
                && found.values().all(|taken| taken != id)
        };
        let candidates = after.iter().enumerate().skip(before.len()).filter(succeeds);
        let successor = candidates.min_by_key(|(_, new)| new.name != old.name);
        found.extend(successor.map(|(id, _)| (index, id)));
    }
    found
}
