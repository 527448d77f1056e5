//! Remembers the keys whose possession this process has verified, where there is a `std` to do it.
//! A change of committee brings the same keys in dozens of copies, each worth a pairing otherwise.
//! Only what verified is remembered, by its every byte, so no answer depends on the memo.

use crate::{CompactSignature, PublicKey};

#[cfg(feature = "std")]
static POSSESSED: std::sync::Mutex<
    alloc::collections::BTreeMap<[u8; 48], (PublicKey, CompactSignature)>,
> = std::sync::Mutex::new(alloc::collections::BTreeMap::new());

/// The key with these bytes, and the proof of its possession.
pub(crate) fn recall(bytes: &[u8; 48]) -> Option<(PublicKey, CompactSignature)> {
    #[cfg(feature = "std")]
    return POSSESSED.lock().ok()?.get(bytes).copied();
    #[cfg(not(feature = "std"))]
    {
        let _ = bytes;
        None
    }
}

#[cfg_attr(not(feature = "std"), expect(unused_variables))]
pub(crate) fn remember(bytes: [u8; 48], key: PublicKey, proof: CompactSignature) {
    #[cfg(feature = "std")]
    if let Ok(mut possessed) = POSSESSED.lock() {
        if possessed.len() >= 4 * crate::MAX_MEMBERS {
            possessed.clear();
        }
        possessed.insert(bytes, (key, proof));
    }
}
