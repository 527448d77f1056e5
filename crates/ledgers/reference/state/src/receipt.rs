//! Proof of one entry, for someone who holds the genesis file and believes no replica.
//! Assumes that fewer than a third of the ledger's replicas lie.

use tidewater_protocol::{
    Encode, Genesis, MemoryTree, RangeProof, SignedHeader, VerifiedHeader, VerifyError, canonical,
    leaf_hash,
};

use crate::{LedgerEvent, event_leaves};

/// A claim that an entry is in a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The block's header, and the replicas' signatures.
    pub signed_header: SignedHeader,
    /// The entry's place in the block.
    pub index: u64,
    /// The entry.
    pub event: LedgerEvent,
    /// From the entry to the header's root.
    pub path: RangeProof,
}

canonical!(struct Receipt { signed_header, index, event, path });

impl Receipt {
    /// Proves the entry at `index` of a block's `entries`. `None` if there is no such entry.
    pub fn build(
        signed_header: &SignedHeader,
        events: &[LedgerEvent],
        index: usize,
    ) -> Option<Self> {
        Self::from_tree(signed_header, events, &event_leaves(events).collect(), index)
    }

    /// Like [`build`](Self::build), for one who keeps the tree of the [`event_leaves`].
    pub fn from_tree(
        signed_header: &SignedHeader,
        events: &[LedgerEvent],
        tree: &MemoryTree,
        index: usize,
    ) -> Option<Self> {
        let event = events.get(index)?.clone();
        let index = index as u64;
        let path = RangeProof::build(tree, index..index + 1, tree.size())?;
        Some(Self { signed_header: signed_header.clone(), index, event, path })
    }

    /// Checks the signatures and the path. The header says on which ledger the entry was made.
    pub fn verify(&self, genesis: &Genesis) -> Result<VerifiedReceipt, VerifyError> {
        self.verify_under(self.signed_header.verify(genesis)?)
    }

    /// Checks the path against a header whose signatures have been checked before.
    pub fn verify_under(
        &self,
        signed_header: VerifiedHeader,
    ) -> Result<VerifiedReceipt, VerifyError> {
        let leaf = leaf_hash(&self.event.to_bytes());
        let place = self.index..self.index.saturating_add(1);
        self.path.verify(place, [leaf], &signed_header.header().entries)?;
        Ok(VerifiedReceipt { signed_header, event: self.event.clone() })
    }
}

/// An entry that is known to be in a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedReceipt {
    signed_header: VerifiedHeader,
    event: LedgerEvent,
}

impl VerifiedReceipt {
    /// The block that holds the entry.
    pub fn signed_header(&self) -> &VerifiedHeader {
        &self.signed_header
    }

    /// The entry.
    pub fn event(&self) -> &LedgerEvent {
        &self.event
    }
}
