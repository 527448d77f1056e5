//! [`Archives`]: the client of the archives that a network file lists.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::Client;
use tidewater_ledger_state::SourceReceipt;
use tidewater_net::{Channel, Dialer, MAX_FRAME, Network};
use tidewater_protocol::{Decode, Encode, Lane, LedgerId, MessageName, Sequence};
use tokio::time::timeout;
use tonic::{Code, Response, Status};

use crate::pb::{self, payments_client::PaymentsClient};
use crate::proof::ArchivedProof;
use crate::store::AppliedRun;
use crate::{Bookmark, Condition, Query, Statement};

/// How long an archive may take to answer.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Reads from the ledgers' archives what the ledgers themselves have pruned. It is cheap to clone.
#[derive(Clone)]
pub struct Archives {
    pub(crate) network: Network,
    pub(crate) dialer: Dialer,
    pub(crate) client: Client,
    channels: Arc<BTreeMap<LedgerId, Channel>>,
}

impl Archives {
    /// Creates a client, which asks the ledgers through `client`. It connects on first use.
    pub fn new(network: &Network, dialer: &Dialer, client: &Client) -> Self {
        let listed = network.file().archives.iter();
        let channels =
            BTreeMap::from_iter(listed.map(|it| (it.ledger, dialer.channel(&it.contact()))));
        Self {
            network: network.clone(),
            dialer: dialer.clone(),
            client: client.clone(),
            channels: channels.into(),
        }
    }

    /// Whether the network file lists an archive of `ledger`.
    pub fn has(&self, ledger: LedgerId) -> bool {
        self.channels.contains_key(&ledger)
    }

    /// Returns how far a statement reaches now, as a last page without entries, and all its pages up to
    /// there. So the stream ends, however fast the archive grows.
    pub async fn whole_statement(
        &self,
        ledger: LedgerId,
        query: Query,
    ) -> Result<(Statement, BoxStream<'static, Result<Statement, LedgerError>>), LedgerError> {
        let end = Query { start: Bookmark::at(u64::MAX), ..query.clone() };
        let extent = self.search(ledger, &end).await?;
        let period = query.period.start..query.period.end.min(extent.time_ms.saturating_add(1));
        let first = Some((self.clone(), Query { period, ..query }));
        let pages = stream::try_unfold(first, move |state| async move {
            let Some((archives, query)) = state else { return Ok(None) };
            let page = archives.search(ledger, &query).await?;
            let rest = page.has_more.then(|| (archives, Query { start: page.next, ..query }));
            Ok(Some((page, rest)))
        });
        Ok((extent, pages.boxed()))
    }

    /// Why a search has failed as pruned.
    pub const STALE_BOOKMARK: &str = "the archive has begun anew, or was put back from a copy, since it gave \
        out that cursor: begin again without it, and recognize rows by their `message`";

    /// Returns one page of a statement from the archive of `ledger`. Fails as pruned if the query's
    /// bookmark is no place in that archive's rows.
    pub async fn search(&self, ledger: LedgerId, query: &Query) -> Result<Statement, LedgerError> {
        let request = pb::SearchRequest::from(query);
        let reply = self.call(ledger, |mut it| async move { it.search(request).await }).await?;
        Statement::try_from(reply).map_err(|it| self.unavailable(ledger, it))
    }

    /// What the archive of `ledger` has of a message. One that is silent, or refuses this key, has nothing.
    pub(crate) async fn ask(
        &self,
        ledger: LedgerId,
        name: MessageName,
    ) -> Option<(ArchivedProof, Option<SourceReceipt>)> {
        let request = pb::ProveRequest { message: name.id.to_bytes() };
        let reply =
            self.call(ledger, |mut it| async move { it.prove(request).await }).await.ok()?;
        let proof = Option::from_bytes(reply.proof).ok()??;
        Some((proof, SourceReceipt::from_bytes(reply.source_receipt).ok()))
    }

    /// The first applied runs among `wanted` that the archive of `ledger` has, unverified.
    pub(crate) async fn runs(
        &self,
        ledger: LedgerId,
        lane: Lane,
        wanted: Range<Sequence>,
    ) -> Result<Vec<AppliedRun>, LedgerError> {
        let request = pb::RunsRequest { messages: (lane, wanted).to_bytes() };
        let reply = self.call(ledger, |mut it| async move { it.runs(request).await }).await?;
        Vec::from_bytes(reply.runs).map_err(|it| self.unavailable(ledger, it))
    }

    /// What the archive of `ledger` says of itself.
    pub async fn condition(&self, ledger: LedgerId) -> Result<Condition, LedgerError> {
        let ask =
            |mut it: PaymentsClient<_>| async move { it.condition(pb::ConditionRequest {}).await };
        Condition::from_bytes(self.call(ledger, ask).await?.condition)
            .map_err(|it| self.unavailable(ledger, it))
    }

    async fn call<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        ledger: LedgerId,
        call: impl FnOnce(PaymentsClient<Channel>) -> F,
    ) -> Result<T, LedgerError> {
        let unlisted = || self.unavailable(ledger, "network.toml lists none under [[archives]]");
        let channel = self.channels.get(&ledger).ok_or_else(unlisted)?;
        let stub = PaymentsClient::new(channel.clone()).max_decoding_message_size(MAX_FRAME);
        match timeout(ARCHIVE_TIMEOUT, call(stub)).await {
            Ok(Ok(reply)) => Ok(reply.into_inner()),
            Ok(Err(it)) if it.code() == Code::PermissionDenied => {
                Err(LedgerError::Refused(it.message().into()))
            }
            Ok(Err(it)) if it.code() == Code::FailedPrecondition => Err(LedgerError::Pruned),
            Ok(Err(it)) => Err(self.unavailable(ledger, it.message())),
            Err(_) => Err(self.unavailable(ledger, "it does not answer")),
        }
    }

    fn unavailable(&self, ledger: LedgerId, why: impl std::fmt::Display) -> LedgerError {
        let name = self.network.register().ledger_name(ledger);
        LedgerError::Unavailable(format!("the archive of ledger {name}: {why}"))
    }
}
