//! What a journal's folder holds: its segments, and their steps. Reading it needs no lock.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidewater_protocol::Digest;

use super::segment::{Entry, Frames, Head, MAX_HEAD_BYTES};
use crate::AgentError;

const EXTENSION: &str = "steps";

/// One file of a journal.
#[derive(Clone, Debug)]
pub struct Segment {
    pub number: u64,
    pub path: PathBuf,
    pub bytes: u64,
    pub head: Head,
    pub steps: Range<u64>,
}

impl Segment {
    /// Reads the whole file. One that has just been pruned has no frames.
    pub fn frames(&self) -> Result<Frames, AgentError> {
        let read = read(&self.path, u64::MAX)?;
        Ok(Frames::new(read.map(|(_, rest, _)| rest).unwrap_or_default()))
    }

    /// Reads its steps, up to any damage.
    pub fn entries(&self) -> Result<impl Iterator<Item = Entry> + use<>, AgentError> {
        let Range { start, end } = self.steps;
        Ok(self.frames()?.entries(start).take_while(move |it| it.step < end))
    }

    fn count_steps(&mut self) -> Result<(), AgentError> {
        self.steps.end = self.steps.start + self.frames()?.count() as u64;
        Ok(())
    }
}

/// The segments of one journal, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub segments: Vec<Segment>,
    /// The number of the next segment. A file without an intact head has used its number too.
    pub next_number: u64,
}

impl Catalog {
    /// Reads a journal. A folder that does not exist is an empty one.
    pub fn read(folder: &Path) -> Result<Self, AgentError> {
        let mut catalog = Self::read_heads(folder)?;
        catalog.segments.last_mut().map(Segment::count_steps).transpose()?;
        Ok(catalog)
    }

    /// Like [`read`](Self::read), but leaves the newest segment unread, with steps that never end.
    pub fn read_heads(folder: &Path) -> Result<Self, AgentError> {
        let mut catalog = Self::default();
        for number in numbers(folder).map_err(AgentError::file(folder))? {
            catalog.next_number = number + 1;
            let path = segment_path(folder, number);
            let Some((head, _, bytes)) = read(&path, MAX_HEAD_BYTES)? else { continue };
            if let Some(before) = catalog.segments.last_mut() {
                match head.previous {
                    Some((number, end)) if number == before.number => before.steps.end = end,
                    _ => before.count_steps()?,
                }
            }
            let steps = head.first..u64::MAX;
            catalog.segments.push(Segment { number, path, bytes, head, steps });
        }
        Ok(catalog)
    }

    /// Fails if a segment was written for another ledger than the one with this `genesis`.
    pub fn require_ledger(&self, genesis: Digest) -> Result<(), AgentError> {
        match self.segments.iter().find(|it| it.head.ledger != genesis) {
            Some(foreign) => Err(AgentError::ForeignJournal(foreign.path.clone())),
            None => Ok(()),
        }
    }

    /// The steps of each segment that has any, in ascending order.
    pub fn steps(&self) -> impl Iterator<Item = Range<u64>> {
        self.segments.iter().map(|it| it.steps.clone()).filter(|it| !it.is_empty())
    }

    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|it| it.bytes).sum()
    }

    /// Deletes the oldest segments for as long as `is_needless` holds, but never the newest.
    pub fn prune(
        &mut self,
        mut is_needless: impl FnMut(&Segment) -> bool,
    ) -> Result<(), AgentError> {
        let older = &self.segments[..self.segments.len().saturating_sub(1)];
        let count = older.iter().take_while(|it| is_needless(it)).count();
        for Segment { path, .. } in self.segments.drain(..count) {
            fs::remove_file(&path).or_else(unless_missing).map_err(AgentError::file(&path))?;
        }
        Ok(())
    }
}

pub fn segment_path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number:010}.{EXTENSION}"))
}

/// The numbers of the segments in `folder`, in ascending order.
fn numbers(folder: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for file in fs::read_dir(folder).map(Some).or_else(unless_missing)?.into_iter().flatten() {
        let path = file?.path();
        let number = path.file_stem().and_then(|it| it.to_str()?.parse().ok());
        numbers.extend(number.filter(|it| path == segment_path(folder, *it)));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// Reads up to `max_bytes` of a segment. Returns its head, the bytes after that, and the file's size.
fn read(path: &Path, max_bytes: u64) -> Result<Option<(Head, Bytes, u64)>, AgentError> {
    let read = || {
        let file = File::open(path)?;
        let size = file.metadata()?.len();
        let mut bytes = Vec::with_capacity(size.min(max_bytes) as usize);
        file.take(max_bytes).read_to_end(&mut bytes)?;
        let mut bytes = Bytes::from(bytes);
        let head = Head::take(&mut bytes).map_err(io::Error::other)?;
        Ok(head.map(|head| (head, bytes, size)))
    };
    read().or_else(unless_missing).map_err(AgentError::file(path))
}

fn unless_missing<T: Default>(error: io::Error) -> io::Result<T> {
    if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) }
}
