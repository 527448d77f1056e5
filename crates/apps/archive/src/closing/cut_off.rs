//! Two headers that show how long a ledger's lanes were at a moment. No I/O.

use tidewater_protocol::{Era, Header, Height, LedgerId, SignedHeader, TreeHead, canonical};

/// The headers on either side of a moment. Their signatures are unverified.
#[derive(Clone, Debug)]
pub struct CutOff {
    /// An earlier header, if the archive has read any.
    pub before: Option<SignedHeader>,
    pub after: SignedHeader,
}

canonical!(struct CutOff { before, after });

impl CutOff {
    /// The two headers, if a multiple of `step_ms` is between them.
    pub fn around_step(
        before: Option<&SignedHeader>,
        after: &SignedHeader,
        step_ms: u64,
    ) -> Option<Self> {
        let step = |it: &SignedHeader| it.header.time_ms / step_ms;
        (before.map(step) < Some(step(after)))
            .then(|| Self { before: before.cloned(), after: after.clone() })
    }

    /// The head of the lane to `peer` after the last block before `time_ms`, if these headers show it.
    pub fn head_at(&self, time_ms: u64, peer: LedgerId) -> Option<TreeHead> {
        let (before, after) = (self.before.as_ref().map(|it| &it.header), &self.after.header);
        // A header without its rows would show every lane as empty.
        let is_whole = after.has_all_rows() && before.is_none_or(Header::has_all_rows);
        // A block's time never falls, so the last block before the moment is between the two.
        let encloses = before.is_none_or(|it| it.time_ms < time_ms) && time_ms <= after.time_ms;
        // Either no other block is between them, or none has added to the lane.
        let head = before.map_or_else(TreeHead::empty, |it| it.lane_head(peer));
        let is_exact = are_adjacent(before, after) || head == after.lane_head(peer);
        (is_whole && encloses && is_exact).then_some(head)
    }

    /// Whether the parent of `after` is needed as well, to show when some messages were sent.
    pub fn lacks_parent(&self) -> bool {
        let (before, after) = (self.before.as_ref().map(|it| &it.header), &self.after.header);
        let head = |peer| before.map_or_else(TreeHead::empty, |it| it.lane_head(peer));
        after.height > Height(1)
            && !are_adjacent(before, after)
            && after.lanes().any(|(peer, it)| it != head(peer))
    }
}

fn are_adjacent(before: Option<&Header>, after: &Header) -> bool {
    before.map_or(after.position() == (Era(0), Height(1)), |it| it.digest() == after.parent)
}
