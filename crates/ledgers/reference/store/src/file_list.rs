//! The file list, which names the segments of every log, so that a lost one cannot pass for pruned.
//!
//! A segment is listed once its name is durable, and is taken off the list, durably, before it is
//! removed. So a listed segment that is missing is damage. Each list is a new file, `files-0-N`, which
//! never changes, and the one with the greatest number counts. A store gets its first list before its first
//! segment, or at its upgrade, so segments without a list are damage too.

use std::collections::BTreeSet;

use crate::log::Log;
use crate::volume::{self, FileList, Kind, PERMANENT, Volume};
use crate::{Error, Result};

/// Whether the list covers a file of this name, while `generation` is the current one.
fn is_segment(name: &str, generation: u64) -> bool {
    volume::parse(name).is_some_and(|(kind, of, _)| {
        matches!(kind, "blocks" | "history" | "pages" | "archive")
            && [PERMANENT, generation].contains(&of)
    })
}

impl Volume {
    /// Reads the list of the store whose current generation this is, and fails if a segment is missing.
    pub fn open_file_list(&self) -> Result<()> {
        let permanent = self.with(PERMANENT, self.salt);
        let mut numbers = permanent.list::<1>(Kind::Files)?;
        let mut list = FileList { salt: self.salt, ..FileList::default() };
        let Some([number]) = numbers.pop() else {
            return match self.present_segments(&list)?.is_empty() {
                true => self.begin_file_list(),
                false => Err(Error::corrupt("the list of files", "it is missing")),
            };
        };
        let names: Vec<String> = permanent.open(&permanent.name(Kind::Files, &[number]))?.get(0)?;
        (list.number, list.names) = (number, names.into_iter().collect());
        self.present_segments(&list)?;
        numbers.iter().try_for_each(|it| self.remove_unlisted(&permanent.name(Kind::Files, it)))?;
        *self.file_list() = list;
        Ok(())
    }

    /// Durably lists the segments that the disk has, whatever an earlier list says.
    pub fn begin_file_list(&self) -> Result<()> {
        let earlier = self.with(PERMANENT, self.salt).list::<1>(Kind::Files)?.pop();
        let number = earlier.map_or(0, |[number]| number);
        let mut list = self.file_list();
        *list = FileList { salt: self.salt, number, names: BTreeSet::new() };
        let present = self.present_segments(&list)?;
        self.save(&mut list, present)
    }

    /// Lists this generation's new segments, and fails if a listed one is missing.
    pub fn update_file_list(&self) -> Result<()> {
        let mut list = self.file_list();
        let present =
            self.present_segments(&list).map_err(|error| match error.is_corruption() {
                true => self.poison(error),
                false => error,
            })?;
        if present == list.names {
            return Ok(());
        }
        // Opening a new file waits until a mirror has its name too.
        present.difference(&list.names).try_for_each(|name| self.open(name).map(drop))?;
        self.sync()?;
        self.save(&mut list, present)
    }

    /// Durably removes a file. It must already be unreachable for new readers.
    pub fn remove(&self, name: &str) -> Result<()> {
        let mut list = self.file_list();
        if list.names.contains(name) {
            let rest = list.names.iter().filter(|it| *it != name).cloned().collect();
            self.save(&mut list, rest)?;
        }
        self.remove_unlisted(name)
    }

    /// The segments that the disk has of this generation. Fails unless they include the listed ones.
    fn present_segments(&self, list: &FileList) -> Result<BTreeSet<String>> {
        let is_covered = |name: &String| is_segment(name, self.generation);
        let present = BTreeSet::from_iter(self.names()?.into_iter().filter(is_covered));
        match list.names.difference(&present).find(|name| is_covered(name)) {
            Some(lost) => Err(Error::corrupt(lost, "it is missing")),
            None => Ok(present),
        }
    }

    fn save(&self, list: &mut FileList, names: BTreeSet<String>) -> Result<()> {
        let permanent = self.with(PERMANENT, list.salt);
        let [old, new] = [0, 1].map(|later| permanent.name(Kind::Files, &[list.number + later]));
        let mut log = Log::create(&permanent, &new)?;
        log.push(&Vec::from_iter(names.iter().cloned()));
        log.sync()?;
        (list.number, list.names) = (list.number + 1, names);
        self.remove_unlisted(&old)
    }
}
