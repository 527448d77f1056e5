//! Plans the reconciliation that one governor signs, from the other ledger's records, a statement and
//! an earlier governor's draft (protocol.md, section 6, "After a restore").

use std::collections::BTreeSet;

use tidewater_host::Loss;
use tidewater_protocol::{LimitOrder, Reconciliation, ReconciliationPage, Submission};

use crate::drafts::with_older_sends;
use crate::lost_history::LostHistory;
use crate::lost_transfers::add_statement;
use crate::statement::Statement;

/// What a governor brings to a reconciliation.
pub struct ReconciliationInput<'a> {
    /// What the restore has lost of the lane to the other ledger.
    pub loss: Loss,
    /// The payments that the other ledger has credited, and can no longer prove.
    pub statement: &'a Statement,
    /// The order that an earlier governor has signed, with its pages.
    pub draft: Option<(Reconciliation, Vec<ReconciliationPage>)>,
    /// Whether the restored store can hold sends that have yet to leave, as a database can.
    pub has_waiting_sends: bool,
    /// Whether the governor overrides the objections.
    pub is_overridden: bool,
}

/// A reconciliation that is ready to be signed.
pub struct PlannedReconciliation {
    /// The order and its pages. Its `claimed` transfers are those that the order leaves out.
    pub history: LostHistory,
    /// How many of its lost messages are from the draft alone.
    pub unchecked: usize,
    /// Whether only the draft says that the list is complete.
    pub is_completeness_unchecked: bool,
}

/// Why there is no reconciliation to sign.
#[derive(Debug)]
pub enum ReconciliationError {
    /// A line of the statement does not fit the other ledger's records.
    Statement(anyhow::Error),
    /// The other ledger has made claims of so many lost payments that the statement lacks.
    UnstatedClaims(usize),
    /// The draft lists so many messages of which the other ledger has no record now.
    UncheckedDraft(usize),
}

/// Plans the reconciliation with the ledger that has recorded this `history`.
pub fn plan_reconciliation(
    mut history: LostHistory,
    input: ReconciliationInput,
) -> Result<PlannedReconciliation, ReconciliationError> {
    let LostHistory { order, pages, claimed, .. } = &mut history;
    add_statement(input.statement, order, pages, input.loss)
        .map_err(ReconciliationError::Statement)?;
    let sends = pages.iter().flat_map(|it| &it.sends);
    let listed = BTreeSet::from_iter(sends.map(|it| (it.era, it.sequence)));
    claimed.retain(|it| !listed.contains(&it.position()));
    // A later order to debit them could no longer be matched with the sends that wait in the backup.
    if !claimed.is_empty() && input.has_waiting_sends && !input.is_overridden {
        return Err(ReconciliationError::UnstatedClaims(claimed.len()));
    }
    // Records are pruned all the time, so an earlier governor may have seen more of them. But anybody
    // who had the draft could have added to it.
    let (is_complete, mut unchecked) = (order.has_all_sends, 0);
    match input.draft.and_then(|it| with_older_sends(order, pages, it)) {
        Some(merged) if input.is_overridden => (*order, *pages, unchecked) = merged,
        Some((.., count @ 1..)) => return Err(ReconciliationError::UncheckedDraft(count)),
        _ => {}
    }
    let is_completeness_unchecked = order.has_all_sends && !is_complete;
    Ok(PlannedReconciliation { history, unchecked, is_completeness_unchecked })
}

/// A signed reconciliation and the orders that make its `claims`, in the order of their submission. The
/// claims come first, since a lane that is reconciled is not looked at again.
pub fn reconciliation_submissions(
    claims: Vec<LimitOrder>,
    order: &Reconciliation,
    pages: Vec<ReconciliationPage>,
) -> impl Iterator<Item = Submission> {
    let page = |(index, page)| Submission::Reconciliation { order: order.clone(), index, page };
    claims.into_iter().map(Submission::LimitOrder).chain((0..).zip(pages).map(page))
}
