//! The contents of one in-memory file, with a model of power failure. Each sector that changed
//! since the last sync survives or is lost independently, and so does the file's length.

use std::collections::BTreeMap;

const SECTOR: usize = 512;

#[derive(Default)]
pub struct Contents {
    pub bytes: Vec<u8>,
    durable_size: usize,
    /// The contents at the last sync of each sector that has changed since.
    undo: BTreeMap<usize, Vec<u8>>,
    /// The same for each sector that a failed sync dropped. No sync writes it until it changes again.
    dropped: BTreeMap<usize, Vec<u8>>,
}

impl Contents {
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        self.save_undo(offset, end);
        self.bytes.resize(end.max(self.bytes.len()), 0);
        self.bytes[offset..end].copy_from_slice(bytes);
    }

    pub fn save_undo(&mut self, start: usize, end: usize) {
        for sector in start / SECTOR..end.div_ceil(SECTOR) {
            let saved = self.bytes.chunks(SECTOR).nth(sector).unwrap_or_default();
            let on_disk = self.dropped.remove(&sector);
            self.undo.entry(sector).or_insert_with(|| on_disk.unwrap_or_else(|| saved.to_vec()));
        }
    }

    /// A sync fails as on Linux: the changed sectors stay readable, and count as clean.
    pub fn fail_sync(&mut self) {
        self.dropped.append(&mut self.undo);
    }

    /// Makes all that is readable durable, also what a failed sync dropped.
    pub fn overwrite_disk(&mut self) {
        self.dropped.clear();
        self.mark_durable();
    }

    pub fn mark_durable(&mut self) {
        self.undo.clear();
        self.durable_size = self.bytes.len();
    }

    pub fn lose_power(&mut self, rng: &mut SplitMix64) {
        let (old, new) = (self.durable_size, self.bytes.len());
        let between = old.min(new) + rng.below(old.abs_diff(new) + 1);
        self.bytes.resize([old, new, new, between][rng.below(4)], 0);
        let lost_in_eight = [0, 1, 4, 8][rng.below(4)];
        for (sector, mut saved) in std::mem::take(&mut self.undo) {
            let Some(bytes) = self.bytes.chunks_mut(SECTOR).nth(sector) else { continue };
            if rng.below(8) < lost_in_eight || (sector + 1) * SECTOR > new && old > new {
                saved.resize(bytes.len(), 0);
                bytes.copy_from_slice(&saved);
            }
        }
        for (sector, mut saved) in std::mem::take(&mut self.dropped) {
            let Some(bytes) = self.bytes.chunks_mut(SECTOR).nth(sector) else { continue };
            saved.resize(bytes.len(), 0);
            bytes.copy_from_slice(&saved);
        }
        self.mark_durable();
    }
}

/// SplitMix64, implemented here so that a seed always gives the same sequence.
pub struct SplitMix64(pub u64);

impl SplitMix64 {
    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        (self.next() % bound as u64) as usize
    }
}
