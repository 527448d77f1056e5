//! Finds the oldest files of a store's logs that only a backup still has.
//!
//! Their loss looks like pruning, so the store passes its verification. But a lane's archive loses
//! its first page only when it expires, and the inbox archive only what exceeds its share.

use std::cmp::Reverse;

use tidewater_ledger_state::Extent;
use tidewater_ledger_state::inbox_archive::first_archived_heights;
use tidewater_protocol::{Height, LedgerId};

use crate::volume::{self, Kind};
use crate::{Result, Store};

impl Store {
    /// For each log, the files of `copy` that lie before this store's oldest, and would not have been
    /// pruned. They are in the order in which to add them, so that a crash leaves no hole.
    pub fn lost_files(&self, copy: &Self, keep_bytes: u64) -> Result<Vec<Vec<String>>> {
        if !self.has_origin_of(copy) || !self.descends_from(copy) {
            return Ok(Vec::new());
        }
        let mut logs = self.lost_lane_files(copy)?;
        logs.extend(self.lost_inbox_files(copy, keep_bytes)?);
        logs.retain(|it| !it.is_empty());
        Ok(logs)
    }

    fn lost_lane_files(&self, copy: &Self) -> Result<Vec<Vec<String>>> {
        let (own, generation) = (self.root.names()?, self.generation());
        let mut theirs = copy.root.files_of(generation..generation + 1)?;
        theirs.retain(|name| !own.contains(name));
        // A segment's pages are damaged without its offsets.
        theirs.sort_by_cached_key(|name| {
            volume::parse(name).map(|(kind, _, numbers)| (kind == "pages", Reverse(numbers)))
        });
        let lanes = self.current().lanes().into_iter().zip(0..).map(|(lane, destination)| {
            let oldest = lane.oldest_archived_page();
            let is_lost = |name: &&String| match volume::parse(name) {
                Some(("pages" | "offsets" | "archive", _, numbers)) => {
                    matches!(numbers[..], [to, first, ..] if to == destination && first < oldest)
                }
                _ => false,
            };
            theirs.iter().filter(is_lost).cloned().collect()
        });
        Ok(lanes.collect())
    }

    fn lost_inbox_files(&self, copy: &Self, keep_bytes: u64) -> Result<Vec<Vec<String>>> {
        let (mut lanes, mut lost) = (Vec::new(), Vec::new());
        for source in (0..).map(LedgerId).take(self.current().lanes().len()) {
            let own = self.inbox_extents(source)?;
            let oldest = own.first().map_or(u64::MAX, |it| it.first);
            let mut theirs = copy.inbox_extents(source)?;
            let end = theirs.iter().map(|it| it.first).find(|it| *it >= oldest).unwrap_or(u64::MAX);
            theirs.retain(|it| it.first < oldest);
            // No record may be in two segments.
            let overlap = Height(oldest)..Height(end);
            if !copy.inbox.read(copy.blocks.volume(), source, &overlap, 0)?.is_empty() {
                theirs.pop();
            }
            lost.push(Vec::from_iter(theirs.iter().rev().map(|it| it.first)));
            lanes.push([theirs, own].concat());
        }
        let kept = first_archived_heights(lanes, keep_bytes);
        let names = lost.into_iter().zip(kept).zip(0..).map(|((firsts, first_kept), source)| {
            let name = |first| self.blocks.volume().name(Kind::Inbox, &[source, first]);
            firsts.into_iter().filter(|it| *it >= first_kept).map(name).collect()
        });
        Ok(names.collect())
    }

    fn inbox_extents(&self, source: LedgerId) -> Result<Vec<Extent>> {
        let volume = self.blocks.volume();
        let mut files = volume.list::<2>(Kind::Inbox)?;
        files.retain(|[of, _]| *of == u64::from(source.0));
        let extent = |numbers: [u64; 2]| {
            let bytes = volume.open(&volume.name(Kind::Inbox, &numbers))?.size()?;
            Ok(Extent { first: numbers[1], bytes })
        };
        files.into_iter().map(extent).collect()
    }
}
