//! A process-wide cache of verified proofs of possession and batch votes. It needs the `std`
//! feature.
//!
//! A committee change brings dozens of copies of the same keys, and one batch vote appears in every
//! source's certificate from every relayer. Only valid entries are cached, keyed by all of their
//! bytes, so no result depends on the cache.

#![cfg_attr(not(feature = "std"), allow(unused_variables, clippy::ptr_arg))]

use alloc::vec::Vec;
#[cfg(feature = "std")]
use {
    alloc::collections::{BTreeMap, BTreeSet},
    std::sync::Mutex,
};

use crate::batch_vote::Claim;
use crate::{CompactSignature, PublicKey, VerifyingKey};

/// A BLS key, its batch key, and the proof of possession that covers both.
type Possessed = (PublicKey, VerifyingKey, CompactSignature);

#[cfg(feature = "std")]
static POSSESSED: Mutex<BTreeMap<[u8; 48], Possessed>> = Mutex::new(BTreeMap::new());

/// Two generations of verified batch votes, the newer first.
#[cfg(feature = "std")]
static VERIFIED: Mutex<[BTreeSet<Claim>; 2]> = Mutex::new([BTreeSet::new(), BTreeSet::new()]);

/// How many entries each map holds.
#[cfg(feature = "std")]
const CAPACITY: usize = 4 * crate::MAX_MEMBERS;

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

/// Removes from `claims` the signatures that are cached as valid.
pub(crate) fn drop_verified(claims: &mut Vec<Claim>) {
    #[cfg(feature = "std")]
    if let Ok(generations) = VERIFIED.lock() {
        claims.retain(|claim| !generations.iter().any(|it| it.contains(claim)));
    }
}

pub(crate) fn remember_verified(claims: Vec<Claim>) {
    #[cfg(feature = "std")]
    if let Ok(mut generations) = VERIFIED.lock() {
        if generations[0].len() >= CAPACITY {
            generations[1] = core::mem::take(&mut generations[0]);
        }
        generations[0].extend(claims);
    }
}
