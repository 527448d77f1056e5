//! The network addresses of validators, and of the replicas of ledgers that joined (protocol.md, section 3).
//!
//! Addresses are not part of a committee. They appear only in genesis, proposals and recoveries, so
//! a relayer that carries a handover cannot alter them, and evidence does not depend on them.

use alloc::collections::BTreeSet;
use alloc::string::String;
use alloc::vec::Vec;

use crate::{Committee, MAX_LEDGERS, MAX_MEMBERS, VerifyError, canonical};

pub(crate) const MAX_ADDRESS: usize = 255;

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

/// Where a committee's members and the ledgers that it has added listen.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Addresses {
    /// One address for each member, in order.
    pub validators: Vec<Address>,
    /// For each ledger that was added since genesis, each replica's `host:port`, in order.
    #[cfg_attr(feature = "serde", serde(default, skip_serializing_if = "Vec::is_empty"))]
    pub replicas: Vec<Vec<String>>,
}

canonical!(struct Addresses { validators <= MAX_MEMBERS, replicas <= MAX_LEDGERS });

impl Addresses {
    /// The addresses of a committee that has added no ledger.
    pub fn new(validators: Vec<Address>) -> Self {
        Self { validators, replicas: Vec::new() }
    }

    /// Checks that every member of `committee` has a distinct number, and that every member and
    /// added replica has an endpoint of at most 255 printable ASCII characters (section 3).
    pub fn check(&self, committee: &Committee) -> Result<(), VerifyError> {
        let is_valid = |it: &String| {
            it.len() <= MAX_ADDRESS && it.bytes().all(|byte| (b' '..=b'~').contains(&byte))
        };
        let mut numbers = BTreeSet::new();
        let replicas = committee.added().ledgers.iter().map(|ledger| ledger.replicas.len());
        let fits = self.validators.len() == committee.len()
            && self.validators.iter().all(|it| numbers.insert(it.number) && is_valid(&it.endpoint))
            && self.replicas.iter().map(Vec::len).eq(replicas)
            && self.replicas.iter().flatten().all(is_valid);
        fits.then_some(()).ok_or(VerifyError::BadAddresses)
    }
}
