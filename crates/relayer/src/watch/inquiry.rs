//! What the watch needs from the ledgers to judge a certificate, and what came of asking.

use std::ops::Range;

use tidewater_proof::{
    Certified, Checkpoint, Digest, Excerpt, Final, Height, LedgerId, Sequence, TreeHead,
};

/// A valid certificate whose checkpoint is not known to be final.
#[derive(Clone, Debug)]
pub struct Inquiry {
    /// The suspect. Ask its source what is final at its height.
    pub suspect: Certified,
    /// The destination that accepted it and the height at which it did, until that block is at hand.
    pub accepted: Option<(LedgerId, Height)>,
    /// Messages to read from the source: the lane's destination, their numbers, and a true head.
    pub reads: Vec<(LedgerId, Range<Sequence>, TreeHead)>,
    pub(super) digest: Digest,
}

/// Whatever an [`Inquiry`] brought.
#[derive(Clone, Debug, Default)]
pub struct Exhibits {
    /// What is final at the suspect's height.
    pub finality: Option<Final>,
    /// Whether the source has forgotten that height, so that asking again is useless.
    pub pruned: bool,
    /// The answers to the reads.
    pub read: Vec<Excerpt>,
    /// The messages that the destination took under the suspect, if its block could be had.
    pub accepted: Option<Vec<Excerpt>>,
}

/// The true messages that would show `suspect` to have rewritten a lane of `truth`: the last that
/// both have, if the true lane is the longer, and the last that both have of each `forged` excerpt.
pub(super) fn reads(
    suspect: &Checkpoint,
    truth: &Checkpoint,
    forged: &[Excerpt],
) -> Vec<(LedgerId, Range<Sequence>, TreeHead)> {
    let lanes = (0..=u16::MAX).map(LedgerId).zip(suspect.outbound.iter().zip(&truth.outbound));
    let shorter = lanes.filter(|(_, (claimed, head))| claimed.size < head.size);
    let ends = shorter.map(|(destination, (claimed, _))| (destination, claimed.size));
    let ends = ends.chain(forged.iter().map(|it| (it.run.lane().destination, it.run.end().0)));
    let last_before = |(destination, end): (LedgerId, u64)| {
        let head = *truth.lane(destination)?;
        let end = end.min(head.size);
        Some((destination, Sequence(end.checked_sub(1)?)..Sequence(end), head))
    };
    ends.filter_map(last_before).collect()
}
