//! Consensus views, and the round-robin leader schedule.
//!
//! A view's high bits are its *voting era*: the era with which an earlier release last went on after
//! a loss of blocks, or 0. Every vote signs it, so all views of a lost history are older than those after it.

use commonware_consensus::types::Round;
use tidewater_protocol::Era;

/// The bits that number the views within a voting era. They last 35 years at 1,000 views a second.
const VIEW_BITS: u32 = 40;

/// A round of consensus, in which one leader may propose one block. A view can end without a
/// block, so view numbers grow at least as fast as heights.
pub type View = u64;

/// The voting era of `view`.
pub fn voting_era(view: View) -> Era {
    Era(view >> VIEW_BITS)
}

/// The view with this number in a voting era. Number 0 precedes the era's first view.
pub fn view_in(era: Era, number: u64) -> View {
    era.0.min(View::MAX >> VIEW_BITS) << VIEW_BITS | number.min((1 << VIEW_BITS) - 1)
}

/// The view of one of the engine's rounds, whose epoch is the voting era.
pub fn view_of(round: Round) -> View {
    view_in(Era(round.epoch().get()), round.view().get())
}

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
