//! The governors' statement that their ledger made no block for a time (protocol.md, rule 10.8).
//!
//! A dispute otherwise needs a later header of the same era. A ledger that is down, has lost its keys or has
//! begun a new era signs none, so its governors speak for it.

use alloc::vec;
use alloc::vec::Vec;

use crate::recovery::add_approval;
use crate::{
    Checkpoint, Digest, Encode, Epoch, Era, Genesis, Height, LedgerId, MAX_MEMBERS, NetworkId,
    RowLists, Rows, Rules, Signature, SigningKey, TreeHead, VerifyError, canonical,
};

/// An unverified statement that no block of `era` above `height` has a time before `until_ms`.
///
/// It stays true if the ledger runs again, since its later blocks have later times.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Halt {
    /// The network.
    pub network: NetworkId,
    /// The ledger.
    pub source: LedgerId,
    /// The era that the statement is about.
    pub era: Era,
    /// The height of the ledger's last block before the halt.
    pub height: Height,
    /// A time at which the halt had not ended, in Unix milliseconds.
    pub until_ms: u64,
    /// The source's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

canonical!(struct Halt { network, source, era, height, until_ms, approvals <= MAX_MEMBERS });

impl Halt {
    /// The digest that a governor signs.
    pub fn digest(&self) -> Digest {
        let claim = (self.network, self.source, self.era, self.height, self.until_ms);
        Digest::tagged("tidewater/halt/1", &claim.to_bytes())
    }

    /// Adds the approval of the source's governor number `index`.
    pub fn approve(&mut self, index: u16, key: &SigningKey) {
        let signature = key.sign_digest(&self.digest());
        add_approval(&mut self.approvals, index, signature);
    }

    /// Checks that a quorum of the source's governors approved.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        genesis.check_network(self.network)?;
        genesis.keys(self.source)?.verify_governors(&self.digest(), &self.approvals)
    }

    /// The claim in the shape of a checkpoint, with which `TimeFell` can be judged. Its other fields are empty.
    pub(super) fn checkpoint(&self) -> Checkpoint {
        let empty = || vec![TreeHead::empty()];
        let lists = RowLists { outbound: empty(), applied: empty(), adopted: vec![Era(0)] };
        Checkpoint {
            network: self.network,
            source: self.source,
            height: self.height,
            time_ms: self.until_ms,
            block: Digest::default(),
            era: self.era,
            epoch: Epoch(0),
            committee: Digest::default(),
            rows: Rows::new(Rules::TWO, LedgerId(0), lists),
            next: None,
        }
    }
}
