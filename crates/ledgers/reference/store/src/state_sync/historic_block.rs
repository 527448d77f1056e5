//! A height from a peer's history, and how it is checked without executing it.
//! Assumes that an honest replica votes for no block with a delivery that does not prove itself.

use tidewater_ledger_state::{AccountId, Applied, Block, Body, LedgerEvent, events_head};
use tidewater_protocol::{Delivery, Digest, Genesis, MessageId, SignedHeader, canonical};

use crate::history::{Fetched, Outcomes};

/// A sealed block and what it did, as a peer tells it.
#[derive(Clone, Debug)]
pub struct HistoricBlock {
    /// Its header, signed.
    pub finality: SignedHeader,
    /// Its outcomes.
    pub entries: Vec<LedgerEvent>,
    /// The block.
    pub block: Block,
}

canonical!(struct HistoricBlock { finality, entries, block });

impl HistoricBlock {
    /// Checks every byte against the digest of a header that is already trusted.
    /// No header commits to the notices, so they are worked out from the messages.
    pub(super) fn verify(self, trusted: &Digest, genesis: &Genesis) -> Option<Fetched> {
        let Self { finality, entries, block } = self;
        let proves = |delivery: &Delivery| {
            delivery.batch.verify_under(&delivery.certificate.checkpoint).is_ok()
        };
        let is_true = finality.header.digest() == *trusted
            && finality.header.block == block.digest()
            && finality.header.entries == events_head(&entries)
            && finality.verify(genesis).is_ok()
            && block.deliveries().all(proves);
        if !is_true {
            return None;
        }
        let mut notices = Vec::new();
        for entry in &entries {
            if let LedgerEvent::Applied(applied) = entry {
                let ledger = finality.header.ledger;
                let delivery = block.deliveries().find(|it| applied.is_carried_by(it, ledger))?;
                notices.extend(notices_in(delivery, applied));
            }
        }
        let acknowledged = vec![0; finality.header.outbound.len()];
        Some(Fetched { finality, block, outcomes: Outcomes { entries, notices }, acknowledged })
    }
}

fn notices_in(
    delivery: &Delivery,
    applied: &Applied,
) -> impl Iterator<Item = (AccountId, MessageId)> {
    delivery.batch.messages.iter().filter_map(|(sequence, body)| {
        let took_effect =
            applied.sequences.contains(&sequence) && applied.failure(sequence).is_none();
        let body = Body::parse(body).filter(|body| took_effect && body.content.is_notice())?;
        Some((body.to, MessageId { lane: delivery.lane(), sequence }))
    })
}
