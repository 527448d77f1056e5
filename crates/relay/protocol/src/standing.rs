//! A ledger's standing: the part of the register that a committee may change after the ledger has
//! joined (protocol.md, section 3).

use alloc::collections::BTreeMap;

use crate::{Digest, LedgerId, MemoryTree, canonical};

/// Whether nodes still serve a ledger (protocol.md, section 7, "Leaving"). No step lowers it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(rename_all = "kebab-case")
)]
pub enum Status {
    /// The ledger takes part.
    #[default]
    Active,
    /// Its peers are closing their lanes.
    Leaving,
    /// Nobody waits for it.
    Gone,
}

canonical!(enum Status { 0 => Active, 1 => Leaving, 2 => Gone });

/// What a committee says of one ledger. The default is that of a ledger that has just joined.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(deny_unknown_fields)
)]
pub struct Standing {
    /// Its status.
    pub status: Status,
    /// The digest of the [`Terms`](crate::Terms) that the committee endorses, or zeros for none.
    pub revision: Digest,
}

canonical!(struct Standing { status, revision });

/// The standings of a register. A ledger that is left out has the default one.
pub type Standings = BTreeMap<LedgerId, Standing>;

/// The leaf of an endorsed revision, under a head's `revisions`.
pub(crate) fn revision_leaf(revision: &Digest) -> Digest {
    Digest::of_parts(&[&[4], &revision.0])
}

/// The Merkle tree over the endorsed revisions of so many `ledgers`.
pub(crate) fn revision_tree(standings: &Standings, ledgers: u16) -> MemoryTree {
    let standing = |ledger| standings.get(&LedgerId(ledger)).copied().unwrap_or_default();
    (0..ledgers).map(|ledger| revision_leaf(&standing(ledger).revision)).collect()
}
