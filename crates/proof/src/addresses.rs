//! Where a committee's members listen. Addresses are not part of a committee: they travel only in
//! genesis, proposals and recoveries, so a relayer that carries a handover cannot alter them.

use alloc::string::String;
use alloc::vec::Vec;

use crate::{Committee, MAX_MEMBERS, Refusal, canonical};

const MAX_ADDRESS: usize = 255;

/// One `host:port` for each seat of a committee.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Addresses(pub Vec<String>);

canonical!(struct Addresses { 0 <= MAX_MEMBERS });

impl Addresses {
    /// Checks that every seat of `committee` has one, of at most 255 printable ASCII characters.
    pub fn check(&self, committee: &Committee) -> Result<(), Refusal> {
        let is_printable = |it: &String| it.bytes().all(|byte| (b' '..=b'~').contains(&byte));
        let fits = self.0.len() == committee.len()
            && self.0.iter().all(|it| it.len() <= MAX_ADDRESS && is_printable(it));
        fits.then_some(()).ok_or(Refusal::BadAddresses)
    }
}
