//! When each block of a ledger was final and when it was on disk, as its honest replicas noted.
//!
//! A replica's file has a line `height final_us stored_us` for each block. A block is final when
//! the first replica knew so, and stored when the second had it on disk. Where the files are silent
//! about a height, its neighbour's time is taken on the side that makes latencies longer.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tidewater_net::NodeName;

use super::{ClockReading, Skew};

/// One ledger's times, in Unix microseconds.
#[derive(Debug, Default)]
pub struct Timings {
    /// Rising heights, each with the time at which it was final and at which it was stored.
    blocks: Vec<(u64, u64, u64)>,
}

impl Timings {
    /// Each of so many ledgers' timings, from their replicas' `files`, on the clock of the load that took
    /// the `readings`. Also returns the worst clock's error, in microseconds.
    pub fn by_ledger(
        ledgers: usize,
        files: impl Iterator<Item = (NodeName, Result<String>)>,
        readings: &[ClockReading],
    ) -> Result<(Vec<Self>, Option<u64>)> {
        let mut by_ledger = vec![Vec::new(); ledgers];
        for (name, text) in files {
            let NodeName::Replica(ledger, _) = name else { continue };
            let (skew, own) =
                Skew::of(name, readings).zip(by_ledger.get_mut(ledger.index())).with_context(
                    || format!("{name} never told the load the time: leave out its timings"),
                )?;
            own.push((text?, skew));
        }
        let error_us = by_ledger.iter().flatten().map(|(_, skew)| skew.error_us).max();
        Ok((by_ledger.iter().map(|files| Self::merge(files)).collect(), error_us))
    }

    /// Merges the files' texts, one for each replica, each with the skew of the clock that wrote it.
    pub fn merge(files: &[(String, Skew)]) -> Self {
        let mut noted = BTreeMap::<u64, (u64, Vec<u64>)>::new();
        for (file, skew) in files {
            // A replica that lost its disk passes a height twice. The first time counts.
            let earliest: BTreeMap<_, _> =
                file.split_inclusive('\n').rev().filter_map(line).collect();
            for (height, (final_us, stored_us)) in earliest {
                let (final_us, stored_us) = (skew.ours_us(final_us), skew.ours_us(stored_us));
                let (first_final, stored) = noted.entry(height).or_insert((final_us, Vec::new()));
                *first_final = final_us.min(*first_final);
                stored.push(stored_us);
            }
        }
        let block = |(height, (final_us, mut stored)): (u64, (u64, Vec<u64>))| {
            stored.sort_unstable();
            (height, final_us, *stored.get(1).unwrap_or(&stored[0]))
        };
        Self { blocks: noted.into_iter().map(block).collect() }
    }

    /// When `height` was final.
    pub fn final_us(&self, height: u64) -> Option<u64> {
        let beyond = self.blocks.partition_point(|block| block.0 <= height);
        Some(self.blocks[..beyond].last()?.1)
    }

    /// When `height` was on a second disk.
    pub fn stored_us(&self, height: u64) -> Option<u64> {
        Some(self.blocks.get(self.blocks.partition_point(|block| block.0 < height))?.2)
    }
}

/// A line that a kill cut short has no newline, or runs into the next: it is skipped.
fn line(text: &str) -> Option<(u64, (u64, u64))> {
    let mut numbers = text.strip_suffix('\n')?.split(' ').map(|word| word.parse().ok());
    let line = (numbers.next()??, (numbers.next()??, numbers.next()??));
    numbers.next().is_none().then_some(line)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn final_is_the_first_replica_and_stored_is_the_second() {
        let files = ["1 12 20\n1 90 91\n", "1 10 40\n3 50 60\n", "1 11 30\n3 51 7"];
        let timings = Timings::merge(&files.map(|file| (file.into(), Skew::default())));
        assert_eq!((timings.final_us(1), timings.stored_us(1)), (Some(10), Some(30)));
        assert_eq!((timings.final_us(2), timings.stored_us(2)), (Some(10), Some(60)));
        assert_eq!(timings.stored_us(4), None);
    }
}
