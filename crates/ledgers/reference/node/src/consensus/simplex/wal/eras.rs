//! The log's partitions. Each [voting era](crate::view) has its own, so an engine never replays the
//! votes of a lost history.

use tidewater_protocol::{Decode, Era};

use super::{ConsensusWal, Key};
use crate::view::{View, view_in, voting_era};

const FIRST_PARTITION: &str = "votes";

/// The partition in which the engine of `era` keeps its votes.
pub fn partition_of(era: Era) -> String {
    match era {
        Era(0) => FIRST_PARTITION.to_owned(),
        Era(later) => format!("{FIRST_PARTITION}-{later}"),
    }
}

/// The view whose votes a blob holds, if it is one of the engine's.
pub(super) fn view_of_blob((partition, name): &Key) -> Option<View> {
    let era = match str::from_utf8(partition).ok()?.strip_prefix(FIRST_PARTITION)? {
        "" => 0,
        later => later.strip_prefix('-')?.parse().ok()?,
    };
    Some(view_in(Era(era), u64::from_bytes(name.clone()).ok()?))
}

impl ConsensusWal {
    /// The voting era of this replica's newest finalize vote. It never votes in an earlier one.
    pub(crate) fn finalized_era(&self) -> Era {
        voting_era(self.newest_finalize_vote().map_or(0, |(view, _)| view))
    }

    /// Removes the votes of the eras before `era`, which has an executed block.
    pub(crate) fn forget_eras_before(&self, era: Era) {
        let blobs = &mut *self.blobs.lock();
        let is_over = |key: &Key| view_of_blob(key).is_some_and(|it| voting_era(it) < era);
        let removed = blobs.contents.extract_if(.., |key, _| is_over(key));
        blobs.changed.extend(removed.map(|(key, _)| key));
    }
}
