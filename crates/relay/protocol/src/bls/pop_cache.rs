//! A process-wide cache of verified proofs of possession. It needs the `std` feature.
//!
//! A committee change brings dozens of copies of the same keys. Only valid proofs are cached, and
//! are compared in all of their bytes, so no result depends on the cache.

#![cfg_attr(not(feature = "std"), allow(unused_variables))]

#[cfg(feature = "std")]
use {alloc::collections::BTreeMap, std::sync::Mutex};

use super::{CompactSignature, PublicKey};
use crate::VerifyingKey;

/// A BLS key, its batch key, and the proof of possession that covers both.
type Possessed = (PublicKey, VerifyingKey, CompactSignature);

#[cfg(feature = "std")]
static POSSESSED: Mutex<BTreeMap<[u8; 48], Possessed>> = Mutex::new(BTreeMap::new());

/// The most entries: four of the largest committees.
#[cfg(feature = "std")]
const CAPACITY: usize = 4096;

/// The verified proof of possession of the key with these bytes, if it is cached.
pub(crate) fn recall(bytes: &[u8; 48]) -> Option<Possessed> {
    #[cfg(feature = "std")]
    return POSSESSED.lock().ok()?.get(bytes).copied();
    #[cfg(not(feature = "std"))]
    None
}

pub(crate) fn remember(bytes: [u8; 48], verified: Possessed) {
    #[cfg(feature = "std")]
    if let Ok(mut possessed) = POSSESSED.lock() {
        if possessed.len() >= CAPACITY {
            possessed.clear();
        }
        possessed.insert(bytes, verified);
    }
}
