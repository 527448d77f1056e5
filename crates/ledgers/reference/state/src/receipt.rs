//! Proof of one entry, for someone who holds the genesis file and believes no replica.
//! Assumes that fewer than a third of the ledger's replicas lie.

use tidewater_protocol::{
    Encode, Genesis, MemoryTree, RangeProof, SignedHeader, VerifiedHeader, VerifyError, canonical,
    leaf_hash,
};

use crate::{LedgerEvent, entry_leaves};

/// A claim that an entry is in a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The block's header, and the replicas' signatures.
    pub finality: SignedHeader,
    /// The entry's place in the block.
    pub index: u64,
    /// The entry.
    pub entry: LedgerEvent,
    /// From the entry to the header's root.
    pub path: RangeProof,
}

canonical!(struct Receipt { finality, index, entry, path });

impl Receipt {
    /// Proves the entry at `index` of a block's `entries`. `None` if there is no such entry.
    pub fn build(finality: &SignedHeader, entries: &[LedgerEvent], index: usize) -> Option<Self> {
        Self::from_tree(finality, entries, &entry_leaves(entries).collect(), index)
    }

    /// Like [`build`](Self::build), for one who keeps the tree of the [`entry_leaves`].
    pub fn from_tree(
        finality: &SignedHeader,
        entries: &[LedgerEvent],
        tree: &MemoryTree,
        index: usize,
    ) -> Option<Self> {
        let entry = entries.get(index)?.clone();
        let index = index as u64;
        let path = RangeProof::build(tree, index..index + 1, tree.size())?;
        Some(Self { finality: finality.clone(), index, entry, path })
    }

    /// Checks the signatures and the path. The header says on which ledger the entry was made.
    pub fn verify(&self, genesis: &Genesis) -> Result<Confirmed, VerifyError> {
        self.verify_under(self.finality.verify(genesis)?)
    }

    /// Checks the path against a header whose signatures have been checked before.
    pub fn verify_under(&self, finality: VerifiedHeader) -> Result<Confirmed, VerifyError> {
        let leaf = leaf_hash(&self.entry.to_bytes());
        let place = self.index..self.index.saturating_add(1);
        self.path.verify(place, [leaf], &finality.header().entries)?;
        Ok(Confirmed { finality, entry: self.entry.clone() })
    }
}

/// An entry that is known to be in a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Confirmed {
    finality: VerifiedHeader,
    entry: LedgerEvent,
}

impl Confirmed {
    /// The block that holds the entry.
    pub fn finality(&self) -> &VerifiedHeader {
        &self.finality
    }

    /// The entry.
    pub fn entry(&self) -> &LedgerEvent {
        &self.entry
    }
}
