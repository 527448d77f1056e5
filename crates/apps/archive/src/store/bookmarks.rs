//! Gives out [`Bookmark`]s, and recognizes them.
//!
//! A copy of a store reads again what the original had read since. What the ledger has pruned meanwhile
//! is lost, or has a later time, and either moves the later rows. So a position means the same only if
//! the same row, with the same time, is before it, and the same rows were recovered before it.

use tidewater_protocol::{Digest, Encode};

use super::{Reader, Table, Writer};
use crate::{Bookmark, Error};

impl Reader<'_> {
    /// The bookmark of `position`. One beyond the last row names none.
    pub(super) fn bookmark(&self, position: u64) -> Result<Bookmark, Error> {
        let rows = self.cursor()?.rows;
        let previous = position.checked_sub(1).filter(|it| *it < rows);
        let late = self.late_digest(position)?;
        let row = previous.map(|it| self.row(it)).transpose()?.map_or(0, |row| {
            let [a, b, c, d, e, f, g, h, ..] = Digest::of(&(row, late).to_bytes()).0;
            u64::from_be_bytes([a, b, c, d, e, f, g, h])
        });
        Ok(Bookmark { store: self.id()?, position, row: Some(row) })
    }

    /// Whether `bookmark` is a place in these rows. `None` if it may be one in rows that are yet to be read.
    pub fn has_place(&self, bookmark: Bookmark) -> Result<Option<bool>, Error> {
        if bookmark.store == 0 {
            return Ok(Some(true));
        }
        if bookmark.store == self.id()? && bookmark.position > self.cursor()?.rows {
            return Ok(None);
        }
        if bookmark.row.is_none() {
            // Until a store has missed something, it has the same rows as every copy of it.
            let intact = self.record(Table::FirstGap.prefix())?.unwrap_or(u64::MAX);
            return Ok(Some(bookmark.store == self.id()? && bookmark.position <= intact));
        }
        Ok(Some(bookmark == self.bookmark(bookmark.position)?))
    }
}

impl Writer<'_> {
    /// Records that the rows from `position` on follow a gap, unless earlier ones do.
    pub fn note_gap_at(&mut self, reader: &Reader, position: u64) -> Result<(), Error> {
        if reader.record::<u64>(Table::FirstGap.prefix())?.is_none() {
            self.put(Table::FirstGap.prefix(), position);
        }
        Ok(())
    }
}
