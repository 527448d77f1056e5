//! The network addresses of validators, and of the replicas of ledgers that joined (protocol.md, section 3).
//!
//! Addresses are not part of a committee. They appear only in genesis, proposals and recoveries, so
//! a relayer that carries a handover cannot alter them, and evidence does not depend on them.

use alloc::collections::BTreeSet;
use alloc::string::String;
use alloc::vec::Vec;

use crate::{Digest, Encode, LedgerInfo, MAX_LEDGERS, MAX_MEMBERS, VerifyError, canonical};

pub(crate) const MAX_ADDRESS: usize = 255;

pub(crate) fn is_valid_endpoint(endpoint: &str) -> bool {
    endpoint.len() <= MAX_ADDRESS && endpoint.bytes().all(|byte| (b' '..=b'~').contains(&byte))
}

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

    /// The digest by which a proposal or a recovery of rules 2 names them.
    pub fn digest(&self) -> Digest {
        Digest::tagged("tidewater/addresses/1", &self.to_bytes())
    }

    /// These addresses after the `update` in a proposal of rules 2 that admits so many ledgers (rule 4.7).
    pub(crate) fn updated(&self, update: &Self, admitted: usize) -> Self {
        let seated = if update.validators.is_empty() { self } else { update };
        let kept = (self.replicas.len() + admitted).saturating_sub(update.replicas.len());
        let replicas = self.replicas.iter().take(kept).chain(&update.replicas).cloned().collect();
        Self { validators: seated.validators.clone(), replicas }
    }

    /// The least update that leads from these addresses to `next` (rule 4.7).
    pub(crate) fn update_to(&self, mut next: Self, members_stay: bool) -> Self {
        if members_stay && next.validators == self.validators {
            next.validators.clear();
        }
        let kept = self.replicas.iter().zip(&next.replicas).take_while(|(a, b)| a == b).count();
        next.replicas.drain(..kept);
        next
    }

    /// Checks that each of so many `members` has a distinct number, and that each of them, and each
    /// replica of `ledgers`, has an endpoint of at most 255 printable ASCII characters (section 3).
    pub fn check(&self, members: usize, ledgers: &[LedgerInfo]) -> Result<(), VerifyError> {
        let is_valid = |it: &String| is_valid_endpoint(it);
        let mut numbers = BTreeSet::new();
        let replicas = ledgers.iter().map(|ledger| ledger.replica_count());
        let fits = self.validators.len() == members
            && self.validators.iter().all(|it| numbers.insert(it.number) && is_valid(&it.endpoint))
            && self.replicas.iter().map(Vec::len).eq(replicas)
            && self.replicas.iter().flatten().all(is_valid);
        fits.then_some(()).ok_or(VerifyError::BadAddresses)
    }
}
