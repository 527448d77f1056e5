//! What valid evidence proves. Guilt attaches to keys. A name is only as good as the handover that
//! gave it, so a founder's key keeps its founding name, and no other key may bear that name plain.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use super::{Clash, Evidence};
use crate::{
    Checkpoint, Committee, Epoch, Final, Genesis, Height, LedgerId, Member, NetworkId, PublicKey,
    Refusal, Seat, Term, VerifyingKey,
};

/// A guilty validator.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize))]
pub struct Culprit {
    /// Its seat in the accused committee.
    pub seat: Seat,
    /// Its name, followed by `#` and the start of its key if the name is another key's in genesis.
    pub name: String,
    /// The key that signed.
    pub key: PublicKey,
}

impl Culprit {
    fn new(seat: Seat, member: &Member, founders: &Committee) -> Self {
        let founders = founders.members();
        let name = match founders.iter().find(|founder| founder.key == member.key) {
            Some(founder) => founder.name.clone(),
            None if founders.iter().any(|founder| founder.name == member.name) => {
                format!("{}#{:.8}", member.name, member.key)
            }
            None => member.name.clone(),
        };
        Self { seat, name, key: member.key }
    }
}

/// The verdict on valid [`Evidence`]: it names validators or replicas, never both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conviction {
    first: Checkpoint,
    clash: Clash,
    guilty: Vec<Culprit>,
    replicas: Vec<(u16, VerifyingKey)>,
    freezes: bool,
    assumes_no_fork: bool,
    recovered: Option<Height>,
}

impl Conviction {
    pub(super) fn of_validators(
        evidence: &Evidence,
        term: &Term,
        genesis: &Genesis,
    ) -> Result<Self, Refusal> {
        let Evidence { first, second, .. } = evidence;
        let committee = term.committee();
        let guilty: Vec<_> = (committee.seats().zip(committee.members()))
            .filter(|&(seat, _)| first.binds(seat) && second.binds(seat))
            .map(|(seat, member)| Culprit::new(seat, member, &genesis.committee))
            .collect();
        if guilty.is_empty() {
            return Err(Refusal::NoCulprit);
        }
        Ok(Self {
            freezes: guilty.len() > committee.faults(),
            guilty,
            assumes_no_fork: first.is_finality() || second.is_finality(),
            recovered: term.recovered(),
            ..Self::of_nobody(evidence)
        })
    }

    pub(super) fn of_replicas(
        evidence: &Evidence,
        a: &Final,
        b: &Final,
        genesis: &Genesis,
    ) -> Result<Self, Refusal> {
        let signed = |by: &Final, index| by.proof().signatures.iter().any(|(i, _)| *i == index);
        let keys = genesis.ledger(a.header().ledger)?.replicas.iter().copied();
        let replicas = (0..=u16::MAX).zip(keys).filter(|&(i, _)| signed(a, i) && signed(b, i));
        Ok(Self { replicas: replicas.collect(), ..Self::of_nobody(evidence) })
    }

    fn of_nobody(evidence: &Evidence) -> Self {
        Self {
            first: evidence.first.checkpoint(),
            clash: evidence.clash.clone(),
            guilty: Vec::new(),
            replicas: Vec::new(),
            freezes: false,
            assumes_no_fork: false,
            recovered: None,
        }
    }

    /// The network.
    pub fn network(&self) -> NetworkId {
        self.first.network
    }

    /// The ledger that was lied about.
    pub fn source(&self) -> LedgerId {
        self.first.source
    }

    /// The epoch of the first attestation.
    pub fn epoch(&self) -> Epoch {
        self.first.epoch
    }

    /// The lower of the two heights.
    pub fn height(&self) -> Height {
        self.first.height
    }

    /// What the guilty did.
    pub fn clash(&self) -> &Clash {
        &self.clash
    }

    /// The guilty validators, by seat.
    pub fn guilty(&self) -> &[Culprit] {
        &self.guilty
    }

    /// The indices and keys of the source's replicas that signed both sides of a fork.
    pub fn replicas(&self) -> &[(u16, VerifyingKey)] {
        &self.replicas
    }

    /// Whether it names more of one committee than may be faulty. A light client that has adopted
    /// a later recovery ignores it all the same.
    pub fn freezes(&self) -> bool {
        self.freezes
    }

    /// The height of the last recovery before the accused committee.
    pub fn recovered(&self) -> Option<Height> {
        self.recovered
    }

    /// Whether it rests on a finality proof, and so could be unjust if the source has forked.
    pub fn assumes_no_fork(&self) -> bool {
        self.assumes_no_fork
    }

    /// Whether `other` proves the fork that this assumes away. Heights do not matter: a proof of
    /// a fork does not show how early the branches parted.
    pub fn is_voided_by(&self, other: &Self) -> bool {
        self.assumes_no_fork && !other.replicas.is_empty() && self.source() == other.source()
    }
}
