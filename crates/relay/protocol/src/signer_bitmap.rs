//! The bitmap that says which members signed a certificate (protocol.md, section 5).

use alloc::vec;
use alloc::vec::Vec;

use crate::{MAX_MEMBERS, Signers, ValidatorIndex, VerifyError, canonical};

/// A set of committee members: member `i` is bit `i % 8` of byte `i / 8`, least significant first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignerBitmap(pub Vec<u8>);

canonical!(struct SignerBitmap { 0 <= MAX_MEMBERS / 8 });

impl SignerBitmap {
    /// The empty set, for a committee of so many members.
    pub fn none(signers: usize) -> Self {
        Self(vec![0; signers.div_ceil(8)])
    }

    /// Adds `signer`. Returns false if it is out of range or already present.
    pub fn insert(&mut self, signer: ValidatorIndex) -> bool {
        let fresh = !self.contains(signer);
        self.0.get_mut(signer.index() / 8).map(|byte| *byte |= 1 << (signer.0 % 8)).is_some()
            && fresh
    }

    /// Whether `signer` is in the set.
    pub fn contains(&self, signer: ValidatorIndex) -> bool {
        self.0.get(signer.index() / 8).is_some_and(|byte| byte >> (signer.0 % 8) & 1 == 1)
    }

    /// How many members are in the set.
    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Checks that this is a bitmap for `committee`, with a quorum's bits set.
    pub(crate) fn check_quorum(&self, committee: &Signers) -> Result<(), VerifyError> {
        // Section 5: the bitmap has one bit for each member, rounded up to whole bytes.
        let (found, expected) = (self.0.len(), committee.len().div_ceil(8));
        if found != expected {
            return Err(VerifyError::BitmapLength { found, expected });
        }
        // Section 5: at least a quorum signed.
        let (found, needed) = (self.count(), committee.quorum());
        (found >= needed).then_some(()).ok_or(VerifyError::TooFewSigners { found, needed })
    }

    /// The signers, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> {
        (0..=u16::MAX)
            .take(self.0.len() * 8)
            .map(ValidatorIndex)
            .filter(|&signer| self.contains(signer))
    }
}
