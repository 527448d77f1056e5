//! What a journal's folder holds: its segments, and their steps. Reading it needs no lock.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidewater_protocol::Digest;

use super::frames::{Frame, Frames};
use super::segment::{Entry, Head, MAX_HEAD_BYTES};
use crate::AgentError;

const EXTENSION: &str = "steps";

/// One file of a journal.
#[derive(Clone, Debug)]
pub struct Segment {
    pub number: u64,
    pub path: PathBuf,
    pub bytes: u64,
    pub head: Head,
    /// Whether the head is intact. Otherwise only its first step and its time are known, from that step.
    has_head: bool,
    /// They end at [`UNKNOWN_END`] until the file or a later head has been read.
    pub steps: Range<u64>,
    /// Those of its steps that a [check](Self::check) has not found intact.
    pub damaged: Vec<Range<u64>>,
}

const UNKNOWN_END: u64 = u64::MAX;

impl Segment {
    /// Reads a file's head, or else looks for its first intact step.
    fn open(folder: &Path, number: u64) -> Result<Option<Self>, AgentError> {
        let path = segment_path(folder, number);
        let (head, _, bytes) = read(&path, MAX_HEAD_BYTES)?;
        let has_head = head.is_some();
        let of_first_step = || {
            let first = Frames::new(read(&path, u64::MAX)?.1, 0, None).entries().next();
            Ok::<_, AgentError>(first.map(|Entry { step: first, input, .. }| Head {
                ledger: Digest::default(),
                first,
                time_ms: input.time_ms,
                previous: None,
            }))
        };
        let head = if has_head { head } else { of_first_step()? };
        Ok(head.map(|head| {
            let steps = head.first..UNKNOWN_END;
            Self { number, path, bytes, head, has_head, steps, damaged: Vec::new() }
        }))
    }

    /// Reads the whole file. One that has just been pruned has no frames.
    pub fn frames(&self) -> Result<Frames, AgentError> {
        let end = Some(self.steps.end).filter(|it| *it != UNKNOWN_END);
        Ok(Frames::new(read(&self.path, u64::MAX)?.1, self.steps.start, end))
    }

    /// Reads its intact steps.
    pub fn entries(&self) -> Result<impl Iterator<Item = Entry> + use<>, AgentError> {
        Ok(self.frames()?.entries())
    }

    /// Reads the whole file, and finds its end and its damage.
    pub fn check(&mut self) -> Result<(), AgentError> {
        let (mut next, mut damaged) = (self.steps.start, Vec::new());
        for Frame { step, .. } in self.frames()? {
            damaged.extend((next < step).then_some(next..step));
            next = step + 1;
        }
        if self.steps.end == UNKNOWN_END {
            self.steps.end = next;
        }
        damaged.extend((next < self.steps.end).then_some(next..self.steps.end));
        self.damaged = damaged;
        Ok(())
    }

    /// Its runs of steps between any known damage.
    fn intact(&self) -> impl Iterator<Item = Range<u64>> {
        let starts = [self.steps.start].into_iter().chain(self.damaged.iter().map(|it| it.end));
        let ends = self.damaged.iter().map(|it| it.start).chain([self.steps.end]);
        starts.zip(ends).map(|(start, end)| start..end)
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
        catalog.segments.last_mut().map(Segment::check).transpose()?;
        Ok(catalog)
    }

    /// Like [`read`](Self::read), but leaves the newest segment unread, with steps that never end.
    pub fn read_heads(folder: &Path) -> Result<Self, AgentError> {
        let mut catalog = Self::default();
        for number in numbers(folder).map_err(AgentError::file(folder))? {
            catalog.next_number = number + 1;
            let Some(segment) = Segment::open(folder, number)? else { continue };
            if let Some(before) = catalog.segments.last_mut() {
                match segment.head.previous {
                    Some((number, end)) if number == before.number => before.steps.end = end,
                    _ => before.check()?,
                }
            }
            catalog.segments.push(segment);
        }
        Ok(catalog)
    }

    /// Fails if a segment was written for another ledger than the one with this `genesis`.
    pub fn require_ledger(&self, genesis: Digest) -> Result<(), AgentError> {
        match self.segments.iter().find(|it| it.has_head && it.head.ledger != genesis) {
            Some(foreign) => Err(AgentError::ForeignJournal(foreign.path.clone())),
            None => Ok(()),
        }
    }

    /// The runs of steps in each segment that are not known to be damaged, in ascending order.
    pub fn steps(&self) -> impl Iterator<Item = Range<u64>> {
        self.segments.iter().flat_map(Segment::intact).filter(|it| !it.is_empty())
    }

    /// The steps from its oldest to its newest that it is known to lack.
    pub fn gaps(&self) -> Vec<Range<u64>> {
        let first = self.segments.iter().find(|it| !it.steps.is_empty());
        let mut next = first.map_or(0, |it| it.steps.start);
        let before = |run: Range<u64>| std::mem::replace(&mut next, run.end)..run.start;
        self.steps().map(before).filter(|it| !it.is_empty()).collect()
    }

    /// The steps before its first, if it began late and has never been pruned. Any backup may need them.
    pub fn late_start(&self) -> Option<Range<u64>> {
        let first = self.segments.first().filter(|it| it.number == 0)?;
        Some(1..first.steps.start).filter(|it| !it.is_empty())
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

pub fn is_empty(folder: &Path) -> io::Result<bool> {
    numbers(folder).map(|it| it.is_empty())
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

/// Reads up to `max_bytes` of a segment. Returns its head if that is intact, the bytes after it, and the
/// file's size.
fn read(path: &Path, max_bytes: u64) -> Result<(Option<Head>, Bytes, u64), AgentError> {
    let read = || {
        let file = File::open(path)?;
        let size = file.metadata()?.len();
        let mut bytes = Vec::with_capacity(size.min(max_bytes) as usize);
        file.take(max_bytes).read_to_end(&mut bytes)?;
        let mut bytes = Bytes::from(bytes);
        let head = Head::take(&mut bytes).map_err(io::Error::other)?;
        Ok((head, bytes, size))
    };
    read().or_else(unless_missing).map_err(AgentError::file(path))
}

fn unless_missing<T: Default>(error: io::Error) -> io::Result<T> {
    if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) }
}
