//! A proposal without the messages of its large deliveries, which relayers bring to every replica.
//!
//! The ledger then orders only "this lane, up to here". Nothing is taken on trust: the filled-in
//! block must still prove itself and have the digest that the leader signed. A replica that cannot
//! fill one in asks for the whole block. See journal/bodies-beside-consensus.md.

use std::ops::Range;

use tidewater_ledger_state::{Block, Item};
use tidewater_protocol::{
    BatchWithProof, Certificate, Delivery, RangeProof, Sequence, Submission, canonical,
};

use crate::mempool::{Mempool, block_limits};

/// Smaller deliveries cost less to repeat than to wait for, so a proposal includes their messages.
pub fn is_large(delivery: &Delivery) -> bool {
    delivery.batch.messages.packed().len() >= tidewater_connector::LARGE_DELIVERY
}

/// A block with some deliveries left out.
#[derive(Debug)]
pub struct CompactBlock {
    rest: Block,
    gaps: Vec<Gap>,
}

/// A delivery but for its messages, and its place among the block's items.
#[derive(Debug)]
struct Gap {
    position: u32,
    certificate: Certificate,
    range: Range<Sequence>,
    proof: RangeProof,
}

canonical!(struct Gap { position, certificate, range, proof });
canonical!(struct CompactBlock { rest, gaps <= block_limits::SUBMISSIONS });

impl CompactBlock {
    /// The outline of a block, unless it would leave nothing out.
    pub(crate) fn of(block: &Block) -> Option<Self> {
        let gap = |(position, item): (u32, &Item)| {
            let delivery = item.delivery().filter(|delivery| is_large(delivery))?;
            let (certificate, proof) = (delivery.certificate.clone(), delivery.batch.proof.clone());
            Some(Gap { position, certificate, range: delivery.range(), proof })
        };
        let gaps: Vec<Gap> = (0..).zip(&block.items).filter_map(gap).collect();
        if gaps.is_empty() {
            return None;
        }
        let mut rest = block.clone();
        rest.items.retain(|item| !item.delivery().is_some_and(is_large));
        Some(Self { rest, gaps })
    }

    /// Whether what it does hold would fit in a block.
    pub(crate) fn fits(&self) -> bool {
        block_limits::fits(&self.rest)
    }

    /// The whole block, if the pool has all that is left out.
    pub(crate) fn fill(&self, pool: &Mempool) -> Option<Block> {
        let run = |gap: &Gap| pool.run(gap.certificate.checkpoint.source, &gap.range);
        let runs: Vec<_> = self.gaps.iter().map(run).collect::<Option<_>>()?;
        let mut block = self.rest.clone();
        for (Gap { position, certificate, proof, .. }, run) in self.gaps.iter().zip(runs) {
            let excerpt = BatchWithProof { messages: run, proof: proof.clone() };
            let delivery =
                Submission::Delivery(Delivery { certificate: certificate.clone(), batch: excerpt });
            block.items.insert(block.items.len().min(*position as usize), delivery.into());
        }
        Some(block)
    }
}
