//! The limits on the submissions in one block. They bound the work of verifying it.

use tidewater_connector::LARGE_DELIVERY;
use tidewater_protocol::{Delivery, Encode, MAX_SUBMISSION_BYTES, MessageBatch, Submission};

/// The most submissions in a block, besides the first delivery from each source. Each may cost a
/// signature check of a millisecond or more.
pub const BLOCK_SUBMISSIONS: usize = 96;
/// The most [`weight`] of messages in a block, except that each lane's first delivery may exceed it.
pub const BLOCK_WEIGHT: usize = 12 << 20;
/// The most weight in one delivery, so that no lane can take a whole block from the others.
pub const DELIVERY_WEIGHT: usize = BLOCK_WEIGHT / 3;
/// The most weight of backlog in blocks that are proposed but not yet executed, since everything else
/// waits behind it. Three blocks keep consensus, the disk and execution busy at the same time.
pub const PENDING_WEIGHT: usize = 3 * BLOCK_WEIGHT;
/// The size of the smallest valid message in a batch.
const MIN_MESSAGE_BYTES: usize = 22;
/// The most control submissions in a block. They hold committees, whose keys are slow to check.
const BLOCK_CONTROL_SUBMISSIONS: usize = 32;
/// Their most bytes, which is a few handovers' worth. The first of them may exceed it.
const BLOCK_CONTROL_BYTES: usize = 64 << 10;

/// Returns a batch's size in bytes. Messages that are too short to be valid count as valid ones would,
/// because each is still hashed and recorded.
pub fn weight(messages: &MessageBatch) -> usize {
    messages.packed().len().max(MIN_MESSAGE_BYTES * messages.len())
}

/// Returns whether a delivery is part of a backlog, and so travels alone and not in a bundle.
pub fn is_large(delivery: &Delivery) -> bool {
    delivery.batch.messages.packed().len() >= LARGE_DELIVERY
}

/// Returns the longest prefix of some control submissions that fits in a block.
pub fn control_prefix<'a>(
    submissions: impl Iterator<Item = &'a Submission>,
) -> impl Iterator<Item = &'a Submission> {
    let mut totals = [0; 2];
    submissions.take(BLOCK_CONTROL_SUBMISSIONS).take_while(move |submission| {
        // Key proofs have their own room, since the largest recovery may need one in its block.
        let bytes = &mut totals[usize::from(matches!(submission, Submission::KeyProof(_)))];
        let limit = if *bytes == 0 { MAX_SUBMISSION_BYTES + 1 } else { BLOCK_CONTROL_BYTES };
        *bytes += bytes_in_block(submission);
        *bytes <= limit
    })
}

/// Returns a submission's encoded size, plus one byte for its tag in a block.
pub(super) fn bytes_in_block(submission: &Submission) -> usize {
    1 + submission.to_bytes().len()
}
