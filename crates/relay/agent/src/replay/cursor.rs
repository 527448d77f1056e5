//! Reads one journal's steps in ascending order, with one segment in memory at a time.

use std::iter::Peekable;

use crate::AgentError;
use crate::journal::{Catalog, Entry};

pub struct Cursor {
    pub catalog: Catalog,
    /// The index of the next segment to read.
    next_segment: usize,
    entries: Peekable<Box<dyn Iterator<Item = Entry> + Send>>,
}

impl Cursor {
    pub fn new(catalog: Catalog) -> Self {
        let none: Box<dyn Iterator<Item = Entry> + Send> = Box::new(std::iter::empty());
        Self { catalog, next_segment: 0, entries: none.peekable() }
    }

    /// Returns a step, if the journal has it intact. Each call must ask for a later step than the last.
    pub fn entry(&mut self, step: u64) -> Result<Option<Entry>, AgentError> {
        while let Some(segment) = self.catalog.segments.get(self.next_segment)
            && (segment.steps.start <= step || segment.steps.is_empty())
        {
            if segment.steps.contains(&step) {
                let entries: Box<dyn Iterator<Item = Entry> + Send> = Box::new(segment.entries()?);
                self.entries = entries.peekable();
            }
            self.next_segment += 1;
        }
        while self.entries.next_if(|it| it.step < step).is_some() {}
        Ok(self.entries.next_if(|it| it.step == step))
    }
}
