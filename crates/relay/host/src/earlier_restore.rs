//! Finds the parts of an earlier release's restore that this release cannot replay.
//!
//! An upgrade refuses a ledger with one of these after its snapshot. The converter in
//! `relay_state/earlier_layouts.rs` judges the snapshot itself.

use tidewater_protocol::{Announcement, Submission};

use crate::{Body, Content};

/// Whether `submission`, in an earlier release's block, had an effect that this release would not give it.
pub fn is_part_of_restore(submission: &Submission) -> bool {
    match submission {
        Submission::Delivery(it) => it.batch.messages.iter().any(|(_, body)| frees_leaves(body)),
        other => other.is_withdrawn(),
    }
}

/// Whether `body` announces a restore without a stamp. That decided which later messages count as
/// repeats, which no header shows.
fn frees_leaves(body: &[u8]) -> bool {
    let content = Body::parse(body).map(|it| it.content);
    matches!(content, Some(Content::Announcement(Announcement::Restored { .. })))
        && Body::stamp(body).is_none()
}
