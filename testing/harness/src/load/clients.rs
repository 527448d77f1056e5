//! The load's clients: one session for the reference ledgers, and an application for each database.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_ledger_client::Session;
use tidewater_protocol::LedgerId;

use super::{Composed, Content, application::Application};

#[derive(Clone)]
pub(super) struct Clients {
    pub(super) session: Session,
    pub(super) applications: BTreeMap<LedgerId, Arc<Application>>,
    /// By phase, the status queries for each message.
    pub(super) polls: Vec<f64>,
}

impl Clients {
    /// Hands a transaction to the client of its source. False if that client is busy.
    pub(super) fn submit(&self, composed: &Composed, tag: u64) -> bool {
        let (session, draft) = (&self.session, &composed.draft);
        let source = LedgerId(draft.source);
        let is_taken = match &composed.content {
            Content::Signed(transaction) if draft.gives_up => {
                session.has_credit(source) && session.try_submit(transaction.clone(), tag).is_ok()
            }
            Content::Signed(transaction) => session.submit(transaction.clone(), tag).is_ok(),
            Content::Raw(bytes) => session.submit_raw(source, bytes.clone(), tag).is_ok(),
            Content::Sql(requests) => {
                self.applications[&source].submit(composed, requests, tag, self.polls[draft.phase]);
                true
            }
        };
        if let Some(transaction) =
            composed.content.transaction().filter(|_| is_taken && draft.resubmitted)
        {
            session.submit_copy(transaction.clone());
        }
        is_taken
    }
}
