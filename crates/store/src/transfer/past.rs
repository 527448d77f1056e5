//! A height from a peer's history, and how it is checked without executing it.
//! Assumes that an honest replica votes for no block with a delivery that does not prove itself.

use tidewater_books::{AccountId, Applied, Block, Body, Entry, Item, entries_head};
use tidewater_proof::{Delivery, Digest, Finality, Genesis, MessageId, canonical};

use crate::history::{Fetched, Outcomes};

/// A sealed block and what it did, as a peer tells it.
#[derive(Clone, Debug)]
pub struct Past {
    /// Its header, signed.
    pub finality: Finality,
    /// Its outcomes.
    pub entries: Vec<Entry>,
    /// The block.
    pub block: Block,
}

canonical!(struct Past { finality, entries, block });

impl Past {
    /// Checks every byte against the digest of a header that is already trusted.
    /// No header commits to the notices, so they are worked out from the messages.
    pub(super) fn verify(self, trusted: &Digest, genesis: &Genesis) -> Option<Fetched> {
        let Self { finality, entries, block } = self;
        let proves = |delivery: &Delivery| {
            delivery.excerpt.verify_under(&delivery.certificate.checkpoint).is_ok()
        };
        let is_true = finality.header.digest() == *trusted
            && finality.header.block == block.digest()
            && finality.header.entries == entries_head(&entries)
            && finality.verify(genesis).is_ok()
            && deliveries(&block).all(proves);
        if !is_true {
            return None;
        }
        let mut notices = Vec::new();
        for entry in &entries {
            if let Entry::Applied(applied) = entry {
                let delivery =
                    deliveries(&block).find(|delivery| carries(delivery, applied, &finality))?;
                notices.extend(notices_in(delivery, applied));
            }
        }
        let acknowledged = vec![0; finality.header.outbound.len()];
        Some(Fetched { finality, block, outcomes: Outcomes { entries, notices }, acknowledged })
    }
}

fn deliveries(block: &Block) -> impl Iterator<Item = &Delivery> {
    block.items.iter().filter_map(Item::delivery)
}

/// A block may also hold deliveries under false checkpoints, which execution skipped.
fn carries(delivery: &Delivery, applied: &Applied, finality: &Finality) -> bool {
    let (lane, range) = (delivery.lane(), delivery.range());
    (lane.source, lane.destination) == (applied.source, finality.header.ledger)
        && delivery.certificate.checkpoint.lane(lane.destination) == Some(&applied.head)
        && range.start <= applied.sequences.start
        && applied.sequences.end <= range.end
}

fn notices_in(
    delivery: &Delivery,
    applied: &Applied,
) -> impl Iterator<Item = (AccountId, MessageId)> {
    delivery.excerpt.run.iter().filter_map(|(sequence, body)| {
        let took_effect =
            applied.sequences.contains(&sequence) && applied.refusal(sequence).is_none();
        let body = Body::parse(body).filter(|body| took_effect && body.content.is_notice())?;
        Some((body.to, MessageId { lane: delivery.lane(), sequence }))
    })
}
