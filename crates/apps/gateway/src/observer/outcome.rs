//! Checks that the message that a destination applied under a sequence number is the one that the
//! source sent.

use std::time::Duration;

use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Error, MessageStatus, check_not_reused, predates};
use tidewater_ledger_state::BoundReceipt;
use tidewater_protocol::{BatchWithProof, Lane, MessageName};
use tokio::time::{error::Elapsed, timeout};

use crate::{Observer, observer::sent};

/// How long the source may take to show its message.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);

/// What became of the message that a source sent under a number.
pub enum Resolution {
    Pending,
    Applied(Box<BoundReceipt>),
    /// The destination applied bytes that the source does not have under that number.
    Displaced,
    Pruned,
}

fn silent<T>(_: Elapsed) -> Result<T, Error> {
    Err(LedgerError::Unavailable("the source does not answer".into()).into())
}

impl Observer {
    /// Finds what became of message `name`. If the source does not answer, the result is about the
    /// bytes that the destination applied, which the receipt shows. On a frozen lane those bytes
    /// may be forged, so there is then no result.
    pub(crate) async fn resolution(&self, name: MessageName) -> Result<Resolution, Error> {
        self.resolve(name, false).await
    }

    /// Like [`Self::resolution`]. With `needs_source`, an applied number has no result until the
    /// source answers.
    pub(crate) async fn resolve(
        &self,
        name: MessageName,
        needs_source: bool,
    ) -> Result<Resolution, Error> {
        match self.compare_with_source(name, needs_source).await? {
            Resolution::Applied(it) if predates(&it, name) => Ok(Resolution::Pending),
            Resolution::Applied(it) => {
                check_not_reused(name, &it.batch.messages).map(|()| Resolution::Applied(it))
            }
            other => Ok(other),
        }
    }

    /// What the destination has applied under the number of `name`, since it adopted that era.
    pub(crate) async fn applied_since(&self, name: MessageName) -> Result<MessageStatus, Error> {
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
    pub(crate) async fn check_may_arrive(&self, name: MessageName) -> Result<(), Error> {
        let Lane { source, destination } = name.id.lane;
        if self.tip(destination).await?.adopted.get(source.index()) <= Some(&name.era) {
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
                let status = match sent.messages == applied.batch.messages {
                    true => MessageStatus::Applied(applied),
                    false => self.client.current_status(id, |it| *it == sent.messages).await?,
                };
                match status {
                    MessageStatus::Applied(it) if it.batch.messages == sent.messages => {
                        Ok(Resolution::Applied(it))
                    }
                    MessageStatus::Applied(_) => Ok(Resolution::Displaced),
                    MessageStatus::Pending => Ok(Resolution::Pending),
                    MessageStatus::Pruned => Ok(Resolution::Pruned),
                }
            }
            Err(Error::Ledger(LedgerError::NotYet)) => Ok(Resolution::Displaced),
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
                let status = self.client.agreed_status(id).await?;
                Ok(match status {
                    MessageStatus::Applied(it) => Resolution::Applied(it),
                    MessageStatus::Pending => Resolution::Pending,
                    MessageStatus::Pruned => Resolution::Pruned,
                })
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
            false => self.tip(source).await?,
        };
        if sent(&tip, to) <= id.sequence.0 {
            tip = self.client.tip_including(id).await?.header().clone().into();
        }
        if tip.era < name.era {
            return Err(Error::era_not_seen(name));
        }
        let sent = self.client.sent(id, tip.lane_head(to)).await?;
        check_not_reused(name, &sent.messages).map(|()| sent)
    }
}
