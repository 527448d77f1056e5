//! The load's clients: one sender for the reference ledgers, an application for each database,
//! and wallets for each chain.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tidewater_ledger_client::Session;
use tidewater_protocol::LedgerId;

use super::{
    Composed, Content,
    application::Application,
    http::{HttpClient, Submission},
    wallets::Wallets,
};
use crate::scenario::Traffic;

/// The client of the reference ledgers.
#[derive(Clone)]
pub(super) enum Sender {
    Session(Session),
    Http(Arc<HttpClient>),
}

impl Sender {
    pub(super) fn resent(&self) -> u64 {
        match self {
            Self::Session(session) => session.resent(),
            Self::Http(client) => client.resent(),
        }
    }

    /// Hands on the `bytes` of a transaction, and its second copy if it has one. False if the client is busy.
    fn submit(&self, Composed { draft, content, .. }: &Composed, bytes: &Bytes, tag: u64) -> bool {
        let source = LedgerId(draft.source);
        let session = match self {
            Self::Session(session) => session,
            Self::Http(client) => {
                for tag in [Some(tag)].into_iter().chain(draft.resubmitted.then_some(None)) {
                    client.submit(
                        source,
                        Submission { bytes: bytes.clone(), tag, gives_up: draft.gives_up },
                    );
                }
                return true;
            }
        };
        let Some(transaction) = content.transaction() else {
            return session.submit_raw(source, bytes.clone(), tag).is_ok();
        };
        let is_taken = match draft.gives_up {
            true => {
                session.has_credit(source) && session.try_submit(transaction.clone(), tag).is_ok()
            }
            false => session.submit(transaction.clone(), tag).is_ok(),
        };
        if is_taken && draft.resubmitted {
            session.submit_copy(transaction.clone());
        }
        is_taken
    }
}

#[derive(Clone)]
pub(super) struct Clients {
    pub(super) sender: Sender,
    pub(super) applications: BTreeMap<LedgerId, Arc<Application>>,
    pub(super) wallets: BTreeMap<LedgerId, Arc<Wallets>>,
    /// By phase.
    pub(super) traffic: Vec<Traffic>,
}

impl Clients {
    /// Hands a transaction to the client of its source. False if that client is busy.
    pub(super) fn submit(&self, composed: &Composed, tag: u64) -> bool {
        let (source, traffic) =
            (LedgerId(composed.draft.source), &self.traffic[composed.draft.phase]);
        match &composed.content {
            Content::Signed(transaction) => self.sender.submit(composed, transaction.bytes(), tag),
            Content::Raw(bytes) => self.sender.submit(composed, bytes, tag),
            Content::Evm(requests) => {
                self.wallets[&source].submit(composed, requests, tag, traffic.polls);
                true
            }
            Content::Sql(requests) => {
                self.applications[&source].submit(composed, requests, tag, traffic);
                true
            }
        }
    }
}
