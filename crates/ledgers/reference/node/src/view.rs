//! Consensus views, and the round-robin leader schedule.

/// A round of consensus, in which one leader may propose one block. A view can end without a
/// block, so view numbers grow at least as fast as heights.
pub type View = u64;

/// The index of the leader of `view`, in a ledger of `replicas` replicas.
pub fn leader_of(view: View, replicas: usize) -> u16 {
    (view % replicas as u64) as u16
}

/// How a view ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViewEnd {
    /// A quorum voted for the view's block.
    Block,
    /// A quorum voted to skip (nullify) the view.
    NoBlock,
}
