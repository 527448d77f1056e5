//! Questions to the history as it stood at one moment. None of them holds up a commit.
//!
//! A transaction is sought in each segment's index, newest first, so a miss costs one search for
//! each segment kept. Messages need no index: the headers count them.

use std::sync::Arc;

use tidewater_books::AccountId;
use tidewater_proof::{Digest, Header, Height, LedgerId, Sequence};

use super::segment::{Segment, Signatures, Stored};
use super::{Key, partition_point};
use crate::{Held, Notice, Notices, Result};

#[derive(Clone)]
pub struct View {
    pub(super) segments: Arc<Vec<Arc<Segment>>>,
    pub committed: Height,
    /// The digest of the newest header.
    pub tip: Option<Digest>,
    pub first_unsealed: Height,
}

impl Default for View {
    fn default() -> Self {
        Self {
            segments: Arc::default(),
            committed: Height(0),
            tip: None,
            first_unsealed: Height(1),
        }
    }
}

impl View {
    pub fn oldest(&self) -> Height {
        self.segments.first().map_or(Height(1), |segment| segment.first)
    }

    /// The segment that holds a height, and all later ones.
    fn from(&self, height: Height) -> &[Arc<Segment>] {
        let begun = self.segments.partition_point(|segment| segment.first <= height);
        &self.segments[begun.saturating_sub(1)..]
    }

    pub fn stored(&self, height: Height) -> Result<Held<Stored>> {
        match self.from(height).first() {
            _ if height > self.committed => Ok(Held::NotYet),
            Some(segment) if segment.first <= height => segment.stored(height).map(Held::Here),
            _ => Ok(Held::Pruned),
        }
    }

    pub fn signatures(&self, height: Height) -> Result<Option<Signatures>> {
        self.from(height).iter().find_map(|s| s.signatures(height).transpose()).transpose()
    }

    pub fn find(&self, key: Key) -> Result<Held<Height>> {
        let found = self.segments.iter().rev().find_map(|s| s.find(key).transpose()).transpose()?;
        Ok(match found.map(Height) {
            Some(height) if height <= self.committed => Held::Here(height),
            None if self.oldest() > Height(1) => Held::Pruned,
            _ => Held::NotYet,
        })
    }

    pub fn find_applied(&self, source: LedgerId, sequence: Sequence) -> Result<Held<Height>> {
        self.first_past(|at| {
            at.applied.get(source.index()).is_some_and(|&count| count > sequence.0)
        })
    }

    pub fn find_sent(&self, to: LedgerId, sequence: Sequence) -> Result<Held<Height>> {
        self.first_past(|at| at.outbound.get(to.index()).is_some_and(|head| head.size > sequence.0))
    }

    /// The first height whose header is `past` something, as all later ones then are.
    /// Of the oldest height, which is beyond the retention, the headers cannot tell.
    fn first_past(&self, past: impl Fn(&Header) -> bool) -> Result<Held<Height>> {
        let before = |height| {
            Ok(!self.stored(Height(height))?.here().is_some_and(|at| past(&at.commit.header)))
        };
        // Most questions are about the last few blocks, so the search widens from the tip.
        let (oldest, end) = (self.oldest().0, self.committed.0 + 1);
        let mut reach = 1;
        while reach < end - oldest && !before(end - reach)? {
            reach *= 4;
        }
        Ok(match partition_point(end.saturating_sub(reach).max(oldest)..end, before)? {
            found if found == end => Held::NotYet,
            found if found == oldest && oldest > 1 => Held::Pruned,
            found => Held::Here(Height(found)),
        })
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
