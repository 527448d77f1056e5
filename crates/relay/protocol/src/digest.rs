//! SHA-256 with domain separation (protocol.md, section 1). Each use outside the Merkle trees has
//! its own tag, so bytes hashed or signed for one purpose are never valid for another.

use alloc::vec::Vec;

use sha2::{Digest as _, Sha256};

use crate::canonical;
use crate::text::hexadecimal;

/// A SHA-256 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 32]);

canonical!(struct Digest(_));
hexadecimal!(Digest, "a hash of 64 hexadecimal digits");

impl Digest {
    /// The hash of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }

    /// The hash of each input. With the feature `simd`, neighbours of equal length are hashed side by
    /// side where the processor can do that.
    pub(crate) fn of_each(inputs: &[impl AsRef<[u8]> + Sync]) -> Vec<Self> {
        #[cfg(feature = "simd")]
        let digests = {
            use commonware_cryptography::{Hasher, Sha256};
            Sha256::hash_many(inputs, &commonware_parallel::Sequential)
                .into_iter()
                .map(|it| Self(it.0))
        };
        #[cfg(not(feature = "simd"))]
        let digests = inputs.iter().map(|input| Self::of(input.as_ref()));
        digests.collect()
    }

    /// The hash of `parts`, one after another.
    #[inline]
    pub fn of_parts(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        parts.iter().for_each(|part| hasher.update(part));
        Self(hasher.finalize().into())
    }

    /// The hash of the tag's length in one byte, the tag, and `bytes`.
    pub fn tagged(tag: impl AsRef<[u8]>, bytes: &[u8]) -> Self {
        let tag = tag.as_ref();
        // The Merkle tree's inputs start with the bytes 0 and 1, so a tag may not have those
        // lengths.
        assert!((2..256).contains(&tag.len()), "a tag has 2 to 255 bytes");
        Self::of_parts(&[&[tag.len() as u8], tag, bytes])
    }
}

impl AsRef<[u8]> for Digest {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
