//! The queue of what remains to be checked of the certificates that one destination has accepted.
//!
//! It is empty while every reported digest is that of a checkpoint on its source's stream. It is bounded
//! for each lane, and what does not fit is read again from the destination's state and blocks.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use parking_lot::Mutex;
use tidewater_connector::CheckpointId;
use tidewater_protocol::{Height, LedgerId};
use tokio::sync::Notify;

/// The most checkpoints of one source that wait to be compared.
const MAX_UNKNOWN: usize = 256;

/// A check of one inbound lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Check {
    /// Compare the lane's unknown checkpoints with the source's headers.
    Unknown,
    /// Fetch the certificates that the lane relies on, and those of its handovers.
    Current,
    /// Fetch the certificates that the lane accepted last.
    Recent,
}

/// A checkpoint, with the block that accepted it if that is known.
type Unknown = (CheckpointId, Option<Height>);

#[derive(Default)]
struct State {
    checks: BTreeSet<(LedgerId, Check)>,
    unknown: BTreeMap<LedgerId, VecDeque<Unknown>>,
    missed_from: Option<Height>,
    unwatched: Option<Range<Height>>,
}

#[derive(Default)]
pub(super) struct Doubts {
    state: Mutex<State>,
    changed: Notify,
}

impl Doubts {
    pub fn request(&self, source: LedgerId, check: Check) {
        self.change(|state| _ = state.checks.insert((source, check)));
    }

    /// Queues a checkpoint that is not known to be true.
    pub fn add_unknown(&self, id: CheckpointId, block: Option<Height>) {
        let mut state = self.state.lock();
        let unknown = state.unknown.entry(id.source).or_default();
        let has_room = unknown.len() < MAX_UNKNOWN;
        unknown.extend(has_room.then_some((id, block)));
        drop(state);
        if has_room {
            return self.request(id.source, Check::Unknown);
        }
        [Check::Current, Check::Recent].into_iter().for_each(|it| self.request(id.source, it));
        block.into_iter().for_each(|block| self.add_block(block));
    }

    pub fn next_unknown(&self, source: LedgerId) -> Option<Unknown> {
        self.state.lock().unknown.get_mut(&source)?.pop_front()
    }

    /// Records that the blocks from `height` until now may not have been reported.
    pub fn add_missed(&self, height: Height) {
        self.change(|it| it.missed_from = Some(it.missed_from.map_or(height, |it| it.min(height))));
    }

    /// Queues blocks for the scan of history.
    pub fn add_unwatched(&self, new: Range<Height>) {
        self.change(|state| {
            let old = state.unwatched.take().unwrap_or(new.clone());
            state.unwatched = Some(old.start.min(new.start)..old.end.max(new.end));
        });
    }

    /// The same for one block, whose height may be a replica's invention.
    pub fn add_block(&self, height: Height) {
        self.add_unwatched(height..Height(height.0.saturating_add(1)));
    }

    /// Waits for a requested check that is not `running`, and takes it.
    pub async fn next_check(&self, running: &BTreeSet<(LedgerId, Check)>) -> (LedgerId, Check) {
        self.take(|it| it.checks.extract_if(.., |check| !running.contains(check)).next()).await
    }

    pub async fn next_missed(&self) -> Height {
        self.take(|state| state.missed_from.take()).await
    }

    pub async fn next_unwatched(&self) -> Range<Height> {
        self.take(|state| state.unwatched.take()).await
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_waiters();
    }

    async fn take<T>(&self, take: impl Fn(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(taken) = take(&mut self.state.lock()) {
                return taken;
            }
            changed.await;
        }
    }
}
