//! The messages that a ledger lost when an earlier release restored it, and that their source has pruned.

use std::fmt;
use std::ops::Range;

use serde::Serialize;
use tidewater_ledger_client::Error;
use tidewater_protocol::{Era, Header, Lane, MessageId, Sequence};
use utoipa::ToSchema;

use crate::Observer;

/// Consecutive messages that a lane's destination has lost, and its source has pruned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Gone {
    /// The first one's sequence number.
    pub start: u64,
    /// The number after the last one's.
    pub end: u64,
}

impl From<Range<Sequence>> for Gone {
    fn from(sequences: Range<Sequence>) -> Self {
        Self { start: sequences.start.0, end: sequences.end.0 }
    }
}

impl Gone {
    /// What has happened to the `lane` with this name, and what its governors can do.
    pub fn explain(&self, lane: &str) -> String {
        format!(
            "{self} of lane {lane} are gone: an earlier release restored its destination, and its source has pruned them. \
             Start a replica of the source that has them. If there is none, the lane cannot go on: see \
             `tidewater limits close --help`"
        )
    }
}

impl fmt::Display for Gone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "messages {} through {}", self.start, self.end.saturating_sub(1))
    }
}

impl Observer {
    /// The messages of `lane` that are gone, if any are known to be. `to` is its destination's newest
    /// header, and `acknowledged` its source's count.
    pub(crate) async fn gone(&self, lane: Lane, to: &Header, acknowledged: u64) -> Option<Gone> {
        // Only a ledger that has lost history can be behind what it has acknowledged.
        (to.era > Era(0) && to.cursor(lane.source) < acknowledged).then_some(())?;
        let sent = self.tip(lane.source).await.ok()?.lane_head(lane.destination);
        let first = Sequence(to.cursor(lane.source));
        let gone = self.client.pruned_from(lane, first, sent).await.ok()?;
        // A lane that has moved meanwhile lacks nothing.
        let newest = self.client.newest(lane.destination).await.ok()?;
        (!gone.is_empty() && newest.header().cursor(lane.source) == first.0).then(|| gone.into())
    }

    /// Whether the destination's governors have skipped message `id`.
    pub(crate) async fn is_skipped(&self, id: MessageId) -> Result<bool, Error> {
        let summary = self.client.backups(id.lane.destination, id.lane.source).await?;
        Ok(summary.skipped.iter().any(|it| it.contains(&id.sequence)))
    }
}
