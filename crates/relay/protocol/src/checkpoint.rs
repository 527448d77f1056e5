//! Checkpoints, which are what validators sign (protocol.md, section 5).
//!
//! A checkpoint is a pure function of one final source header. It holds no round, no local time and
//! no earlier certificate, so all honest validators sign the same bytes.

use alloc::vec::Vec;

use crate::{
    Committee, Digest, Encode, Epoch, Era, Height, LedgerId, MAX_LEDGERS, NetworkId, TreeHead,
    VerifyError, canonical,
};

/// The state of all of a source's lanes at one height.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Checkpoint {
    /// The source's network.
    pub network: NetworkId,
    /// The ledger whose state this is.
    pub source: LedgerId,
    /// The block's height.
    pub height: Height,
    /// The block's time, in milliseconds of Unix time. It never falls as heights rise.
    pub time_ms: u64,
    /// The digest of the block's header.
    pub block: Digest,
    /// The source's era.
    pub era: Era,
    /// How many handovers came before this height.
    pub epoch: Epoch,
    /// The digest of the committee that certifies this height.
    pub committee: Digest,
    /// The Merkle head of each outbound lane, by destination. The source's own entry is its trail
    /// (see [`crate::Header::outbound`]).
    pub outbound: Vec<TreeHead>,
    /// The Merkle head of the applied messages of each inbound lane, by source.
    pub applied: Vec<TreeHead>,
    /// The era of each source to which its head in `applied` refers.
    pub adopted: Vec<Era>,
    /// At a handover, the digest of the committee that certifies later heights.
    pub next: Option<Digest>,
}

canonical!(struct Checkpoint {
    network, source, height, time_ms, block, era, epoch, committee,
    outbound <= MAX_LEDGERS, applied <= MAX_LEDGERS, adopted <= MAX_LEDGERS, next
});

impl Checkpoint {
    /// The digest that a vote signs.
    pub fn digest(&self) -> Digest {
        Digest::tagged("tidewater/checkpoint/2", &self.to_bytes())
    }

    /// The checkpoint's position in the source's history. Heights may fall where a new era begins.
    pub fn position(&self) -> (Era, Height) {
        (self.era, self.height)
    }

    /// The head of the lane to `destination`.
    pub fn lane(&self, destination: LedgerId) -> Option<&TreeHead> {
        self.outbound.get(destination.index())
    }

    /// Checks that each list has exactly one entry for each of so many `ledgers`.
    /// This gives all checkpoints of an epoch the same size, whatever a source signs.
    pub fn check_lane_count(&self, ledgers: usize) -> Result<(), VerifyError> {
        check_lane_count(&[self.outbound.len(), self.applied.len(), self.adopted.len()], ledgers)
    }

    pub(crate) fn check_committee(&self, committee: &Committee) -> Result<(), VerifyError> {
        let (found, expected) = (self.committee, committee.digest());
        (found == expected).then_some(()).ok_or(VerifyError::WrongCommittee { found, expected })
    }
}

/// Checks that every one of `lengths` is `expected`.
pub(crate) fn check_lane_count(lengths: &[usize], expected: usize) -> Result<(), VerifyError> {
    let wrong = lengths.iter().find(|&&found| found != expected);
    wrong.map_or(Ok(()), |&found| Err(VerifyError::LaneCount { found, expected }))
}
