//! A process-wide cache of verified batch votes. It needs the `std` feature.
//!
//! One batch vote appears in every source's certificate from every relayer. Only valid signatures
//! are cached, keyed by all of their bytes, so no result depends on the cache.

#![cfg_attr(not(feature = "std"), allow(unused_variables, clippy::ptr_arg))]

use alloc::vec::Vec;
#[cfg(feature = "std")]
use {alloc::collections::BTreeSet, std::sync::Mutex};

use crate::{Digest, Signature, VerifyingKey};

/// An unverified signature: the signed digest, the key and the signature. In this order, the votes of
/// one batch are neighbours in the cache.
pub(crate) type Claim = (Digest, VerifyingKey, Signature);

/// Two generations of verified batch votes, the newer first.
#[cfg(feature = "std")]
static VERIFIED: Mutex<[BTreeSet<Claim>; 2]> = Mutex::new([BTreeSet::new(), BTreeSet::new()]);

/// How many entries each generation holds.
#[cfg(feature = "std")]
const CAPACITY: usize = 4 * crate::MAX_MEMBERS;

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
