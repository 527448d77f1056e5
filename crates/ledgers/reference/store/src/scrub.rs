//! Scrubbing: reads every file of the store in turn and checks its checksums, so that damage is
//! found while the peers still have what is needed to repair it. What has been checked is compared
//! with the mirror, if there is one. The files of older stores are only compared.
//!
//! A snapshot's certificate is also held in memory, so it is written again if its file is damaged.
//!
//! Reading takes no lock. Files only grow, and a file's size covers only bytes that were written, so a
//! frame that ends within that size must be valid.

use std::ops::RangeInclusive;

use bytes::Buf;
use tidewater_protocol::{Height, LedgerId};

use crate::frame::{FrameFile, OVERHEAD};
use crate::generation::Generation;
use crate::log::TEMP_SUFFIX;
use crate::outbox::{PAGE_MESSAGES, Reader};
use crate::quarantine::is_quarantined_file;
use crate::volume::{self, PERMANENT, Volume};
use crate::{Error, Result, Store};

/// The budget that opening a file uses, in bytes.
const OPENING_BYTES: u64 = 4096;

/// The position of the scrubber in its current pass over the store.
#[derive(Debug, Default)]
pub struct Scrubber {
    /// The files that the store had when the pass began, sorted. Later ones wait for the next pass, so
    /// that no rate of writing keeps this one from ending.
    files: Vec<String>,
    file: String,
    offset: u64,
    /// The number of completed passes.
    pub passes: u64,
}

impl Scrubber {
    /// Checks about `budget` more bytes, and stops early at the end of a pass.
    /// Damage is an [`Error::Corrupt`], and stops the store's writes.
    pub fn step(&mut self, store: &Store, budget: u64) -> Result<()> {
        store.root.healthy()?;
        if self.file.is_empty() {
            self.files = store.root.names()?;
        }
        let next = store.root.read(|| self.advance(store, budget))?;
        self.passes += u64::from(next.is_none());
        (self.file, self.offset) = next.unwrap_or_default();
        Ok(())
    }

    fn advance(&self, store: &Store, mut budget: u64) -> Result<Option<(String, u64)>> {
        let (current, names) = (store.current(), store.root.names()?);
        let is_due = |name: &&String| **name >= self.file && self.files.binary_search(name).is_ok();
        for name in names.iter().filter(is_due) {
            let is_older = is_older_file(name, current.volume.generation);
            let volume = match volume::parse(name) {
                _ if is_older && store.root.disk().has_mirror() => store.root.clone(),
                Some(("identity", ..)) => store.root.clone(),
                Some(("certificate", generation, numbers)) => {
                    if let (true, &[height]) =
                        (generation == current.volume.generation, &numbers[..])
                        && let Some(certificate) =
                            current.snapshots.unsaved_certificate(Height(height))
                    {
                        store.certify_snapshot(Height(height), certificate)?;
                    }
                    continue;
                }
                Some((_, PERMANENT, _)) => store.blocks.volume().clone(),
                Some((_, it, _)) if it == current.volume.generation => current.volume.clone(),
                _ => continue,
            };
            let start = if *name == self.file { self.offset } else { 0 };
            if budget == 0 {
                return Ok(Some((name.clone(), start)));
            }
            let file = match volume.open(name) {
                // The file was pruned after the directory was listed.
                Err(_) if !store.root.names()?.contains(name) => continue,
                file => file?,
            };
            let is_complete = is_older || is_complete(name, &names);
            let (end, is_done) = match name.strip_prefix("offsets") {
                _ if is_older => {
                    let size = file.size()?.max(start);
                    (size.min(start + budget), size <= start + budget)
                }
                // A backfilled segment's pages get their name after its offsets.
                Some(numbers) if names.contains(&format!("pages{numbers}{TEMP_SUFFIX}")) => {
                    continue;
                }
                Some(numbers) => {
                    let (end, is_done) = offsets(&volume, &file, numbers, start, budget)?;
                    // The page after the last offset shows a file that was cut short.
                    find_pages(&current, name, start / 8..=end / 8)?;
                    (end, is_done)
                }
                None => frames(&file, is_complete, start, budget)?,
            };
            file.check_mirror(start..end)?;
            if !is_done {
                return Ok(Some((name.clone(), end)));
            } else if is_complete && !name.starts_with("index") && !name.starts_with("offsets") {
                // Evicting the file keeps scrubbing from filling the page cache, and makes the next
                // pass read the disk.
                file.evict_from_cache();
            }
            budget = budget.saturating_sub(end - start + OPENING_BYTES);
        }
        Ok(None)
    }
}

/// Whether a file with this name is quarantined, or of a generation before the `current` one.
fn is_older_file(name: &str, current: u64) -> bool {
    is_quarantined_file(name)
        || volume::parse(name).is_some_and(|(_, it, _)| (PERMANENT + 1..current).contains(&it))
}

/// Whether a file will no longer grow, because it was written at once or its log has a later
/// segment.
fn is_complete(name: &str, names: &[String]) -> bool {
    let Some((kind, generation, numbers)) = volume::parse(name) else { return false };
    let is_later = |(other_kind, other_generation, other): (&str, u64, Vec<u64>)| {
        let is_same_lane = matches!(kind, "blocks" | "history") || other.first() == numbers.first();
        (other_kind, other_generation) == (kind, generation) && is_same_lane && other > numbers
    };
    matches!(kind, "identity" | "index" | "snapshot" | "archive" | "files")
        || names.iter().filter_map(|name| volume::parse(name)).any(is_later)
}

/// Checks the frames that begin within `budget` bytes of `start`. Returns the next frame's offset,
/// and whether that is the end of the file.
fn frames(file: &FrameFile, is_complete: bool, start: u64, budget: u64) -> Result<(u64, bool)> {
    let size = file.size()?;
    let rest =
        size.checked_sub(start).ok_or_else(|| Error::corrupt(&file.name, "it has shrunk"))?;
    let window = file.bytes(start, rest.min(budget + OVERHEAD as u64) as usize)?;
    let mut at = start;
    while at + OVERHEAD as u64 <= size {
        let skipped = (at - start) as usize;
        if skipped + OVERHEAD > window.len() {
            return Ok((at, false));
        }
        let header = file.header(at, &window[skipped..]).ok_or_else(|| file.damaged(at))?;
        let end = at + (OVERHEAD + header.length) as u64;
        match window.get(skipped + OVERHEAD..(end - start) as usize) {
            _ if end > size => break,
            Some(payload) if header.matches(payload) => {}
            Some(_) => return Err(file.damaged(at)),
            None => drop(file.payload(at)?),
        }
        at = end;
    }
    if is_complete && (at < size || size == 0) {
        return Err(file.damaged(at));
    }
    Ok((at, true))
}

/// Looks up the kept pages of these `entries` of an offset file, as a reader would. A wrong offset
/// may lead to a valid frame: a zeroed one always does.
fn find_pages(current: &Generation, name: &str, entries: RangeInclusive<u64>) -> Result<()> {
    let numbers = volume::parse(name).map(|(.., numbers)| numbers).unwrap_or_default();
    let &[destination, first] = &numbers[..] else { return Ok(()) };
    let Some(lane) = current.lane(LedgerId(destination as u16)) else { return Ok(()) };
    let (reader, kept) =
        (Reader::new(&lane), lane.oldest() / PAGE_MESSAGES..lane.size() / PAGE_MESSAGES);
    let mut pages = entries.map(|it| first + it).filter(|it| kept.contains(it));
    pages.try_for_each(|page| reader.check_offset(page))
}

/// Like [`frames`], for a lane's offset file. It has no checksums, so each offset must lead to a
/// valid frame header.
fn offsets(
    volume: &Volume,
    file: &FrameFile,
    numbers: &str,
    start: u64,
    budget: u64,
) -> Result<(u64, bool)> {
    let pages = volume.open(&format!("pages{numbers}"))?;
    let rest = file.size()?.saturating_sub(start) / 8;
    let count = rest.min(budget.div_ceil(OPENING_BYTES));
    for mut entry in file.bytes(start, count as usize * 8)?.chunks(8) {
        let offset = entry.get_u64();
        let header = pages.bytes(offset, OVERHEAD)?;
        let misplaced = || Error::corrupt(&file.name, format!("no page begins at byte {offset}"));
        pages.header(offset, &header).ok_or_else(misplaced)?;
    }
    Ok((start + count * 8, count == rest))
}
