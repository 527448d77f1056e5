//! Makes a leader's block from the pool, when the [`pace`] allows.

use std::sync::Arc;

use tidewater_books::Block;

use super::pace::{self, Work};
use super::tree::Branch;
use crate::engine::View;
use crate::node::Node;

/// Transactions gain nothing from a block between two cuts, unless they might overfill the next.
const CROWD: usize = 1024;

/// A view in which we lead, and when it began.
#[derive(Clone, Copy, Default)]
pub struct Turn {
    pub view: View,
    pub since_ms: u64,
    /// When there first was a submission to propose.
    pub loaded_ms: Option<u64>,
}

pub enum Draft {
    Ready(Block),
    /// Nothing is due yet. If the ledger is idle, a transaction would change that.
    NotBefore {
        due_ms: u64,
        is_idle: bool,
    },
}

pub fn draft(node: &Node, branch: &Branch, turn: &mut Turn, now_ms: u64) -> Draft {
    let (parent, greetings) = (branch.end, node.greetings());
    let stride = node.progress.lock().stride;
    let pool = node.pool.lock();
    let pending = branch.blocks.iter().filter(|candidate| candidate.block.height > pool.executed());
    let pending: Vec<Arc<Block>> = pending.map(|candidate| candidate.block.clone()).collect();

    // A parent from the future must not make us miss our turn.
    let parent_ms = parent.time_ms.min(turn.since_ms);
    let mut items = pool.select_submissions(&pending);
    let is_urgent = !items.is_empty() || !greetings.is_empty();
    let work = if !is_urgent {
        Work::Outbound
    } else if pool.expects_more(&items, |moved_ms| stride.expects(moved_ms, now_ms)) {
        Work::Partial { since_ms: *turn.loaded_ms.get_or_insert(now_ms) }
    } else {
        Work::Inbound
    };
    let due_ms = pace::due_ms(node.charter.checkpoint_ms, parent_ms, work);
    if now_ms < due_ms {
        return Draft::NotBefore { due_ms, is_idle: false };
    }
    // A liar who takes the first turn of each beat may not cut in it, or cut and leave everybody out.
    let cut_ms = pool.cut_ms(&pending).min(parent_ms);
    let cut = stride.cuts(cut_ms, now_ms);
    let is_overdue = pool
        .transactions
        .oldest_ms()
        .is_some_and(|it| pace::is_overdue(node.charter.checkpoint_ms, it, now_ms));
    if cut || is_overdue || pool.transactions.len() >= CROWD {
        pool.select_transactions(&pending, now_ms, &mut items);
    }
    let is_uncut = match pending.last() {
        Some(newest) => !newest.cut,
        None => pool.is_uncut(),
    };
    let due_ms = stride.idles_until_ms(cut_ms, parent_ms, now_ms);
    if !is_urgent && items.is_empty() && !is_uncut && now_ms < due_ms {
        return Draft::NotBefore { due_ms, is_idle: true };
    }
    let (view, time_ms) = (turn.view, now_ms.max(parent.time_ms));
    let height = parent.height.next();
    Draft::Ready(Block { parent: parent.digest, height, view, time_ms, cut, greetings, items })
}
