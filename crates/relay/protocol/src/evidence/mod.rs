//! Evidence: two attestations that no honest signer would both have made (protocol.md, section 8).
//!
//! Only a key's own two signatures name it, and a validator's only within one source, era, epoch and
//! committee, by rules that it can keep from its own journal. So no evidence names an honest
//! validator, whatever a source signs. [`Offence`] lists what evidence can show.
//!
//! [`Evidence`] carries the committee that signed, so its size is bounded. Anybody can invent a
//! committee, so a ledger acts only on those that it has followed. [`OfflineEvidence`] carries the
//! chain from genesis instead.

mod attestation;
mod conflict;
mod offline;
mod search;
mod verified;

pub use attestation::Attestation;
pub use conflict::{ConflictKind, Prefix};
pub use offline::OfflineEvidence;
pub use verified::{Offence, Offender, VerifiedEvidence};

use crate::{
    Checkpoint, Committee, DecodeError, Digest, Encode, Genesis, LedgerId, VerifyError, canonical,
};

/// An accusation. [`Evidence::find`] makes one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// The attestation at the lower height, or either.
    pub first: Attestation,
    /// The other.
    pub second: Attestation,
    /// Why they cannot both be true.
    pub conflict: ConflictKind,
    /// The committee that signed. Two finality proofs have none.
    pub committee: Option<Committee>,
}

canonical!(struct Evidence { first, second, conflict, committee });

impl Evidence {
    /// A digest of every byte.
    pub fn id(&self) -> Digest {
        Digest::tagged("tidewater/evidence/1", &self.to_bytes())
    }

    /// The ledger that the attestations speak of.
    pub fn source(&self) -> LedgerId {
        self.first.checkpoint().source
    }

    /// Whether it is against the source's replicas, and so needs no committee.
    pub fn is_fork(&self) -> bool {
        self.first.is_header() && self.second.is_header()
    }

    /// The first checkpoint that validators signed, which names their era, epoch and committee.
    /// At a fork, the first header's.
    pub fn subject(&self) -> Checkpoint {
        let only_second = self.first.is_header() && !self.second.is_header();
        if only_second { &self.second } else { &self.first }.checkpoint()
    }

    /// Checks the accusation, and names those who are guilty.
    ///
    /// It does **not** show that the committee ever answered for the source. For that, see
    /// [`LightClient::check_evidence`](crate::LightClient::check_evidence) and [`OfflineEvidence`].
    pub fn verify(&self, genesis: &Genesis) -> Result<VerifiedEvidence, VerifyError> {
        self.check_conflict(genesis)?;
        match (&self.first, &self.second, &self.committee) {
            (Attestation::Header(a), Attestation::Header(b), None) => {
                VerifiedEvidence::of_replicas(
                    self,
                    &a.verify(genesis)?,
                    &b.verify(genesis)?,
                    genesis,
                )
            }
            (first, second, Some(committee)) if !self.is_fork() => {
                first.verify(genesis, committee)?;
                second.verify(genesis, committee)?;
                VerifiedEvidence::of_validators(self, committee, genesis)
            }
            _ => Err(DecodeError::Invalid("committee in evidence").into()),
        }
    }

    /// Checks that the two statements conflict, whoever signed them.
    fn check_conflict(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        let (first, second) = (self.first.checkpoint(), self.second.checkpoint());
        genesis.check_network(first.network)?;
        genesis.ledger(first.source)?;
        first.check_lane_count(genesis.ledgers.len())?;
        second.check_lane_count(genesis.ledgers.len())?;
        let holds = self.first.is_comparable(&self.second) && self.conflict.holds(&first, &second);
        holds.then_some(()).ok_or(VerifyError::NoClash)
    }
}
