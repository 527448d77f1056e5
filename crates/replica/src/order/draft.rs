//! Decides when the leader proposes, and builds its block from the pool.
//!
//! A block on each tick of the checkpoint interval, if there is anything to send, cuts a checkpoint.
//! On a quiet ledger a tick has nearly always passed, so nothing waits. Deliveries and a crowd of
//! transactions get a block between ticks. This is the leader's choice alone: no replica refuses a
//! block for its timing. See journal/stable-leaders.md.
//!
//! On a congested ledger, a block that is not full waits until its parent is final (Nagle's algorithm).
//! Fewer blocks then leave more of the processors to the messages. See journal/overload.md.

use std::sync::Arc;

use tidewater_books::{Block, Item};

use super::tree::Branch;
use crate::engine::{Term, View};
use crate::node::Node;
use crate::outline::is_large;

/// So many waiting transactions get a block between ticks, which keeps the tick's block small.
const CROWD: usize = 2048;
/// A block is full with so many transactions, or so many bytes of deliveries.
const FULL: (usize, usize) = (2 * CROWD, 2 << 20);

/// The view in which we are to propose, and since when.
#[derive(Clone, Copy, Default)]
pub struct Turn {
    pub view: View,
    pub since_ms: u64,
    /// Whether the parent is our own block with no items. `None` at the start of a term.
    pub follows_empty: Option<bool>,
}

impl Turn {
    /// The turn in `view`, after our last proposal: its view, and whether it had no items.
    pub fn new(view: View, last: Option<(View, bool)>, now_ms: u64) -> Self {
        let parent = last.filter(|(last, _)| Term::of(*last) == Term::of(view));
        Self { view, since_ms: now_ms, follows_empty: parent.map(|(_, is_empty)| is_empty) }
    }
}

pub enum Draft {
    Ready(Block),
    /// Nothing is due yet. If the leader is idle, a transaction might change that.
    NotBefore {
        due_ms: u64,
        is_idle: bool,
    },
}

/// A small delivery that stops short of what its certificate covers waits for a tick or another item.
/// A relayer could otherwise take the block of each round's bundle with a single message.
fn is_urgent(item: &Item) -> bool {
    item.delivery().is_none_or(|delivery| is_large(delivery) || delivery.is_complete())
}

/// `is_congested` says that the last block was slow to become final, and that the parent is not final yet.
pub fn draft(node: &Node, branch: &Branch, turn: Turn, is_congested: bool, now_ms: u64) -> Draft {
    let (parent, greetings, timing) = (branch.end, node.greetings(), &node.timing);
    let mut pool = node.pool.lock();
    let pending = branch.blocks.iter().filter(|candidate| candidate.block.height > pool.executed());
    let pending: Vec<Arc<Block>> = pending.map(|candidate| candidate.block.clone()).collect();

    // A parent from the future must not make us wait.
    let parent_ms = parent.time_ms.min(turn.since_ms);
    let tick_ms = (pool.cut_ms(&pending).min(parent_ms) + 1).next_multiple_of(timing.tick_ms);
    let heartbeat_ms =
        turn.follows_empty.map_or(0, |it| parent_ms + timing.heartbeat_ms(parent_ms, it));
    let (cut, is_heartbeat) = (now_ms >= tick_ms, now_ms >= heartbeat_ms);

    let mut items = pool.select_submissions(&pending);
    let proposed: usize = pending.iter().map(|block| block.items.len()).sum();
    let (waiting, deliveries) =
        (pool.transactions.len().saturating_sub(proposed), items.iter().filter_map(Item::delivery));
    let delivered: usize = deliveries.clone().map(|it| it.excerpt.run.packed().len()).sum();
    let release_ms = parent_ms + timing.congestion_wait_ms;
    if is_congested && waiting < FULL.0 && delivered < FULL.1 && now_ms < release_ms {
        return Draft::NotBefore { due_ms: release_ms, is_idle: true };
    }
    let is_heavy = waiting >= CROWD || deliveries.clone().any(is_large);
    let is_urgent = items.iter().any(is_urgent) || !greetings.is_empty();
    let early_ms = parent_ms + timing.spacing_ms;
    let due_ms = if is_heavy || is_urgent { early_ms.min(tick_ms) } else { tick_ms };
    if now_ms < due_ms && !is_heartbeat {
        return Draft::NotBefore { due_ms: due_ms.min(heartbeat_ms), is_idle: false };
    }
    pool.select_transactions(&pending, now_ms, &mut items);
    let is_uncut = pending.last().map_or(pool.is_uncut(), |newest| !newest.cut);
    if items.is_empty() && greetings.is_empty() && !(cut && is_uncut) && !is_heartbeat {
        let due_ms = if cut { heartbeat_ms } else { heartbeat_ms.min(tick_ms) };
        return Draft::NotBefore { due_ms, is_idle: cut };
    }
    // The clock is read again, so that no block is older than a transaction in it.
    let (view, time_ms) = (turn.view, node.time_ms().max(parent.time_ms));
    let height = parent.height.next();
    Draft::Ready(Block { parent: parent.digest, height, view, time_ms, cut, greetings, items })
}
