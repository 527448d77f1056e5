//! The [`Resolver`], which says what became of the message with a given id, on any kind of ledger.
//!
//! It reads the message from its source, and then judges the destination's receipt as a sender who holds
//! the bytes does (`displacement.rs`).

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use tidewater_connector::LedgerError;
use tidewater_ledger_state::BoundReceipt;
use tidewater_protocol::{BatchWithProof, Header, Lane, LedgerId, MessageName};
use tokio::time::{error::Elapsed, timeout};

use crate::displacement::judge;
use crate::naming::{adopted_era, predates};
use crate::{Client, Error, MessageStatus, Resolution};

/// How long the source may take to show its message.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);

/// How the applied bytes are compared with those that the source sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceCheck {
    /// Not at all. The caller compares them with its own.
    Skipped,
    /// If the source does not answer, the result is about the bytes that the destination applied, which
    /// the receipt shows. On a frozen lane those may be forged, so there is then no result.
    IfItAnswers,
    /// An applied number has no result until the source answers.
    Required,
}

/// Where a [`Resolver`] gets a ledger's header when that need not be the newest.
pub trait RecentHeaders: Sync {
    /// Returns a recent header of `ledger`, which has been verified.
    fn recent(&self, ledger: LedgerId) -> BoxFuture<'_, Result<Arc<Header>, Error>>;
}

impl RecentHeaders for Client {
    fn recent(&self, ledger: LedgerId) -> BoxFuture<'_, Result<Arc<Header>, Error>> {
        Box::pin(async move { Ok(self.tip(ledger).await?.header().clone().into()) })
    }
}

/// Says what became of a message, given only its id. Get one from [`Client::resolver`].
#[derive(Clone, Copy)]
pub struct Resolver<'a> {
    client: &'a Client,
    headers: &'a dyn RecentHeaders,
}

impl Client {
    /// Returns a resolver that uses this client's connections.
    pub fn resolver(&self) -> Resolver<'_> {
        Resolver { client: self, headers: self }
    }
}

fn silent<T>(_: Elapsed) -> Result<T, Error> {
    Err(LedgerError::Unavailable("the source does not answer".into()).into())
}

impl<'a> Resolver<'a> {
    /// Takes recent headers from a cache, which saves a request for each message.
    pub fn with_headers(self, headers: &'a dyn RecentHeaders) -> Self {
        Self { headers, ..self }
    }

    /// Returns the verified receipt of message `name`, or the reason why it has none. It does not wait.
    pub async fn receipt(
        &self,
        name: MessageName,
        check: SourceCheck,
    ) -> Result<BoundReceipt, Error> {
        match self.resolve(name, check).await? {
            Resolution::Applied(bound) => Ok(*bound),
            Resolution::Displaced(_) => Err(Error::Displaced(name.id)),
            Resolution::Pruned => Err(LedgerError::Pruned.into()),
            Resolution::Pending => {
                self.check_may_arrive(name).await.and(Err(Error::NotApplied(name)))
            }
        }
    }

    /// Finds what became of message `name`. One that is [pending](Resolution::Pending) need not have
    /// been sent.
    pub async fn resolve(
        &self,
        name: MessageName,
        check: SourceCheck,
    ) -> Result<Resolution, Error> {
        if check == SourceCheck::Skipped {
            return Ok(self.applied_since(name).await?.into());
        }
        match self.compare_with_source(name, check == SourceCheck::Required).await? {
            Resolution::Applied(it) if predates(&it, name) => Ok(Resolution::Pending),
            Resolution::Applied(it) => {
                self.client.check_identity(name, &it.batch.messages, adopted_era(&it)).await?;
                Ok(Resolution::Applied(it))
            }
            other => Ok(other),
        }
    }

    /// What the destination has applied under the number of `name`, since it adopted that era.
    async fn applied_since(&self, name: MessageName) -> Result<MessageStatus, Error> {
        let is_earlier =
            |it: &MessageStatus| matches!(it, MessageStatus::Applied(it) if predates(it, name));
        let mut status = self.client.status(name.id).await?;
        // One replica may be stale, so "not applied" needs a quorum.
        if is_earlier(&status) {
            status = self.client.agreed_status(name.id).await?;
        }
        Ok(if is_earlier(&status) { MessageStatus::Pending } else { status })
    }

    /// Fails if the message is unapplied only because its destination has adopted a restore that lost it.
    async fn check_may_arrive(&self, name: MessageName) -> Result<(), Error> {
        let Lane { source, destination } = name.id.lane;
        if self.headers.recent(destination).await?.adopted.get(source.index()) <= Some(&name.era) {
            return Ok(());
        }
        timeout(SOURCE_TIMEOUT, self.client.check_not_lost(name)).await.unwrap_or_else(silent)
    }

    async fn compare_with_source(
        &self,
        name: MessageName,
        needs_source: bool,
    ) -> Result<Resolution, Error> {
        let id = name.id;
        let applied = match self.applied_since(name).await? {
            MessageStatus::Applied(applied) => applied,
            MessageStatus::Pending => return Ok(Resolution::Pending),
            MessageStatus::Pruned => return Ok(Resolution::Pruned),
        };
        match timeout(SOURCE_TIMEOUT, self.as_sent(name, needs_source)).await.unwrap_or_else(silent)
        {
            // Other bytes may be a stale replica's, from a history that the source has lost.
            Ok(sent) if sent.messages != applied.batch.messages && !needs_source => {
                Box::pin(self.compare_with_source(name, true)).await
            }
            Ok(sent) => {
                let (source, destination) =
                    (self.client.ledger(id.lane.source)?, self.client.ledger(id.lane.destination)?);
                let shown = MessageStatus::Applied(applied);
                Ok(judge(source, destination, id, shown, |it| *it == sent.messages).await?)
            }
            Err(Error::Ledger(LedgerError::NotYet)) => Ok(Resolution::Displaced(applied)),
            Err(error @ Error::NumberReused { .. }) => Err(error),
            Err(error) if error.is_refusal() => Err(error),
            Err(error) if needs_source => {
                Err(LedgerError::Unavailable(format!("cannot ask the source: {error}")).into())
            }
            Err(error) => {
                let lanes = self.client.inbound(id.lane.destination).await?;
                let is_frozen = lanes.iter().any(|it| it.source == id.lane.source && it.frozen);
                if is_frozen {
                    return Err(error);
                }
                // The first receipt may be a stale replica's, from before an adoption.
                Ok(self.client.agreed_status(id).await?.into())
            }
        }
    }

    /// Reads a message from its source. Fails with "not yet" only if the source has sent none under
    /// this sequence number. Only `needs_quorum` rules out a history that the source has lost.
    async fn as_sent(
        &self,
        name: MessageName,
        needs_quorum: bool,
    ) -> Result<BatchWithProof, Error> {
        let id = name.id;
        let (source, to) = (id.lane.source, id.lane.destination);
        let mut tip = match needs_quorum {
            true => self.client.newest(source).await?.header().clone().into(),
            false => self.headers.recent(source).await?,
        };
        if tip.lane_head(to).size <= id.sequence.0 {
            tip = self.client.tip_including(id).await?.header().clone().into();
        }
        if tip.era < name.era {
            return Err(Error::era_not_seen(name));
        }
        let sent = self.client.sent(id, tip.lane_head(to)).await?;
        self.client.check_identity(name, &sent.messages, tip.era).await.map(|()| sent)
    }
}
