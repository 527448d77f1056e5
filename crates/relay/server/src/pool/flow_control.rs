//! Answers relayers' claims, from each lane's [grants](super::claims) and each relayer's
//! [window](super::upload_window).

use std::ops::Range;
use std::time::Duration;

use tidewater_protocol::{LedgerId, Sequence, VerifyingKey};

use super::SubmissionPool;
use super::claims::{CHUNK, Claimant, Granted, Rank};
use crate::timing::SHORTEST_LEASE;

impl SubmissionPool {
    /// Grants the next messages from `source` to a relayer that can prove the lane up to `size`.
    /// `relayer` is its key, if the network file lists it.
    pub fn claim(
        &mut self,
        now: Duration,
        source: LedgerId,
        size: Sequence,
        max_messages: Option<u64>,
        relayer: Option<VerifyingKey>,
    ) -> Option<Range<Sequence>> {
        let (rank, lease, has_room) = match relayer {
            // Unlisted relayers cannot be told apart, and one could fill a window that they shared.
            None => (Rank::Unlisted, SHORTEST_LEASE, true),
            Some(key) => {
                let window = self.upload_windows.entry(key).or_default();
                window.close(now, |source, first| {
                    self.lanes.get(source.index()).is_some_and(|it| it.next_missing(first) == first)
                });
                let rank = if self.reliable.contains(&key) { Rank::Reliable } else { Rank::Listed };
                (rank, window.lease(), window.has_room())
            }
        };
        let claimant = Claimant { key: relayer, rank, lease, has_room, max_messages };
        let pool_bytes = self.delivery_bytes();
        let Granted { range, late } = self.lane(source)?.claim(now, &claimant, size, pool_bytes)?;
        if let Some(holder) = late {
            self.reliable.remove(&holder);
        }
        if let Some(window) = relayer.and_then(|key| self.upload_windows.get_mut(&key)) {
            window.on_granted(now, source, range.start);
        }
        Some(range)
    }

    /// Notes that a listed relayer has uploaded a large delivery, which `is_new` or else was redundant.
    pub fn on_uploaded(
        &mut self,
        now: Duration,
        relayer: VerifyingKey,
        source: LedgerId,
        range: &Range<Sequence>,
        is_new: bool,
    ) {
        let Some(lane) = self.lane(source) else { return };
        // A delivery that leaves a gap before it in its chunk earns nothing.
        let is_new =
            is_new && lane.next_missing(Sequence(range.start.0 / CHUNK * CHUNK)) >= range.start;
        if let Some(granted_at) = lane.claims.on_uploaded(relayer, range)
            && let Some(window) = self.upload_windows.get_mut(&relayer)
        {
            window.on_uploaded(now, source, now.saturating_sub(granted_at), is_new);
        }
        if is_new {
            self.reliable.insert(relayer);
        }
    }
}
