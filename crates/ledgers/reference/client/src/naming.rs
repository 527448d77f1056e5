//! Decides whether a message is the one that an id names (ledger.md, "Ids").
//!
//! `N@E` names the message that had number `N` in era `E` of its source. A body whose era is later belongs
//! to a later restore. Whatever was seen in an earlier era may be of a history that a restore has lost.

use tidewater_connector::LedgerError;
use tidewater_ledger_state::{Body, BoundReceipt, OutcomeProof};
use tidewater_protocol::{Era, MessageBatch, MessageName};

use crate::{Client, Error};

/// Fails if `batch`, which holds the one message with the number of `name`, was sent after a later restore.
pub fn check_not_reused(name: MessageName, batch: &MessageBatch) -> Result<(), Error> {
    match batch.iter().map(|(_, body)| Body::era(body)).find(|era| *era > name.era) {
        Some(era) => Err(Error::NumberReused { asked: name, by: name.id.in_era(era) }),
        None => Ok(()),
    }
}

/// Whether `bound` was made before its ledger had adopted the era of `name`, and so is another message's.
pub fn predates(bound: &BoundReceipt, name: MessageName) -> bool {
    let adopted = bound.receipt.signed_header.header.adopted.get(name.id.lane.source.index());
    adopted.copied().unwrap_or_default() < name.era
}

/// Fails unless `proof`, which is about the number of `name`, is about that very message.
pub fn check_proof_is_of(name: MessageName, proof: &OutcomeProof) -> Result<(), Error> {
    let (batch, seen_in): (_, Era) = match proof {
        OutcomeProof::Sent { signed_header, batch } => (batch, signed_header.header.era),
        OutcomeProof::FromSource(it) => (&it.batch, it.signed_header.header.era),
        OutcomeProof::Certified(certified) | OutcomeProof::Settled { certified, .. } => {
            (&certified.delivery.batch, certified.delivery.certificate.checkpoint.era)
        }
    };
    check_not_reused(name, &batch.messages)?;
    (seen_in >= name.era).then_some(()).ok_or_else(|| Error::era_not_seen(name))
}

impl Client {
    /// Fails if the source has been restored since the era of `name`, and no longer has that message.
    /// "Not yet" would then be false: it can never come, and it may have taken effect.
    pub async fn check_not_lost(&self, name: MessageName) -> Result<(), Error> {
        let (id, source) = (name.id, name.id.lane.source);
        if self.restored_era(source).await? <= name.era {
            return Ok(());
        }
        let head = self.newest(source).await?.header().lane_head(id.lane.destination);
        if head.size <= id.sequence.0 {
            return Err(Error::MayBeLost(name));
        }
        check_not_reused(name, &self.sent(id, head).await?.messages)
    }

    /// Returns `answer`, which the source gave about `name`, unless it is a false "not yet".
    pub async fn unless_lost<T>(
        &self,
        name: MessageName,
        answer: Result<T, Error>,
    ) -> Result<T, Error> {
        if matches!(answer, Err(Error::Ledger(LedgerError::NotYet)))
            && self.ledger(name.id.lane.source)?.seen_era() > name.era
        {
            Box::pin(self.check_not_lost(name)).await?;
        }
        answer
    }
}
