//! Queries on a consistent view of the history. They never block a commit.
//!
//! A transaction is searched for in each segment's index, newest first, so a miss costs one search
//! for each segment. Messages need no index, because the headers count them.

use std::sync::Arc;

use tidewater_ledger_state::{AccountId, LedgerEvent};
use tidewater_protocol::{Digest, Header, Height, LedgerId, Sequence};

use super::index::partition_point;
use super::key::Key;
use super::segment::{Segment, Signatures, StoredCommit};
use crate::volume::SegmentFiles;
use crate::{Lookup, Notice, Notices, Result};

#[derive(Clone)]
pub struct HistoryView {
    pub(super) segments: Arc<Vec<Arc<Segment>>>,
    pub committed: Height,
    /// The digest of the newest header.
    pub tip: Option<Digest>,
    pub first_unsealed: Height,
    /// The newest sealed height whose predecessor had no finality proof, or 1 if there is none.
    pub after_gap: Height,
    /// Whether searches pass over the headers that cannot be read.
    pub(super) is_salvaged: bool,
    /// In a salvaged history, the end of the run of heights from the oldest on whose events are indexed.
    pub first_unreadable: Option<Height>,
}

impl Default for HistoryView {
    fn default() -> Self {
        Self {
            segments: Arc::default(),
            committed: Height(0),
            tip: None,
            first_unsealed: Height(1),
            after_gap: Height(1),
            is_salvaged: false,
            first_unreadable: None,
        }
    }
}

impl HistoryView {
    pub fn oldest(&self) -> Height {
        self.segments.first().map_or(Height(1), |segment| segment.first)
    }

    pub fn segment_files(&self) -> Vec<SegmentFiles> {
        self.segments.iter().map(|it| (it.first.0, it.files())).collect()
    }

    /// The segment that holds a height, and all later ones.
    fn from(&self, height: Height) -> &[Arc<Segment>] {
        let begun = self.segments.partition_point(|segment| segment.first <= height);
        &self.segments[begun.saturating_sub(1)..]
    }

    pub fn stored(&self, height: Height) -> Result<Lookup<StoredCommit>> {
        match self.from(height).first() {
            _ if height > self.committed => Ok(Lookup::NotYet),
            Some(segment) if segment.first <= height => segment.stored(height).map(Lookup::Found),
            _ => Ok(Lookup::Pruned),
        }
    }

    pub fn signatures(&self, height: Height) -> Result<Option<Signatures>> {
        self.from(height).iter().find_map(|s| s.signatures(height).transpose()).transpose()
    }

    pub fn find(&self, key: Key) -> Result<Lookup<Height>> {
        let found = self.segments.iter().rev().find_map(|s| s.find(key).transpose()).transpose()?;
        Ok(match found.map(Height) {
            Some(height) if height <= self.committed => Lookup::Found(height),
            None if self.oldest() > Height(1) => Lookup::Pruned,
            _ => Lookup::NotYet,
        })
    }

    /// The height that applied a message. A governance recovery can move a cursor back, and then
    /// the last application counts.
    pub fn find_applied(&self, source: LedgerId, sequence: Sequence) -> Result<Lookup<Height>> {
        let past = |at: &Header| at.cursor(source) > sequence.0;
        let covers = |event: &LedgerEvent| matches!(event, LedgerEvent::Applied(at) if at.source == source && at.sequences.contains(&sequence));
        let Some(found) = self.first_height_where(self.oldest(), past)? else {
            return Ok(Lookup::NotYet);
        };
        let later = Key::followed(source, found)..=Key::followed(source, self.committed);
        for segment in self.from(found).iter().rev() {
            for height in segment.search(later.clone(), usize::MAX)?.into_iter().rev().map(Height) {
                let stored = segment.stored(height)?;
                if !past(&stored.commit.header) {
                    return Ok(self
                        .first_height_where(height, past)?
                        .map_or(Lookup::NotYet, Lookup::Found));
                } else if stored.outcomes()?.events.iter().any(covers) {
                    return Ok(Lookup::Found(height));
                }
            }
        }
        Ok(self.unless_pruned(found))
    }

    /// Like [`Self::find_applied`], but as of just before the last handover that was followed up to
    /// `height`.
    pub fn find_applied_earlier(
        &self,
        source: LedgerId,
        sequence: Sequence,
        height: Height,
    ) -> Result<Lookup<Height>> {
        let followed = Key::followed(source, Height(0))..=Key::followed(source, height);
        for segment in self.segments.iter().rev() {
            if let Some(&last) = segment.search(followed.clone(), usize::MAX)?.last() {
                let then = Self { committed: Height(last - 1), ..self.clone() };
                let is_held = last > self.oldest().0;
                return if is_held {
                    then.find_applied(source, sequence)
                } else {
                    Ok(Lookup::Pruned)
                };
            }
        }
        Ok(Lookup::Pruned)
    }

    pub fn find_sent(&self, to: LedgerId, sequence: Sequence) -> Result<Lookup<Height>> {
        let past = |at: &Header| at.outbound.get(to.index()).is_some_and(|n| n.size > sequence.0);
        let found = self.first_height_where(self.oldest(), past)?;
        Ok(found.map_or(Lookup::NotYet, |found| self.unless_pruned(found)))
    }

    /// Finds a height at which the predicate `past` became true, or `start` if it was already true
    /// there. Returns `None` if it is false for the newest header.
    fn first_height_where(
        &self,
        start: Height,
        past: impl Fn(&Header) -> bool,
    ) -> Result<Option<Height>> {
        let before = |height| match self.stored(Height(height)) {
            // The search goes on below the damage, and fails only if it ends there.
            Err(_) if self.is_salvaged => Ok(false),
            stored => Ok(!stored?.found().is_some_and(|at| past(&at.commit.header))),
        };
        let intact = |height| match self.is_salvaged {
            true => self.stored(height).map(|_| height),
            false => Ok(height),
        };
        // Most queries concern the last few blocks, so this is an exponential search from the tip.
        let (mut low, mut high) = (self.committed.0, self.committed.0);
        while !before(low)? {
            if low <= start.0 {
                return intact(start).map(Some);
            }
            (low, high) = (low.saturating_sub(3 * (self.committed.0 - low) + 1).max(start.0), low);
        }
        (low < high).then(|| intact(Height(partition_point(low + 1..high, before)?))).transpose()
    }

    /// Reports a match at the oldest header as `Pruned`, because its counts include everything that
    /// was pruned.
    fn unless_pruned(&self, found: Height) -> Lookup<Height> {
        if found == self.oldest() && found > Height(1) {
            Lookup::Pruned
        } else {
            Lookup::Found(found)
        }
    }

    pub fn notices(
        &self,
        account: AccountId,
        after: Option<Notice>,
        limit: usize,
    ) -> Result<Notices> {
        let start = after.map_or(Height(0), |notice| notice.height);
        let keys = Key::notice(account, start)..=Key::notice(account, self.committed.max(start));
        let mut notices = Vec::new();
        'segments: for segment in self.from(start) {
            for height in segment.search(keys.clone(), limit.saturating_add(1))? {
                if notices.len() >= limit || height > self.committed.0 {
                    break 'segments;
                }
                let height = Height(height);
                let all = segment.stored(height)?.outcomes()?.notices.into_iter();
                let own = all.filter(|&(to, _)| to == account).map(|(_, id)| Notice { height, id });
                notices.extend(own.filter(|&notice| Some(notice) > after));
            }
        }
        notices.sort_unstable();
        notices.truncate(limit);
        Ok(Notices { since: self.oldest(), notices })
    }
}
