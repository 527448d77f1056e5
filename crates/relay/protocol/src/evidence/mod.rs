//! Evidence of misbehaviour: two attestations that no honest signer would both have made
//! (protocol.md, section 8).
//!
//! Evidence names a key only for two of its own signatures. For a validator, both must be of one
//! source, era, epoch and committee, and break a rule that its write-ahead log lets it keep. So no
//! evidence names an honest validator, whatever a source signs. [`Offence`] lists what evidence can
//! show.
//!
//! [`Evidence`] includes the committee that signed, so its size is bounded. Anybody can invent a
//! committee, so a ledger acts only on those that its light client has trusted. [`OfflineEvidence`]
//! includes the handovers from genesis instead. [`RivalChanges`] convicts a committee that chose two
//! successors.

mod attestation;
mod conflict;
mod file;
mod offline;
mod rival_changes;
mod search;
mod verified;

pub use attestation::Attestation;
pub use conflict::{ConflictKind, Prefix};
pub use file::EvidenceFile;
pub use offline::OfflineEvidence;
pub use rival_changes::RivalChanges;
pub use verified::{Offence, Offender, VerifiedEvidence};

use crate::{
    Checkpoint, Committee, DecodeError, Digest, Encode, Genesis, LedgerId, VerifyError, canonical,
};

/// Unverified evidence. [`Evidence::find`] builds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// The attestation at the lower height, or either if the heights are equal.
    pub first: Attestation,
    /// The other attestation.
    pub second: Attestation,
    /// How the two attestations conflict.
    pub conflict: ConflictKind,
    /// The committee that signed, or `None` for two signed headers.
    pub committee: Option<Committee>,
}

canonical!(struct Evidence { first, second, conflict, committee });

impl Evidence {
    /// A digest of the whole encoding.
    pub fn id(&self) -> Digest {
        Digest::tagged("tidewater/evidence/1", &self.to_bytes())
    }

    /// The ledger that the attestations are about.
    pub fn source(&self) -> LedgerId {
        self.first.checkpoint().source
    }

    /// Whether both attestations are signed headers. Such evidence accuses the source's replicas,
    /// and needs no committee.
    pub fn is_fork(&self) -> bool {
        self.first.is_header() && self.second.is_header()
    }

    /// The first checkpoint that validators signed, which names their era, epoch and committee. For
    /// a fork, the first header's checkpoint.
    pub fn subject(&self) -> Checkpoint {
        let only_second = self.first.is_header() && !self.second.is_header();
        if only_second { &self.second } else { &self.first }.checkpoint()
    }

    /// Verifies the evidence, and names the offenders.
    ///
    /// This does **not** show that the committee was ever the source's. For that, see
    /// [`LightClient::check_evidence`](crate::LightClient::check_evidence) and [`OfflineEvidence`].
    pub fn verify(&self, genesis: &Genesis) -> Result<VerifiedEvidence, VerifyError> {
        self.check_conflict(genesis)?;
        match (&self.first, &self.second, &self.committee) {
            // Section 8, rule 2: two signed headers are both valid, and have no committee.
            (Attestation::Header(a), Attestation::Header(b), None) => {
                VerifiedEvidence::of_replicas(
                    self,
                    &a.verify(genesis)?,
                    &b.verify(genesis)?,
                    genesis,
                )
            }
            // Section 8, rule 3: otherwise there is a committee, and both attestations are valid.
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
        // Section 8, rule 1: both are about one source of this network, with lists of a plausible
        // length.
        genesis.check_network(first.network)?;
        genesis.ledger(first.source)?;
        for it in [&first, &second] {
            it.check_lane_count(genesis.plausible_lane_count(first.source, it.outbound.len()))?;
        }
        // Section 8, rules 1 and 3: they may be compared, and the claimed conflict holds.
        let holds = self.first.is_comparable(&self.second) && self.conflict.holds(&first, &second);
        holds.then_some(()).ok_or(VerifyError::NoClash)
    }
}
