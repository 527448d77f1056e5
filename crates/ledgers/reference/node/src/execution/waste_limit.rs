//! A rate limiter (GCRA) for each leader's *waste*: the bytes in its decided blocks that had no
//! effect, and in its proposals that were stored and never decided.
//!
//! Execution skips invalid items and no budget counts them, but every replica stores them for the
//! whole retention period. A leader that exceeds this limit therefore gets no votes. An honest
//! leader stays below it, because even its ineffective transactions were admitted under the
//! ledger's budget.

use std::collections::HashSet;
use std::time::Duration;

use tidewater_ledger_state::{Block, Item, LedgerEvent, TransactionEvent};
use tidewater_protocol::{Certificate, Delivery, LedgerId, Submission};

use crate::view::{View, leader_of};
use tidewater_server::pool::limits::weight;

use crate::mempool::block_limits;

/// The waste allowed each second in addition to the ledger's budget. Handovers and evidence count
/// as waste.
const SPARE_BYTES_PER_S: u64 = 1 << 20;
/// The burst allowance, as time at the full rate.
const BURST: Duration = Duration::from_secs(8);
/// A delivery may repeat this many bytes of applied messages, plus as many as it has new ones.
const OVERLAP_BYTES: usize = 1 << 10;

/// An honest leader's view can fail too, so only one in this many bytes of a lost proposal counts.
const FAILED_VIEW_DISCOUNT: usize = 4;

pub struct WasteLimiter {
    /// The GCRA state of each leader, by replica index.
    paid_until: Vec<Duration>,
    /// What the ledger's users may send, as of the last charge.
    budget_per_s: u64,
}

impl WasteLimiter {
    pub fn new(replicas: usize) -> Self {
        Self { paid_until: vec![Duration::ZERO; replicas], budget_per_s: 0 }
    }

    /// Whether the leader of `view` is within its limit.
    pub fn admits(&self, view: View, now: Duration) -> bool {
        self.paid_until[usize::from(leader_of(view, self.paid_until.len()))] <= now + BURST
    }

    /// Charges `bytes` to the leader of `view`. `budget_per_s` is what the ledger's users may send.
    pub fn charge(&mut self, view: View, bytes: usize, budget_per_s: u64, now: Duration) {
        let leader = usize::from(leader_of(view, self.paid_until.len()));
        let seconds = bytes as f64 / budget_per_s.saturating_add(SPARE_BYTES_PER_S) as f64;
        self.paid_until[leader] =
            self.paid_until[leader].max(now) + Duration::from_secs_f64(seconds);
        self.budget_per_s = budget_per_s;
    }

    /// Charges a stored proposal of `view` that lost its height to a block of `winner`. Only a
    /// Byzantine leader proposes two blocks in one view, and it pays in full.
    pub fn charge_lost(&mut self, view: View, bytes: usize, winner: View, now: Duration) {
        let bytes = if view == winner { bytes } else { bytes / FAILED_VIEW_DISCOUNT };
        self.charge(view, bytes, self.budget_per_s, now);
    }
}

/// The bytes of an executed block's items that no event accounts for. An event accounts for at most
/// one item, and never for an item with an invalid certificate.
pub fn wasted_bytes(
    ledger: LedgerId,
    block: &Block,
    events: &[LedgerEvent],
    is_valid: impl Fn(&Certificate) -> bool,
) -> usize {
    let (mut executed, mut others) = (HashSet::with_capacity(events.len()), Vec::new());
    for event in events {
        match event {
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
            let subject = (certificate.checkpoint.source, certificate.checkpoint.signed_height());
            let is_its = |event: &mut &LedgerEvent| matches!(event, LedgerEvent::Acknowledged { source, certified, .. } if (*source, *certified) == subject);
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

/// Removes the events that `delivery` produced, and returns the weight of their messages, if any.
fn take_applied_bytes(
    ledger: LedgerId,
    delivery: &Delivery,
    events: &mut Vec<&LedgerEvent>,
) -> Option<usize> {
    let mut applied = None::<std::ops::Range<_>>;
    events.retain(|event| match event {
        LedgerEvent::Applied(it) if it.is_carried_by(delivery, ledger) => {
            applied.get_or_insert(it.sequences.clone()).end = it.sequences.end;
            false
        }
        _ => true,
    });
    applied.map(|it| weight(&delivery.batch.messages.skip_to(it.start).split_at(it.end).0))
}
