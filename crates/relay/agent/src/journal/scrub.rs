//! Checks a journal's frames while nobody needs them, so that damage shows before a replay does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use super::catalog::Catalog;
use crate::AgentError;

/// Each look reads the newest segment, and one look in so many also reads an older one.
const LOOKS_PER_OLDER_SEGMENT: u64 = 5;

/// What earlier looks at a journal have found.
#[derive(Default)]
pub struct Scrubber {
    /// The damaged steps, by the number of their segment.
    damaged: BTreeMap<u64, Vec<Range<u64>>>,
    /// The older segment that was read last. They are read in turn, from the newest back.
    last_older: u64,
    looks: u64,
}

impl Scrubber {
    /// Reads a little more of the journal, and returns it with all damage that is known.
    pub fn look(&mut self, folder: &Path) -> Result<Catalog, AgentError> {
        let mut catalog = Catalog::read_heads(folder)?;
        let numbers = Vec::from_iter(catalog.segments.iter().rev().map(|it| it.number));
        let (newest, mut older) = (numbers.first().copied(), None);
        if self.looks.is_multiple_of(LOOKS_PER_OLDER_SEGMENT) {
            let next = numbers.iter().skip(1).find(|it| **it < self.last_older);
            older = next.or(numbers.get(1)).copied();
            self.last_older = older.unwrap_or_default();
        }
        self.looks += 1;
        let mut known = std::mem::take(&mut self.damaged);
        for segment in &mut catalog.segments {
            match [newest, older].contains(&Some(segment.number)) {
                true => segment.check()?,
                false => segment.damaged = known.remove(&segment.number).unwrap_or_default(),
            }
            if !segment.damaged.is_empty() {
                self.damaged.insert(segment.number, segment.damaged.clone());
            }
        }
        Ok(catalog)
    }
}
