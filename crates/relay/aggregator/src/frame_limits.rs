//! The size limits of a validator's vote stream, which both ends must agree on.

/// The most votes in one frame.
pub const MAX_VOTES_PER_FRAME: usize = 128;
/// A validator adds nothing more to a frame that has so many bytes.
pub const FRAME_BYTES: usize = 64 << 10;

/// An upper bound on the encoded length of a valid checkpoint, in a network of so many ledgers.
pub fn largest_checkpoint(ledgers: usize) -> usize {
    256 + 88 * ledgers
}

/// The most bytes in one frame, in a network of so many ledgers.
pub(crate) fn largest_frame(ledgers: usize) -> usize {
    // A vote's signer, signature and path take less than 288 bytes.
    MAX_VOTES_PER_FRAME * (288 + largest_checkpoint(ledgers))
}
