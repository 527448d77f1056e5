//! The receipt: a Merkle proof of one event under a signed header (ledger.md, "Entries and
//! receipts").
//!
//! Verifying it needs only the genesis file. It assumes that fewer than a third of the ledger's
//! replicas are Byzantine.

use tidewater_protocol::{
    Encode, Genesis, MemoryTree, RangeProof, SignedHeader, VerifiedHeader, VerifyError, canonical,
    leaf_hash,
};

use crate::{LedgerEvent, event_leaves};

/// An unverified proof that an event is in a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The block's header, and the replicas' signatures.
    pub signed_header: SignedHeader,
    /// The event's index in the block.
    pub index: u64,
    /// The event.
    pub event: LedgerEvent,
    /// The Merkle proof from the event to the header's root.
    pub path: RangeProof,
}

canonical!(struct Receipt { signed_header, index, event, path });

impl Receipt {
    /// Builds the receipt for the event at `index` of a block's `events`. `None` if there is no
    /// such event.
    pub fn build(
        signed_header: &SignedHeader,
        events: &[LedgerEvent],
        index: usize,
    ) -> Option<Self> {
        Self::from_tree(signed_header, events, &event_leaves(events).collect(), index)
    }

    /// Like [`build`](Self::build), for a caller that already has the tree of the [`event_leaves`].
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

    /// Verifies the signatures and the Merkle proof. The caller must check which ledger the header
    /// names.
    pub fn verify(&self, genesis: &Genesis) -> Result<VerifiedReceipt, VerifyError> {
        self.verify_under(self.signed_header.verify(genesis)?)
    }

    /// Verifies the Merkle proof against a header that is already verified.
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

/// An event that is proved to be in a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedReceipt {
    signed_header: VerifiedHeader,
    event: LedgerEvent,
}

impl VerifiedReceipt {
    /// The header of the block that holds the event.
    pub fn signed_header(&self) -> &VerifiedHeader {
        &self.signed_header
    }

    /// The event.
    pub fn event(&self) -> &LedgerEvent {
        &self.event
    }
}
