//! A block from a peer's history, and its verification without execution. This assumes that an
//! honest replica never votes for a block with an invalid range proof.

use tidewater_ledger_state::{
    AccountId, AccountNames, Applied, Block, Body, LedgerEvent, LedgerEvents,
};
use tidewater_protocol::{Delivery, Digest, Genesis, MessageId, SignedHeader, canonical};

use crate::history::{Outcomes, VerifiedBlock};

/// A sealed block and its events, as sent by a peer and not yet verified.
#[derive(Clone, Debug)]
pub struct HistoricBlock {
    /// The block's finality proof.
    pub finality: SignedHeader,
    /// The block's events.
    pub events: LedgerEvents,
    /// The block.
    pub block: Block,
}

canonical!(struct HistoricBlock { finality, events, block });

impl HistoricBlock {
    /// Verifies the block, its events and its finality proof against a trusted header digest
    /// (protocol.md, section 4). No header commits to the notices, so they are derived from the
    /// messages.
    pub(super) fn verify(
        self,
        trusted: &Digest,
        genesis: &Genesis,
        names: &AccountNames,
    ) -> Option<VerifiedBlock> {
        let Self { finality, events, block } = self;
        let proves = |delivery: &Delivery| {
            delivery.batch.verify_under(&delivery.certificate.checkpoint).is_ok()
        };
        let is_valid = finality.header.digest() == *trusted
            && finality.header.block == block.digest()
            && finality.header.entries == events.head()
            && finality.header.has_all_rows()
            && block.deliveries().all(proves);
        if !is_valid {
            return None;
        }
        // The digest is trusted already, so retired keys do no harm.
        let finality = finality.verify_since(genesis, 0).ok()?.proof().clone();
        let mut notices = Vec::new();
        for event in &events {
            if let LedgerEvent::Applied(applied) = event {
                let ledger = finality.header.ledger;
                let delivery = block.deliveries().find(|it| applied.is_carried_by(it, ledger))?;
                notices.extend(notices_in(delivery, applied, names));
            }
        }
        let acknowledged = vec![0; finality.header.outbound.len()];
        Some(VerifiedBlock {
            finality,
            block,
            outcomes: Outcomes { events, notices },
            acknowledged,
        })
    }
}

fn notices_in(
    delivery: &Delivery,
    applied: &Applied,
    names: &AccountNames,
) -> impl Iterator<Item = (AccountId, MessageId)> {
    delivery.batch.messages.iter().filter_map(|(sequence, body)| {
        let took_effect =
            applied.sequences.contains(&sequence) && applied.failure(sequence).is_none();
        let body = Body::parse(body).filter(|body| took_effect && body.content.is_notice())?;
        Some((names.resolve(body.to)?, MessageId { lane: delivery.lane(), sequence }))
    })
}
