//! The [`Resolver`], which says what became of the message with a given id, on any kind of ledger.
//!
//! It reads the message from its source, and then judges the destination's receipt as a sender who holds
//! the bytes does (`displacement.rs`).

use std::{sync::Arc, time::Duration};

use futures::future::{BoxFuture, ready};
use tidewater_connector::LedgerError;
use tidewater_ledger_state::BoundReceipt;
use tidewater_protocol::{Era, Header, Lane, LedgerId, MessageBatch, MessageId, MessageName};
use tokio::time::{error::Elapsed, timeout};

use crate::displacement::{Answers, judge};
use crate::naming::{adopted_era, predates};
use crate::{Client, Error, MessageStatus, Resolution};

/// How long the source may take to show its message.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);

/// How the applied bytes are compared with those that the source sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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

/// Where a [`Resolver`] gets the verified records that a stale replica might also have given it.
pub trait RecentRecords: Sync {
    /// Like [`Client::status`]. "Pending" needs a quorum that was asked after the question came.
    fn applied(&self, id: MessageId) -> BoxFuture<'_, Result<MessageStatus, Error>>;

    /// Returns message `id` of the history in which its source made the header `tip`.
    fn sent_under<'a>(
        &'a self,
        id: MessageId,
        tip: &'a Header,
    ) -> BoxFuture<'a, Result<MessageBatch, Error>>;

    /// Like [`Client::era`].
    fn recent_era(&self, ledger: LedgerId) -> BoxFuture<'_, Result<Era, Error>>;
}

impl RecentRecords for Client {
    fn applied(&self, id: MessageId) -> BoxFuture<'_, Result<MessageStatus, Error>> {
        Box::pin(self.status(id))
    }

    fn sent_under<'a>(
        &'a self,
        id: MessageId,
        tip: &'a Header,
    ) -> BoxFuture<'a, Result<MessageBatch, Error>> {
        Box::pin(
            async move { Ok(self.sent(id, tip.lane_head(id.lane.destination)).await?.messages) },
        )
    }

    fn recent_era(&self, ledger: LedgerId) -> BoxFuture<'_, Result<Era, Error>> {
        Box::pin(self.era(ledger))
    }
}

/// Says what became of a message, given only its id. Get one from [`Client::resolver`].
#[derive(Clone, Copy)]
pub struct Resolver<'a> {
    client: &'a Client,
    headers: &'a dyn RecentHeaders,
    records: &'a dyn RecentRecords,
}

impl Client {
    /// Returns a resolver that uses this client's connections.
    pub fn resolver(&self) -> Resolver<'_> {
        Resolver { client: self, headers: self, records: self }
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

    /// Takes recent records from a cache, which saves the other requests.
    pub fn with_records(self, records: &'a dyn RecentRecords) -> Self {
        Self { records, ..self }
    }

    /// Returns the verified receipt of message `name`, or the reason why it has none. It does not wait.
    pub async fn receipt(
        &self,
        name: MessageName,
        check: SourceCheck,
    ) -> Result<BoundReceipt, Error> {
        let receipt = match self.resolve_kept(name, check).await? {
            Resolution::Applied(bound) => Ok(*bound),
            Resolution::Displaced(_) => Err(Error::Displaced(name.id)),
            Resolution::Pruned => Err(LedgerError::Pruned.into()),
            Resolution::Pending => {
                let (source, destination) =
                    (self.check_may_arrive(name).await, MessageStatus::Pending);
                let answers = Answers { source, destination, is_ours: None, may_reopen: false };
                answers.resolve().and(Err(Error::NotApplied(name)))
            }
        };
        let adopted = receipt.as_ref().map_or(Era(0), adopted_era);
        match check {
            // The caller compares applied bytes itself, but an abandoned message would never come.
            SourceCheck::Skipped if !matches!(receipt, Err(Error::NotApplied(_))) => receipt,
            _ => self.client.unless_ambiguous(name, adopted, receipt).await,
        }
    }

    /// Finds what became of message `name`. One that is [pending](Resolution::Pending) need not have
    /// been sent.
    pub async fn resolve(
        &self,
        name: MessageName,
        check: SourceCheck,
    ) -> Result<Resolution, Error> {
        let found = self.resolve_kept(name, check).await?;
        let adopted = match &found {
            _ if check == SourceCheck::Skipped => return Ok(found),
            Resolution::Applied(it) | Resolution::Displaced(it) => adopted_era(it),
            Resolution::Pending | Resolution::Pruned => Era(0),
        };
        self.client.unless_ambiguous(name, adopted, Ok(found)).await
    }

    /// Like [`resolve`](Self::resolve), for an id that is not [ambiguous](Error::Ambiguous), such as one
    /// from a current receipt.
    pub async fn resolve_kept(
        &self,
        name: MessageName,
        check: SourceCheck,
    ) -> Result<Resolution, Error> {
        if check == SourceCheck::Skipped {
            let destination = self.applied_since(name).await?;
            return Answers { source: Ok(()), destination, is_ours: None, may_reopen: false }
                .resolve();
        }
        match self.compare_with_source(name, check == SourceCheck::Required).await? {
            Resolution::Applied(it) if predates(&it, name) => Ok(Resolution::Pending),
            Resolution::Applied(it) if it.batch.messages.iter().any(|it| name.rules_out(it.1)) => {
                let why = "other bytes were applied, and the source does not show its own";
                Err(LedgerError::Unavailable(why.into()).into())
            }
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
        let mut status = self.records.applied(name.id).await?;
        // One replica may be stale, so "not applied" needs a quorum.
        if is_earlier(&status) {
            status = self.client.agreed_status(name.id).await?;
        }
        Ok(if is_earlier(&status) { MessageStatus::Pending } else { status })
    }

    /// Fails if a restore has lost the message. A source is asked about it only if either ledger shows
    /// that it has had a recovery since the era of `name`. A silent one may be awaiting that recovery.
    async fn check_may_arrive(&self, name: MessageName) -> Result<(), Error> {
        let Lane { source, destination } = name.id.lane;
        let tip = self.headers.recent(destination).await?;
        let replicas = self.client.ledger(source)?;
        if tip.adopted.get(source.index()) <= Some(&name.era) {
            let era = timeout(SOURCE_TIMEOUT, self.records.recent_era(source));
            if era.await.unwrap_or_else(silent)?.max(replicas.seen_era()) <= name.era {
                return Ok(());
            }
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
        let sent =
            async { self.client.unless_lost(name, self.as_sent(name, needs_source).await).await };
        let sent = timeout(SOURCE_TIMEOUT, sent).await.unwrap_or_else(silent);
        // Other bytes may be a stale replica's, from a history that the source has lost.
        if !needs_source && sent.as_ref().is_ok_and(|it| *it != applied.batch.messages) {
            return Box::pin(self.compare_with_source(name, true)).await;
        }
        let shown = MessageStatus::Applied(applied);
        let (error, destination, may_reopen) = match sent {
            Ok(_) | Err(Error::Ledger(LedgerError::NotYet)) => {
                let (source, destination) =
                    (self.client.ledger(id.lane.source)?, self.client.ledger(id.lane.destination)?);
                let is_ours = |it: &MessageBatch| sent.as_ref().is_ok_and(|sent| sent == it);
                let at_source = ready(sent.as_ref().map(drop).map_err(Error::clone));
                return judge(source, destination, id, shown, is_ours, at_source).await;
            }
            Err(error) if error.is_refusal() => return Err(error),
            Err(error) if error.is_loss() => (error, shown, true),
            Err(error) if needs_source => {
                return Err(
                    LedgerError::Unavailable(format!("cannot ask the source: {error}")).into()
                );
            }
            Err(error) => {
                let lanes = self.client.inbound(id.lane.destination).await?;
                let is_frozen = lanes.iter().any(|it| it.source == id.lane.source && it.frozen);
                // The recovery of a fork uses numbers again, and its adoption reopens them.
                let tip = self.headers.recent(id.lane.destination).await?;
                let seen_era = self.client.ledger(id.lane.source)?.seen_era();
                let is_unadopted =
                    tip.adopted.get(id.lane.source.index()).is_some_and(|it| *it < seen_era);
                if tip.adopted.get(id.lane.source.index()).is_some_and(|it| *it > name.era) {
                    let asks_source = error == LedgerError::Pruned.into();
                    Box::pin(self.client.check_unambiguous(name, asks_source)).await?;
                }
                // The first receipt may be a stale replica's, from before an adoption.
                (error, self.client.agreed_status(id).await?, is_frozen || is_unadopted)
            }
        };
        Answers { source: Err(error), destination, is_ours: None, may_reopen }.resolve()
    }

    /// Reads a message from its source. Fails with "not yet" only if the source has sent none under
    /// this sequence number. Only `needs_quorum` rules out a history that the source has lost.
    async fn as_sent(&self, name: MessageName, needs_quorum: bool) -> Result<MessageBatch, Error> {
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
        let records: &dyn RecentRecords = if needs_quorum { self.client } else { self.records };
        let sent = records.sent_under(id, &tip).await?;
        self.client.check_identity(name, &sent, tip.era).await.map(|()| sent)
    }
}
