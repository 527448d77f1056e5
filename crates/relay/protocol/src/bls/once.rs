//! A process-wide memo of pairing checks. It needs the `std` feature.
//!
//! A change of committee shows a node the same few signatures from every ledger at once. Concurrent
//! callers wait for a single check. A claim's digest covers all of its inputs, so no result depends on
//! the memo.

#![cfg_attr(not(feature = "std"), allow(unused_variables))]

#[cfg(feature = "std")]
use {
    alloc::{collections::BTreeMap, sync::Arc},
    std::sync::{Mutex, OnceLock},
};

use crate::Digest;

#[cfg(feature = "std")]
static VERDICTS: Mutex<BTreeMap<Digest, Arc<OnceLock<bool>>>> = Mutex::new(BTreeMap::new());

/// The most entries: the handovers of 1,024 ledgers and the proofs of possession of 1,024 members, twice.
#[cfg(feature = "std")]
const CAPACITY: usize = 4096;

/// Returns the result of `check`, which is not run again for a recent `claim`.
pub(super) fn check_once(claim: Digest, check: impl FnOnce() -> bool) -> bool {
    #[cfg(feature = "std")]
    if let Ok(mut verdicts) = VERDICTS.lock() {
        if verdicts.len() >= CAPACITY {
            verdicts.clear();
        }
        let verdict = verdicts.entry(claim).or_default().clone();
        drop(verdicts);
        return *verdict.get_or_init(check);
    }
    check()
}

#[cfg(all(test, feature = "std"))]
mod tests {
    use core::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;
    use crate::testing::vote_key;

    #[test]
    fn concurrent_callers_share_one_check() {
        let (claim, checks) = (Digest::of(b"shared"), AtomicUsize::new(0));
        let check = || assert!(check_once(claim, || checks.fetch_add(1, Relaxed) == 0));
        std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(check))));
        assert_eq!(checks.into_inner(), 1);
    }

    #[test]
    fn a_remembered_signature_counts_for_no_other_message_or_signer() {
        let (digest, [key, other]) = (Digest::of(b"signed"), [0, 1].map(vote_key));
        let holds = |by: &crate::VoteKey, digest: &Digest, of: &crate::VoteKey| {
            by.sign(&Digest::of(b"signed")).verify_once(digest, &[&of.public_key()]).is_ok()
        };
        assert!(holds(&key, &digest, &key));
        assert!(!holds(&key, &Digest::default(), &key));
        assert!(!holds(&key, &digest, &other) && !holds(&other, &digest, &key));
    }
}
