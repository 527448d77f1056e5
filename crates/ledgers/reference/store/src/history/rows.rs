//! The in-memory index of the active segment: a few sorted lists, each more than twice the size of
//! the next, as in a log-structured merge tree.
//!
//! A commit adds thousands of rows with random keys. A search tree would miss the cache for each,
//! while sorting and merging access memory sequentially. Among rows with the same key, the last one
//! wins.

use std::ops::RangeInclusive;

use super::key::Key;

pub type Row = (Key, u64);

#[derive(Default)]
pub struct Rows {
    /// Oldest first.
    lists: Vec<Vec<Row>>,
}

impl Rows {
    pub fn extend(&mut self, new: impl IntoIterator<Item = Row>) {
        let mut list = sorted(Vec::from_iter(new));
        while let Some(mut older) = self.lists.pop_if(|older| older.len() <= 2 * list.len()) {
            older.append(&mut list);
            list = sorted(older);
        }
        self.lists.push(list);
    }

    /// The values of the first `limit` rows whose keys are in the range.
    pub fn search(&self, keys: RangeInclusive<Key>, limit: usize) -> Vec<u64> {
        let found = self.lists.iter().flat_map(|list| {
            let rest = &list[list.partition_point(|(key, _)| key < keys.start())..];
            rest.iter().take_while(|(key, _)| key <= keys.end()).take(limit).copied()
        });
        sorted(found.collect()).into_iter().take(limit).map(|(_, value)| value).collect()
    }

    /// Every row, in the order of the keys.
    pub fn all(&self) -> Vec<Row> {
        sorted(self.lists.concat())
    }
}

/// Sorts rows, and keeps the last for each key. The standard sort is stable, and merges sorted runs
/// cheaply.
fn sorted(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_by_key(|(key, _)| *key);
    rows.dedup_by(|later, earlier| (later.0 == earlier.0).then(|| earlier.1 = later.1).is_some());
    rows
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewater_protocol::Height;

    use super::*;

    #[test]
    fn the_lists_answer_as_one_map_would() {
        let (mut rows, mut map) = (Rows::default(), BTreeMap::new());
        let key = |number: u64| Key::commit(Height(number * 7919 % 1009));
        for round in 0..200 {
            let new = (0..round * round % 23).map(|step| (key(round * 11 + step), round));
            map.extend(new.clone());
            rows.extend(new);
            let keys = key(round)..=Key::seal(Height(0));
            let expected = Vec::from_iter(map.range(keys.clone()).map(|row| *row.1).take(5));
            assert_eq!(rows.search(keys, 5), expected);
            assert!(rows.all().into_iter().eq(map.clone()));
            assert!(rows.lists.len() <= 12);
        }
    }
}
