//! Decides whether a message is the one that an id names (ledger.md, "Ids").
//!
//! `N@E` names the message that had number `N` in era `E` of its source. A body whose era is later belongs
//! to a later restore. Whatever was seen in an earlier era may be of a history that a restore has lost.

use tidewater_ledger_state::{Body, BoundReceipt, OutcomeProof};
use tidewater_protocol::{Era, MessageBatch, MessageName};

use crate::Error;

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
