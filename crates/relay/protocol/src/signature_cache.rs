//! Remembers the proofs of possession and the batch votes that this process has verified, where
//! there is a `std` to do it. A change of committee brings the same keys in dozens of copies, and
//! one batch vote is in a certificate of every source, from every relayer.
//! Only what verified is remembered, by its every byte, so no answer depends on the memo.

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

/// What was verified about the key with these bytes.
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

/// Removes the claims that are known to be true.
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
