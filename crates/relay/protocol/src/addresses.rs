//! Validators' numbers and network addresses (protocol.md, section 3).
//!
//! Addresses are not part of a committee. They appear only in genesis, proposals and recoveries, so
//! a relayer that carries a handover cannot alter them, and evidence does not depend on them.

use alloc::collections::BTreeSet;
use alloc::string::String;
use alloc::vec::Vec;

use crate::{Committee, MAX_MEMBERS, VerifyError, canonical};

const MAX_ADDRESS: usize = 255;

/// One validator's number and network address.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Address {
    /// The 7 in `validator/7`. Unlike its index, it stays the same when the committee changes.
    pub number: u16,
    /// The address on which the validator listens, as `host:port`.
    pub endpoint: String,
}

canonical!(struct Address { number, endpoint });

/// One address for each member of a committee, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Addresses(pub Vec<Address>);

canonical!(struct Addresses { 0 <= MAX_MEMBERS });

impl Addresses {
    /// Checks that every member of `committee` has a distinct number, and an endpoint of at most
    /// 255 printable ASCII characters (section 3).
    pub fn check(&self, committee: &Committee) -> Result<(), VerifyError> {
        let is_printable = |it: &str| it.bytes().all(|byte| (b' '..=b'~').contains(&byte));
        let mut numbers = BTreeSet::new();
        let fits = self.0.len() == committee.len()
            && self.0.iter().all(|Address { number, endpoint }| {
                numbers.insert(number) && endpoint.len() <= MAX_ADDRESS && is_printable(endpoint)
            });
        fits.then_some(()).ok_or(VerifyError::BadAddresses)
    }
}
