//! Evidence: two attestations that no honest signer would both have made, checkable from genesis.
//!
//! Only a key's own two signatures name it, and a validator's only within one source, era, epoch and
//! committee, by rules that it can keep from its own journal. So no evidence names an honest
//! validator, whatever a source signs. [`Offence`] lists what evidence can show.

mod attestation;
mod clash;
mod conviction;
mod search;

pub use attestation::Attestation;
pub use clash::{Clash, Prefix};
pub use conviction::{Conviction, Culprit, Offence};

use crate::{
    Chain, Checkpoint, Digest, Encode, Genesis, LedgerId, Malformed, Refusal, Term, canonical,
};

/// An accusation. [`Evidence::find`] makes one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// The attestation at the lower height, or either.
    pub first: Attestation,
    /// The other.
    pub second: Attestation,
    /// Why they cannot both be true.
    pub clash: Clash,
    /// What leads to the committee that signed. Empty for two finality proofs.
    pub chain: Chain,
}

canonical!(struct Evidence { first, second, clash, chain });

impl Evidence {
    /// A digest of every byte.
    pub fn id(&self) -> Digest {
        Digest::tagged("tidewater/evidence/1", &self.to_bytes())
    }

    /// The ledger that the attestations speak of.
    pub fn source(&self) -> LedgerId {
        self.first.checkpoint().source
    }

    /// The first checkpoint that validators signed, or else the first header's.
    fn subject(&self) -> Checkpoint {
        let only_second = self.first.is_finality() && !self.second.is_finality();
        if only_second { &self.second } else { &self.first }.checkpoint()
    }

    /// Checks the accusation, and names those who are guilty.
    pub fn verify(&self, genesis: &Genesis) -> Result<Conviction, Refusal> {
        let (first, second) = (self.first.checkpoint(), self.second.checkpoint());
        genesis.check_network(first.network)?;
        first.check_lane_count(genesis.ledgers.len())?;
        second.check_lane_count(genesis.ledgers.len())?;
        if !self.first.is_comparable(&self.second) || !self.clash.holds(&first, &second) {
            return Err(Refusal::NoClash);
        }
        if let (Attestation::Finality(a), Attestation::Finality(b)) = (&self.first, &self.second) {
            if self.chain != Chain::EMPTY {
                return Err(Malformed::Invalid("handovers in evidence against replicas").into());
            }
            return Conviction::of_replicas(
                self,
                &a.verify(genesis)?,
                &b.verify(genesis)?,
                genesis,
            );
        }
        let term = Term::reached(genesis, first.source, &self.chain)?;
        if (term.era(), term.epoch()) != (first.era, self.subject().epoch) {
            return Err(Malformed::Invalid("handovers that end in another era or epoch").into());
        }
        self.first.verify(genesis, term.committee())?;
        self.second.verify(genesis, term.committee())?;
        Conviction::of_validators(self, &term, genesis)
    }
}
