//! [`Archives`]: the client of the archives that a network file lists.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream::{self, BoxStream, StreamExt};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Client, Error};
use tidewater_ledger_state::{BoundReceipt, LedgerEvent, OutcomeProof};
use tidewater_net::{Channel, Dialer, MAX_FRAME, Network};
use tidewater_protocol::{Decode, Encode, Era, Lane, LedgerId, MessageName, WithAdmission};
use tokio::time::timeout;
use tonic::{Code, Response, Status};

use crate::inbound::adopted_era;
use crate::pb::{self, payments_client::PaymentsClient};
use crate::proof::{ArchivedProof, VerifiedFile};
use crate::{Bookmark, Query, Statement};

/// How long an archive may take to answer.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a ledger may take to show its era.
const ERA_TIMEOUT: Duration = Duration::from_secs(2);

/// Reads from the ledgers' archives what the ledgers themselves have pruned. It is cheap to clone.
#[derive(Clone)]
pub struct Archives {
    network: Network,
    client: Client,
    channels: Arc<BTreeMap<LedgerId, Channel>>,
}

impl Archives {
    /// Creates a client, which asks the ledgers through `client`. It connects on first use.
    pub fn new(network: &Network, dialer: &Dialer, client: &Client) -> Self {
        let listed = network.file().archives.iter();
        let channels =
            BTreeMap::from_iter(listed.map(|it| (it.ledger, dialer.channel(&it.contact()))));
        Self { network: network.clone(), client: client.clone(), channels: channels.into() }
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
        let extent = self
            .search(
                ledger,
                &Query { start: Bookmark { position: u64::MAX, ..query.start }, ..query.clone() },
            )
            .await?;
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
    pub const STALE_BOOKMARK: &str = "the archive has begun anew since it gave out that cursor: begin again \
        without it, and recognize rows by their `message`";

    /// Returns one page of a statement from the archive of `ledger`. Fails as pruned if the query's
    /// bookmark is another store's.
    pub async fn search(&self, ledger: LedgerId, query: &Query) -> Result<Statement, LedgerError> {
        let request = pb::SearchRequest { query: query.to_bytes() };
        let reply = self.call(ledger, |mut it| async move { it.search(request).await }).await?;
        let page =
            Statement::from_bytes(reply.statement).map_err(|it| self.unavailable(ledger, it))?;
        [0, page.next.store].contains(&query.start.store).then_some(page).ok_or(LedgerError::Pruned)
    }

    /// Returns the file that shows the most of message `name`: its ledgers' proof, or else an archive's.
    pub async fn prove(&self, name: MessageName) -> Result<WithAdmission<OutcomeProof>, Error> {
        let live = self.client.proof_file(|| self.client.prove(name)).await;
        let live_strength = match &live {
            Ok(OutcomeFile { proof: OutcomeProof::Settled { receipt, refund, .. }, .. })
                if refund.is_some() || !awaits_refund(&receipt.event, name) =>
            {
                return live;
            }
            Ok(file) => Some(strength(&file.proof)),
            Err(Error::Ledger(LedgerError::Pruned | LedgerError::Unavailable(_))) => None,
            Err(_) => return live,
        };
        match Box::pin(self.find(name)).await {
            Some(file) if Some(strength(&file.proof)) > live_strength => Ok(file),
            _ => live,
        }
    }

    /// Returns the verified receipt of message `name`, if an archive has it.
    pub async fn receipt(&self, name: MessageName) -> Option<BoundReceipt> {
        match Box::pin(self.find(name)).await?.proof {
            OutcomeProof::Settled { certified, receipt, .. } => {
                Some(BoundReceipt { batch: certified.delivery.batch, receipt })
            }
            _ => None,
        }
    }

    /// The strongest verified proof in the archives of the message's two ledgers. An archive that is
    /// silent, or refuses this key, adds nothing to what the ledgers have said.
    async fn find(&self, name: MessageName) -> Option<OutcomeFile> {
        let Lane { source, destination } = name.id.lane;
        let found = join_all([source, destination].map(|it| self.ask(it, name))).await;
        let found = Vec::from_iter(found.into_iter().flatten());
        if found.is_empty() {
            return None;
        }
        // A recovery that an archive has not followed may have given the number to another message, or
        // have abandoned the block of its receipt.
        let (source_era, destination_era) = self.newest_eras(name.id.lane).await;
        let current = found.into_iter().filter(|it| it.source_era >= source_era).map(|mut it| {
            if it.destination_era < destination_era {
                it.outcome = None;
            }
            it
        });
        let verified = current.filter_map(|it| it.into_file(&self.network));
        let VerifiedFile { file, .. } = verified
            .filter(|it| it.shown.message.id == name.id)
            .max_by_key(|it| strength(&it.file.proof))?;
        self.client.proof_of(name, file.proof.clone()).await.ok().map(|_| file)
    }

    async fn ask(&self, ledger: LedgerId, name: MessageName) -> Option<ArchivedProof> {
        let request = pb::ProveRequest { message: name.id.to_bytes() };
        let reply = self.call(ledger, |mut it| async move { it.prove(request).await }).await;
        Option::from_bytes(reply.ok()?.proof).ok()?
    }

    /// The newest eras of the source and the destination of `lane` that either of them shows.
    async fn newest_eras(&self, Lane { source, destination }: Lane) -> (Era, Era) {
        let newest = |it| timeout(ERA_TIMEOUT, self.client.newest(it));
        let (first, second) = join(newest(source), newest(destination)).await;
        let tips = Vec::from_iter([first, second].into_iter().flatten().flatten());
        let era_of = |ledger: LedgerId| {
            let shown = tips.iter().map(|tip| match tip.header() {
                own if own.ledger == ledger => own.era,
                other => adopted_era(other, ledger),
            });
            shown.max().unwrap_or_default()
        };
        (era_of(source), era_of(destination))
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
            Ok(Err(it)) => Err(self.unavailable(ledger, it.message())),
            Err(_) => Err(self.unavailable(ledger, "it does not answer")),
        }
    }

    fn unavailable(&self, ledger: LedgerId, why: impl std::fmt::Display) -> LedgerError {
        let name = self.network.register().ledger_name(ledger);
        LedgerError::Unavailable(format!("the archive of ledger {name}: {why}"))
    }
}

type OutcomeFile = WithAdmission<OutcomeProof>;

/// How much of a message's fate a proof of this form shows.
fn strength(proof: &OutcomeProof) -> u8 {
    match proof {
        OutcomeProof::Sent { .. } | OutcomeProof::Certified(_) => 0,
        OutcomeProof::FromSource(_) => 1,
        OutcomeProof::Settled { refund: None, .. } => 2,
        OutcomeProof::Settled { .. } => 3,
    }
}

fn awaits_refund(event: &LedgerEvent, name: MessageName) -> bool {
    let LedgerEvent::Applied(applied) = event else { return false };
    applied.failure(name.id.sequence).is_some_and(|it| it.refund().is_some())
}
