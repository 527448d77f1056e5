//! Compact blocks: proposals that omit the messages of large deliveries, which relayers upload to
//! every replica.
//!
//! The receiver fills the messages in from its mempool. The result must still pass its range proofs
//! and have the digest that the leader signed. A replica that lacks some messages requests the block
//! again with those. See journal/decisions/bodies-beside-consensus.md.

use std::ops::Range;

use parking_lot::Mutex;
use tidewater_ledger_state::{Block, Item};
use tidewater_protocol::{
    BatchWithProof, Certificate, Delivery, Narrow, ProvenDelivery, RangeProof, Sequence,
    Submission, canonical,
};
use tidewater_server::pool::limits::{BLOCK_SUBMISSIONS, is_large};

use crate::mempool::{Mempool, block_limits};

/// A block without the messages of its large deliveries.
#[derive(Debug)]
pub struct CompactBlock {
    rest: Block,
    omitted: Vec<OmittedDelivery>,
}

/// A delivery without its messages, and its position among the block's items.
#[derive(Debug)]
struct OmittedDelivery {
    position: u32,
    certificate: Certificate,
    range: Range<Sequence>,
    proof: RangeProof,
}

canonical!(struct OmittedDelivery { position, certificate, range, proof });
/// The most deliveries in a block.
const MAX_DELIVERIES: usize = BLOCK_SUBMISSIONS + tidewater_protocol::MAX_LEDGERS;

canonical!(struct CompactBlock { rest, omitted <= MAX_DELIVERIES });

impl OmittedDelivery {
    fn find_in(&self, mempool: &Mutex<Mempool>) -> Option<ProvenDelivery> {
        let source = self.certificate.checkpoint.source;
        mempool.lock().submissions.containing(source, &self.range).map(|(proven, _)| proven)
    }
}

impl CompactBlock {
    /// The compact form of `block`, without the large deliveries at the positions that it `may_omit`.
    /// `None` if there is none.
    pub(crate) fn of(block: &Block, may_omit: impl Fn(u32) -> bool) -> Option<Self> {
        let gap = |(position, item): (u32, &Item)| {
            let delivery = item.delivery().filter(|it| is_large(it) && may_omit(position))?;
            let (certificate, proof) = (
                delivery.certificate.narrowed(delivery.lane().destination),
                delivery.batch.proof.clone(),
            );
            Some(OmittedDelivery { position, certificate, range: delivery.range(), proof })
        };
        let omitted: Vec<OmittedDelivery> = (0..).zip(&block.items).filter_map(gap).collect();
        if omitted.is_empty() {
            return None;
        }
        let mut rest = block.clone();
        omitted.iter().rev().for_each(|it| drop(rest.items.remove(it.position as usize)));
        Some(Self { rest, omitted })
    }

    /// Whether the items that are present are within the block limits.
    pub(crate) fn fits(&self) -> bool {
        block_limits::fits(&self.rest)
    }

    /// The positions that the leader may omit when it sends the block again. There are none if it has
    /// done so already, so that the third copy is complete.
    pub(crate) fn held(&self, mempool: &Mutex<Mempool>) -> Vec<u32> {
        let is_first = !self.rest.deliveries().any(is_large);
        let held = self.omitted.iter().filter(|it| is_first && it.find_in(mempool).is_some());
        held.map(|it| it.position).collect()
    }

    /// Rebuilds the full block, if the mempool has all of the omitted messages.
    pub(crate) fn fill(&self, mempool: &Mutex<Mempool>) -> Option<Block> {
        let found: Vec<_> =
            self.omitted.iter().map(|it| it.find_in(mempool)).collect::<Option<_>>()?;
        let mut block = self.rest.clone();
        for (OmittedDelivery { position, certificate, range, proof }, known) in
            self.omitted.iter().zip(found)
        {
            let messages = known.messages().skip_to(range.start).split_at(range.end).0;
            let batch = BatchWithProof { messages, proof: proof.clone() };
            let delivery =
                Submission::Delivery(Delivery { certificate: certificate.clone(), batch });
            block.items.insert(block.items.len().min(*position as usize), delivery.into());
        }
        Some(block)
    }
}
