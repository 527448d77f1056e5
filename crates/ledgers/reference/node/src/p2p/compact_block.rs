//! Compact blocks: proposals that omit the messages of large deliveries, which relayers upload to
//! every replica.
//!
//! The receiver fills the messages in from its mempool. The result must still pass its range proofs
//! and have the digest that the leader signed. A replica that lacks the messages requests the full
//! block. See journal/decisions/bodies-beside-consensus.md.

use std::ops::Range;

use tidewater_ledger_state::{Block, Item};
use tidewater_protocol::{
    BatchWithProof, Certificate, Delivery, RangeProof, Sequence, Submission, canonical,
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
canonical!(struct CompactBlock { rest, omitted <= BLOCK_SUBMISSIONS });

impl CompactBlock {
    /// The compact form of `block`, or `None` if it has no large delivery.
    pub(crate) fn of(block: &Block) -> Option<Self> {
        let gap = |(position, item): (u32, &Item)| {
            let delivery = item.delivery().filter(|delivery| is_large(delivery))?;
            let (certificate, proof) = (delivery.certificate.clone(), delivery.batch.proof.clone());
            Some(OmittedDelivery { position, certificate, range: delivery.range(), proof })
        };
        let omitted: Vec<OmittedDelivery> = (0..).zip(&block.items).filter_map(gap).collect();
        if omitted.is_empty() {
            return None;
        }
        let mut rest = block.clone();
        rest.items.retain(|item| !item.delivery().is_some_and(is_large));
        Some(Self { rest, omitted })
    }

    /// Whether the items that are present are within the block limits.
    pub(crate) fn fits(&self) -> bool {
        block_limits::fits(&self.rest)
    }

    /// Rebuilds the full block, if the mempool has all of the omitted messages.
    pub(crate) fn fill(&self, mempool: &Mempool) -> Option<Block> {
        let run = |gap: &OmittedDelivery| {
            mempool.submissions.messages(gap.certificate.checkpoint.source, &gap.range)
        };
        let runs: Vec<_> = self.omitted.iter().map(run).collect::<Option<_>>()?;
        let mut block = self.rest.clone();
        for (OmittedDelivery { position, certificate, proof, .. }, run) in
            self.omitted.iter().zip(runs)
        {
            let batch = BatchWithProof { messages: run, proof: proof.clone() };
            let delivery =
                Submission::Delivery(Delivery { certificate: certificate.clone(), batch });
            block.items.insert(block.items.len().min(*position as usize), delivery.into());
        }
        Some(block)
    }
}
