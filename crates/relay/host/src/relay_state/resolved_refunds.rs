//! The refunds that became claims, and that the governors have since paid or dismissed. A claim is
//! forgotten then, so nothing else shows its sender how the payment ended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_protocol::{LedgerId, Sequence, canonical};

use super::RelayState;

#[derive(Clone, Default)]
pub(super) struct ResolvedRefunds {
    /// By peer, the refused messages. Only this ledger's governors can add one.
    pub resolved: BTreeMap<LedgerId, Arc<BTreeSet<Sequence>>>,
    /// By peer, how many messages had been sent before this record began.
    pub unrecorded: Vec<u64>,
}

canonical!(struct ResolvedRefunds { resolved, unrecorded });

impl RelayState {
    /// Records that the governors have paid or dismissed the refunds `of` these messages to `source`.
    pub(crate) fn on_refunds_resolved(&mut self, source: LedgerId, of: Vec<Sequence>) {
        Arc::make_mut(self.resolved_refunds.resolved.entry(source).or_default()).extend(of);
    }

    /// Whether the refund of message `of` to `source` was a claim that has been paid or dismissed.
    /// It is `None` if that may have happened under an earlier release, which kept no record.
    pub fn was_refund_resolved(&self, source: LedgerId, of: Sequence) -> Option<bool> {
        let ResolvedRefunds { resolved, unrecorded } = &self.resolved_refunds;
        let is_resolved = resolved.get(&source).is_some_and(|it| it.contains(&of));
        let is_recorded = unrecorded.get(source.index()).is_none_or(|it| of.0 >= *it);
        (is_resolved || is_recorded).then_some(is_resolved)
    }
}
