//! SHA-256 with domain separation (protocol.md, section 1). Each use outside the Merkle trees has
//! its own tag, so bytes hashed or signed for one purpose are never valid for another.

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
