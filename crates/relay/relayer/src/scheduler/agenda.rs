//! The lanes that need attention: those that an event has marked as dirty, and those whose deadline
//! has come. An idle lane is in neither set, and so costs nothing.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    time::Duration,
};

use tidewater_protocol::Lane;

#[derive(Debug, Default)]
pub(super) struct Agenda {
    dirty: BTreeSet<Lane>,
    /// Each lane's earliest deadline. An entry of `queue` that differs from it is void.
    deadlines: BTreeMap<Lane, Duration>,
    queue: BinaryHeap<Reverse<(Duration, Lane)>>,
}

impl Agenda {
    pub fn mark(&mut self, lane: Lane) {
        self.dirty.insert(lane);
    }

    /// Has `lane` taken no later than `deadline`. An earlier deadline stays, since a needless visit
    /// costs less than moving an entry after every event.
    pub fn schedule(&mut self, lane: Lane, deadline: Duration) {
        let earliest = self.deadlines.entry(lane).or_insert(Duration::MAX);
        if deadline < *earliest {
            *earliest = deadline;
            self.queue.push(Reverse((deadline, lane)));
        }
    }

    /// Takes the lanes that are dirty or due.
    pub fn take(&mut self, now: Duration) -> BTreeSet<Lane> {
        while let Some(&Reverse((deadline, lane))) = self.queue.peek().filter(|it| it.0.0 <= now) {
            self.queue.pop();
            if self.deadlines.get(&lane) == Some(&deadline) {
                self.deadlines.remove(&lane);
                self.dirty.insert(lane);
            }
        }
        std::mem::take(&mut self.dirty)
    }
}
