//! Revisions, by which a ledger's governors replace its keys (protocol.md, section 6, "Keys").
//!
//! A revision is the governors' half of a replacement. The other half is a committee's endorsement.

use alloc::vec::Vec;

use crate::{
    Digest, Encode, LedgerId, LedgerInfo, LedgerKeys, MAX_MEMBERS, NetworkId, Signature,
    VerifyError, canonical,
};

/// What a ledger's governors sign in a revision.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(deny_unknown_fields)
)]
pub struct Terms {
    /// The ledger.
    pub ledger: LedgerId,
    /// The digest of its entry, since a recovery may give its id to another ledger.
    pub entry: Digest,
    /// The revision's number. The entry's own keys are revision 0.
    pub number: u32,
    /// The keys.
    pub keys: LedgerKeys,
    /// The digest of the recovery that began the ledger's era, or zeros. That recovery stays valid,
    /// although the governors who signed it may be retired.
    pub recovery: Digest,
    /// The least serial number of a grant that is still valid.
    pub min_grant: u64,
    /// Whether the ledger is leaving the network.
    pub is_leaving: bool,
}

canonical!(struct Terms { ledger, entry, number, keys, recovery, min_grant, is_leaving });

impl Terms {
    /// Revision 0 of the ledger with this `entry`.
    pub fn first(ledger: LedgerId, entry: &LedgerInfo) -> Self {
        let (number, recovery, min_grant, is_leaving) = Default::default();
        let (entry, keys) = (entry.digest(), entry.first_keys.clone());
        Self { ledger, entry, number, keys, recovery, min_grant, is_leaving }
    }

    /// The digest that the outgoing governors sign, and by which a committee endorses the revision.
    pub fn digest(&self, network: NetworkId) -> Digest {
        Digest::tagged("tidewater/revision/1", &(network, self).to_bytes())
    }

    /// The digest that the incoming governors sign.
    pub fn acceptance(&self, network: NetworkId) -> Digest {
        Digest::tagged("tidewater/revision-acceptance/1", &self.digest(network).0)
    }

    /// Checks that these terms may come after `earlier`, whoever signs them.
    pub fn check_follows(&self, earlier: &Self) -> Result<(), VerifyError> {
        let (ledger, found, current) = (earlier.ledger, self.number, earlier.number);
        // Rule 5.1: both are of one ledger, and of one entry under its id.
        if (self.ledger, self.entry) != (ledger, earlier.entry) {
            return Err(VerifyError::WrongLedger { found: self.ledger, expected: ledger });
        }
        // Rule 5.2: the numbers are consecutive.
        match found.saturating_sub(current) {
            0 => return Err(VerifyError::StaleRevision { ledger, found, current }),
            1 => {}
            _ => return Err(VerifyError::RevisionAhead { ledger, found, current }),
        }
        // Rule 5.3: the keys are sound, the number of replicas stays, and nothing is taken back.
        let is_sound = self.keys.is_sound()
            && self.keys.replicas.len() == earlier.keys.replicas.len()
            && self.min_grant >= earlier.min_grant
            && (self.is_leaving || !earlier.is_leaving);
        is_sound.then_some(()).ok_or(VerifyError::UnsoundRevision { ledger })
    }
}

/// Terms with their unverified signatures.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(deny_unknown_fields)
)]
pub struct Revision {
    /// The terms.
    pub terms: Terms,
    /// The outgoing governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
    /// The same for the incoming governors.
    pub acceptances: Vec<(u16, Signature)>,
}

canonical!(struct Revision { terms, approvals <= MAX_MEMBERS, acceptances <= MAX_MEMBERS });

impl Revision {
    /// A revision that nobody has signed yet.
    pub fn new(terms: Terms) -> Self {
        Self { terms, approvals: Vec::new(), acceptances: Vec::new() }
    }

    /// Checks that it follows the `earlier` terms (rules 5.1 to 5.5).
    pub fn verify(&self, network: NetworkId, earlier: &Terms) -> Result<(), VerifyError> {
        let Self { terms, approvals, acceptances } = self;
        terms.check_follows(earlier)?;
        // Rule 5.4: a quorum of the outgoing governors approved.
        earlier.keys.verify_governors(&terms.digest(network), approvals)?;
        // Rule 5.5: a quorum of the incoming ones accepted, so no mistyped key locks them out.
        terms.keys.verify_governors(&terms.acceptance(network), acceptances)
    }
}
