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
mod halt;
mod offline;
mod rival_changes;
mod search;
mod verified;

pub use attestation::Attestation;
pub use conflict::{ConflictKind, Prefix};
pub use file::EvidenceFile;
pub use halt::Halt;
pub use offline::OfflineEvidence;
pub use rival_changes::RivalChanges;
pub use verified::{Offence, Offender, VerifiedEvidence};

use alloc::vec::Vec;

use crate::{
    Checkpoint, Decode, DecodeError, Digest, Encode, Genesis, InFile, LedgerId, Narrow, Reader,
    Rules, Signers, VerifyError, Versioned,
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
    /// The committee that signed, or `None` for two signed headers. Across a switch, the earlier one.
    pub committee: Option<Signers>,
}

/// Writes two attestations, with only the rows that `conflict` compares, and then the conflict.
fn encode_clash(both: [&Attestation; 2], conflict: &ConflictKind, out: &mut Vec<u8>) {
    for attestation in both {
        let source = attestation.checkpoint().source;
        attestation.narrowed(conflict.peer(source).unwrap_or(source)).encode(out);
    }
    conflict.encode(out);
}

/// The later of the rules of two attestations.
fn rules_of(first: &Attestation, second: &Attestation) -> Rules {
    first.checkpoint().rules().max(second.checkpoint().rules())
}

/// The attestations' tags show the form, so there is only one encoding.
impl Encode for Evidence {
    fn encode(&self, out: &mut Vec<u8>) {
        encode_clash([&self.first, &self.second], &self.conflict, out);
        self.committee.as_ref().map(|it| InFile(self.rules(), it)).encode(out);
    }
}

impl Decode for Evidence {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (first, second, conflict) = reader.read()?;
        let rules = rules_of(&first, &second);
        let committee = reader.read::<bool>()?.then(|| reader.in_file(rules)).transpose()?;
        Ok(Self { first, second, conflict, committee })
    }
}

impl Versioned for Evidence {
    fn rules(&self) -> Rules {
        rules_of(&self.first, &self.second)
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        self.encode(out);
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let evidence = Self::decode(reader)?;
        (evidence.rules() == rules)
            .then_some(evidence)
            .ok_or(DecodeError::Invalid("form of evidence"))
    }
}

impl Evidence {
    /// A digest of the whole encoding.
    pub fn id(&self) -> Digest {
        let is_old = self.rules() == Rules::ONE;
        Digest::tagged(
            if is_old { "tidewater/evidence/1" } else { "tidewater/evidence/2" },
            &self.to_bytes(),
        )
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

    /// Whether exactly one attestation is the source's own, so that it contradicts its validators.
    pub fn is_dispute(&self) -> bool {
        self.first.is_by_source() != self.second.is_by_source()
    }

    /// The first checkpoint that validators signed, which names their era, epoch and committee. For
    /// a fork, the first header's checkpoint. Across a switch, that of the earlier epoch.
    pub fn subject(&self) -> Checkpoint {
        let only_second = self.first.is_by_source() && !self.second.is_by_source();
        let is_second = only_second || self.second.is_before_switch(&self.first);
        if is_second { &self.second } else { &self.first }.checkpoint()
    }

    /// If the evidence is across a switch, the digest of the committee that follows the subject's.
    pub fn successor(&self) -> Option<Digest> {
        let mut orders = [(&self.first, &self.second), (&self.second, &self.first)].into_iter();
        orders.find(|(a, b)| a.is_before_switch(b)).map(|(_, later)| later.checkpoint().committee)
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
                    &a.verify_narrowed(genesis)?,
                    &b.verify_narrowed(genesis)?,
                    genesis,
                )
            }
            // Section 8, rule 3: otherwise there is a committee, and both attestations are valid.
            (first, second, Some(committee)) if !self.is_fork() => {
                // Rule 10.4: the later committee is the one that a switch makes of the earlier.
                let switched = self.successor().map(|_| committee.switched(&genesis.register));
                if switched.as_ref().map(Signers::digest) != self.successor() {
                    return Err(VerifyError::NoClash);
                }
                for (it, other) in [(first, second), (second, first)] {
                    let later = switched.as_ref().filter(|_| other.is_before_switch(it));
                    it.verify(genesis, later.unwrap_or(committee))?;
                }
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
        // Rule 10.8: a halt has no rows, comes first, and contradicts only the time of a higher block.
        let is_halt = matches!(self.first, Attestation::Halt(_));
        if matches!(self.second, Attestation::Halt(_))
            || (is_halt && self.conflict != ConflictKind::TimeFell)
        {
            return Err(VerifyError::NoClash);
        }
        for it in [&first, &second].into_iter().skip(is_halt.into()) {
            it.check_lane_count(genesis.plausible_lane_count(first.source, it.ledgers()))?;
            // Rule 10.2: there is no row that the conflict does not compare.
            if it.opening().is_some() && self.conflict.peer(first.source).is_none() {
                return Err(DecodeError::Invalid("row in evidence").into());
            }
        }
        // Section 8, rules 1 and 3: they may be compared, and the claimed conflict holds.
        let holds = self.first.is_comparable(&self.second) && self.conflict.holds(&first, &second);
        holds.then_some(()).ok_or(VerifyError::NoClash)
    }
}
