//! Which committee answers for a source, and from which height: exactly one, with no grace period.
//! Assumes that retired committees erased their keys: one who follows handovers from genesis
//! trusts each committee until it has seen that committee's handover.

use crate::{
    Authority, Certificate, Certified, Checkpoint, Committee, Epoch, Genesis, Handover, Height,
    LedgerId, NetworkId, Recovery, Refusal, canonical,
};

/// One epoch of one source. Its decoder is for reading back one's own state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Term {
    network: NetworkId,
    /// How many ledgers the network has.
    ledgers: u16,
    source: LedgerId,
    min_committee: u16,
    epoch: Epoch,
    committee: Committee,
    began: Option<Height>,
    recovered: Option<Height>,
}

canonical!(struct Term { network, ledgers, source, min_committee, epoch, committee, began, recovered });

impl Term {
    /// Epoch 0 of `source`.
    pub fn first(genesis: &Genesis, source: LedgerId) -> Self {
        let (network, committee) = (genesis.network, genesis.committee.clone());
        let min_committee = genesis.min_committee;
        Self {
            network,
            ledgers: genesis.ledgers.len() as u16,
            source,
            min_committee,
            epoch: Epoch(0),
            committee,
            began: None,
            recovered: None,
        }
    }

    /// The term that `handovers` lead to. Only the first may be a recovery, which needs no past.
    pub fn reached(
        genesis: &Genesis,
        source: LedgerId,
        handovers: &[Handover],
    ) -> Result<Self, Refusal> {
        genesis.ledger(source)?;
        let first = Self::first(genesis, source);
        let (start, rest) = match handovers {
            [decree, rest @ ..] if decree.is_decreed() => (first.recover(decree, genesis)?, rest),
            all => (first, all),
        };
        rest.iter().try_fold(start, |term, handover| term.follow(handover))
    }

    /// The network.
    pub fn network(&self) -> NetworkId {
        self.network
    }

    /// The ledger.
    pub fn source(&self) -> LedgerId {
        self.source
    }

    /// The epoch.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The committee that answers for it.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// The height of the last recovery on the way here.
    pub fn recovered(&self) -> Option<Height> {
        self.recovered
    }

    /// Checks that `checkpoint` belongs to this term. No cryptography.
    pub fn check(&self, checkpoint: &Checkpoint) -> Result<(), Refusal> {
        self.check_source(checkpoint)?;
        let (found, current) = (checkpoint.epoch, self.epoch);
        if found < current {
            return Err(Refusal::EpochOver { found, current });
        }
        if found > current {
            return Err(Refusal::EpochAhead { found, current });
        }
        checkpoint.check_committee(&self.committee)?;
        check_above(checkpoint.height, self.began)
    }

    /// Checks that `certificate` belongs to this term and that its committee signed.
    pub fn certify(&self, certificate: &Certificate) -> Result<Certified, Refusal> {
        self.check(&certificate.checkpoint)?;
        certificate.verify(&self.committee)
    }

    /// The next term, if this one's committee certified `handover`.
    pub fn follow(&self, handover: &Handover) -> Result<Self, Refusal> {
        let certificate = handover.certificate().ok_or(Refusal::NotAdopted)?;
        self.certify(certificate)?;
        self.succeed(&certificate.checkpoint, &handover.next, self.recovered)
    }

    /// The term that a recovery begins. It overrules whatever was followed since the recovery
    /// before, since any of that may have been forged, with any epoch and height.
    pub fn recover(&self, handover: &Handover, genesis: &Genesis) -> Result<Self, Refusal> {
        let Authority::Decreed { finality, addresses, approvals } = &handover.how else {
            return Err(Refusal::NotARecovery);
        };
        let checkpoint = finality.header.checkpoint();
        self.check_source(&checkpoint)?;
        check_above(checkpoint.height, self.recovered)?;
        finality.verify(genesis)?;
        let (next, approvals) = (handover.next.clone(), approvals.clone());
        Recovery {
            source: self.source,
            epoch: checkpoint.epoch,
            next,
            addresses: addresses.clone(),
            approvals,
        }
        .verify(genesis)?;
        self.succeed(&checkpoint, &handover.next, Some(checkpoint.height))
    }

    fn check_source(&self, checkpoint: &Checkpoint) -> Result<(), Refusal> {
        if checkpoint.network != self.network {
            return Err(Refusal::WrongNetwork { found: checkpoint.network });
        }
        checkpoint.check_lane_count(self.ledgers.into())?;
        let (found, expected) = (checkpoint.source, self.source);
        (found == expected).then_some(()).ok_or(Refusal::WrongLedger { found, expected })
    }

    fn succeed(
        &self,
        last: &Checkpoint,
        next: &Committee,
        recovered: Option<Height>,
    ) -> Result<Self, Refusal> {
        if last.next != Some(next.digest()) || last.epoch.next() == last.epoch {
            return Err(Refusal::NotAHandover);
        }
        next.check_size(self.min_committee)?;
        next.inherit_possession(&self.committee);
        next.check_possession()?;
        let (epoch, committee) = (last.epoch.next(), next.clone());
        Ok(Self { epoch, committee, began: Some(last.height), recovered, ..*self })
    }
}

fn check_above(found: Height, handover: Option<Height>) -> Result<(), Refusal> {
    match handover {
        Some(handover) if found <= handover => Err(Refusal::BeforeHandover { found, handover }),
        _ => Ok(()),
    }
}
