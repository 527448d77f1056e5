//! Finds the parts of an earlier release's restore that this release can neither replay nor finish.
//!
//! An upgrade refuses a ledger with one of these after its snapshot, or in a lane. The converter in
//! `relay_state/earlier_layouts.rs` judges the snapshot itself.

use std::ops::Range;

use tidewater_protocol::{Announcement, LedgerId, MessageBatch, Sequence, Submission};

use crate::{Body, Content, Host};

/// Whether `submission`, in an earlier release's block, had an effect that this release would not give it.
pub fn is_part_of_restore(submission: &Submission) -> bool {
    // Without stamps, the announcement decided which later messages count as repeats.
    let has_lost_effect = |body| Body::stamp(body).is_none() && is_sent_by_restore(body);
    match submission {
        Submission::Delivery(it) => it.batch.messages.iter().any(|(_, body)| has_lost_effect(body)),
        other => other.is_withdrawn(),
    }
}

/// Whether `body` announces a restore, or repeats a refusal of the history that a restore lost.
fn is_sent_by_restore(body: &[u8]) -> bool {
    matches!(
        Body::parse(body).map(|it| it.content),
        Some(
            Content::Announcement(Announcement::Restored { .. })
                | Content::Refusal { refunded: Some(_), .. }
        )
    )
}

impl Host {
    /// Whether a restore of this ledger has sent a message that its destination has yet to acknowledge.
    /// `read` returns a prefix, which is not empty, of a range that ends at its lane's size.
    pub fn has_restore_in_flight<E>(
        &self,
        mut read: impl FnMut(LedgerId, Range<Sequence>) -> Result<MessageBatch, E>,
    ) -> Result<bool, E> {
        let state = self.relay_state();
        if state.restored_era().0 == 0 {
            return Ok(false);
        }
        for peer in self.register().ledger_ids().filter(|it| !state.is_closed(*it)) {
            let mut next = Sequence(state.light_client(peer).map_or(0, |it| it.acknowledged()));
            let end = Sequence(self.header().lane_head(peer).size);
            while next < end {
                let messages = read(peer, next..end)?;
                if messages.iter().any(|(_, body)| is_sent_by_restore(body)) {
                    return Ok(true);
                }
                next = messages.end();
            }
        }
        Ok(false)
    }
}
