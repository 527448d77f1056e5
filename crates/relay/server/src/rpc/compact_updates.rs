//! The compact form of the `Checkpoints` stream, which has only the rows that changed and the subtrees
//! that were appended.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_connector::{Delta, pb};
use tidewater_protocol::{Encode, Growth, Header, LedgerId};

/// A lane's frontier is sent again after so many updates. A subscriber that also reads another replica
/// may have skipped the update that had it.
const FRONTIER_INTERVAL: u64 = 16;

/// One checkpoint, encoded once for all compact subscribers.
pub(super) struct CompactUpdate {
    /// The update with both its header and its delta, and without frontiers.
    shared: pb::CheckpointUpdate,
    frontiers: Vec<(LedgerId, Bytes)>,
}

impl CompactUpdate {
    /// The compact form of `whole`, given the checkpoint before and the growth of each lane that moved.
    pub fn new(
        whole: &pb::CheckpointUpdate,
        since: Option<(&Header, &BTreeMap<LedgerId, Growth>)>,
    ) -> Self {
        let pb::CheckpointUpdate { era, height, previous, .. } = *whole;
        let finality = whole.finality.clone();
        let mut shared =
            pb::CheckpointUpdate { era, height, previous, finality, ..Default::default() };
        let Some((before, lanes)) = since else { return Self { shared, frontiers: Vec::new() } };
        shared.delta = Delta::between(&before.to_bytes(), &whole.finality).to_bytes();
        shared.appended = Vec::from_iter(lanes.values().flat_map(|it| &it.appended)).to_bytes();
        let frontiers = lanes.iter().map(|(to, it)| (*to, (to, &it.before).to_bytes()));
        Self { shared, frontiers: frontiers.collect() }
    }

    pub fn height(&self) -> u64 {
        self.shared.height
    }
}

/// What one compact subscriber has been sent.
#[derive(Default)]
pub(super) struct CompactSubscriber {
    updates: u64,
    last_height: Option<u64>,
    /// By destination, the number of the update from which its frontier is due again.
    frontier_due: BTreeMap<LedgerId, u64>,
}

impl CompactSubscriber {
    /// The part of `update` that the subscriber lacks.
    pub fn next(&mut self, update: &CompactUpdate) -> pb::CheckpointUpdate {
        let mut sent = update.shared.clone();
        let last = self.last_height.replace(sent.height);
        if last.is_some() && last == sent.previous {
            sent.finality.clear();
        } else {
            sent.delta.clear();
            self.frontier_due.clear();
        }
        self.updates += 1;
        for (destination, frontier) in &update.frontiers {
            let due = self.frontier_due.entry(*destination).or_default();
            if *due <= self.updates {
                sent.frontiers.push(frontier.clone());
                // Without the previous checkpoint, the subscriber cannot use the frontier.
                *due = self.updates + if sent.delta.is_empty() { 0 } else { FRONTIER_INTERVAL };
            }
        }
        sent
    }
}
