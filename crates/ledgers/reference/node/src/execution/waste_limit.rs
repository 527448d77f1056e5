//! A rate limit (GCRA) for each leader, on the bytes of its final blocks that had no effect.
//!
//! Execution skips what is invalid, and no budget counts it, but every replica stores it for a whole
//! retention. So a leader that is over this limit gets no vote. An honest leader stays below it:
//! the transactions that it proposes in vain were admitted under its ledger's own budget.

use std::collections::HashSet;
use std::time::Duration;

use tidewater_ledger_state::{Block, Item, LedgerEvent, TransactionEvent};
use tidewater_protocol::{Certificate, Delivery, LedgerId, Submission};

use crate::mempool::block_limits;
use crate::view::{View, leader_of};

/// What a leader may waste each second beyond that budget. Handovers and evidence count as waste.
const SPARE_BYTES_PER_S: u64 = 1 << 20;
/// How much unused time a leader can save up.
const BURST: Duration = Duration::from_secs(8);
/// A leader may leave so many applied bytes in a delivery, and as many again as it has new ones.
const OVERLAP_BYTES: usize = 1 << 10;

/// By leader, the time until which its waste has used its rate.
pub struct WasteLimiter(Vec<Duration>);

impl WasteLimiter {
    pub fn new(replicas: usize) -> Self {
        Self(vec![Duration::ZERO; replicas])
    }

    /// Whether the leader of `view` is within its limit.
    pub fn admits(&self, view: View, now: Duration) -> bool {
        self.0[usize::from(leader_of(view, self.0.len()))] <= now + BURST
    }

    /// Counts `bytes` against the leader of `view`, on a ledger whose users may send `budget_per_s`.
    pub fn charge(&mut self, view: View, bytes: usize, budget_per_s: u64, now: Duration) {
        let leader = usize::from(leader_of(view, self.0.len()));
        let seconds = bytes as f64 / budget_per_s.saturating_add(SPARE_BYTES_PER_S) as f64;
        self.0[leader] = self.0[leader].max(now) + Duration::from_secs_f64(seconds);
    }
}

/// The bytes of an executed block's items that none of its `entries` accounts for.
/// An entry accounts for one item at most, and never for one with a false certificate.
pub fn wasted_bytes(
    ledger: LedgerId,
    block: &Block,
    entries: &[LedgerEvent],
    is_valid: impl Fn(&Certificate) -> bool,
) -> usize {
    let (mut executed, mut others) = (HashSet::with_capacity(entries.len()), Vec::new());
    for entry in entries {
        match entry {
            LedgerEvent::Transaction(TransactionEvent { id, .. }) => _ = executed.insert(*id),
            other => others.push(other),
        }
    }
    let mut wasted_in = |submission: &Submission| match submission {
        Submission::Delivery(delivery) if is_valid(&delivery.certificate) => {
            let applied = take_applied_bytes(ledger, delivery, &mut others)?;
            Some(delivery.batch.messages.packed().len().saturating_sub(2 * applied + OVERLAP_BYTES))
        }
        Submission::Acknowledgement(certificate) if is_valid(certificate) => {
            let subject = (certificate.checkpoint.source, certificate.checkpoint.height);
            let is_its = |entry: &mut &LedgerEvent| matches!(entry, LedgerEvent::Acknowledged { source, certified, .. } if (*source, *certified) == subject);
            others.extract_if(.., is_its).next().map(|_| 0)
        }
        _ => None,
    };
    let wasted = |item: &Item| {
        let partly = match item {
            Item::Transaction(transaction) => executed.remove(&transaction.id()).then_some(0),
            Item::Submission(submission) => wasted_in(submission),
        };
        partly.unwrap_or_else(|| block_limits::item_size(item))
    };
    block.items.iter().map(wasted).sum()
}

/// Removes the entries that `delivery` made, and returns the weight of their messages if there are any.
fn take_applied_bytes(
    ledger: LedgerId,
    delivery: &Delivery,
    entries: &mut Vec<&LedgerEvent>,
) -> Option<usize> {
    let mut applied = None::<std::ops::Range<_>>;
    entries.retain(|entry| match entry {
        LedgerEvent::Applied(it) if it.is_carried_by(delivery, ledger) => {
            applied.get_or_insert(it.sequences.clone()).end = it.sequences.end;
            false
        }
        _ => true,
    });
    applied.map(|it| {
        block_limits::weight(&delivery.batch.messages.skip_to(it.start).split_at(it.end).0)
    })
}
