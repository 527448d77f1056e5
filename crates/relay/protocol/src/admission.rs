//! The proof that a ledger joined the network, and in which epoch (protocol.md, section 6,
//! "Joining").
//!
//! It rests on the validators' decisions alone. No ledger's handover or recovery is part of it, so
//! no ledger can choose a newcomer's keys or withhold the proof.

use alloc::vec::Vec;
use core::borrow::Borrow;

use crate::{
    Addresses, AppliedChange, Committee, CommitteeChange, Decode, DecodeError, Encode, Epoch,
    Genesis, KeyProof, LedgerId, Reader, VerifyError,
};

/// The committee changes from genesis, or from a trust anchor, to the one that added a ledger, in
/// order. It is empty for a ledger of genesis.
///
/// A proof holds unverified changes. A node that has verified them holds [`AppliedChange`]s.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admission<C = CommitteeChange>(pub Vec<C>);

impl<C> Default for Admission<C> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<C: Encode> Encode for Admission<C> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }
}

impl<C: Decode> Decode for Admission<C> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read().map(Self)
    }
}

impl<C: Borrow<CommitteeChange> + Clone> Admission<C> {
    /// The admission of a ledger of genesis.
    pub const NONE: Self = Self(Vec::new());

    /// The first of `changes` up to the one that adds `ledger`. `None` if none adds it. This
    /// verifies nothing.
    pub fn of<'a>(
        genesis: &Genesis,
        ledger: LedgerId,
        changes: impl IntoIterator<Item = &'a C>,
    ) -> Option<Self>
    where
        C: 'a,
    {
        let (mut admission, mut changes) = (Self::NONE, changes.into_iter());
        while ledger.index() >= admission.ledgers(genesis) {
            admission.0.push(changes.next()?.clone());
        }
        Some(admission)
    }

    /// The ledger's first epoch.
    pub fn epoch(&self) -> Epoch {
        self.0.last().map_or(Epoch(0), |change| change.borrow().proposal.epoch.next())
    }

    /// The number of ledgers in that epoch.
    pub fn ledgers(&self, genesis: &Genesis) -> usize {
        self.0
            .last()
            .map_or(genesis.founding_ledgers(), |it| it.borrow().proposal.next.ledgers(genesis))
    }

    /// Whether it begins at a trust anchor, so that genesis alone cannot verify it.
    pub fn is_anchored(&self, genesis: &Genesis) -> bool {
        self.0.first().is_some_and(|it| !it.borrow().ends(Epoch(0), &genesis.committee))
    }
}

impl Admission<AppliedChange> {
    /// The ledger's first epoch, and that epoch's committee.
    pub fn start<'a>(&'a self, genesis: &'a Genesis) -> (Epoch, &'a Committee) {
        (self.epoch(), self.0.last().map_or(&genesis.committee, |change| &change.committee))
    }

    /// The addresses that came with that committee.
    pub fn addresses<'a>(&'a self, genesis: &'a Genesis) -> &'a Addresses {
        self.0.last().map_or(&genesis.addresses, |change| &change.addresses)
    }

    /// The epochs that the admission passes through, with their committees. A trust anchor is left
    /// out, because the admission holds only its digest.
    pub fn committees<'a>(
        &'a self,
        genesis: &'a Genesis,
    ) -> impl Iterator<Item = (Epoch, &'a Committee)> {
        let first = (!self.is_anchored(genesis)).then_some((Epoch(0), &genesis.committee));
        let later = self.0.iter().map(|it| (it.proposal.epoch.next(), &it.committee));
        first.into_iter().chain(later)
    }

    /// The changes alone, as a proof holds them.
    pub fn to_proof(&self) -> Admission {
        Admission(self.0.iter().map(|it| it.change.clone()).collect())
    }
}

impl Admission {
    /// The committee of the ledger's first epoch. No signature is verified.
    pub fn resolve(&self, genesis: &Genesis) -> Result<Committee, VerifyError> {
        let (_, root) = genesis.root_of(self.0.first());
        self.0
            .iter()
            .try_fold(root.clone(), |current, it| it.proposal.next.resolve(genesis, &current))
    }

    /// Verifies the changes, and returns genesis with the register of the first epoch of `ledger`.
    pub fn verify(&self, genesis: &Genesis, ledger: LedgerId) -> Result<Genesis, VerifyError> {
        self.verify_for(genesis, ledger, &[ledger]).map(|committee| genesis.at(&committee))
    }

    /// Like [`Self::verify`], for a proof that names the ledgers `named`. Returns the committee of
    /// that epoch.
    pub(crate) fn verify_for(
        &self,
        genesis: &Genesis,
        ledger: LedgerId,
        named: &[LedgerId],
    ) -> Result<Committee, VerifyError> {
        let (first, root) = genesis.root_of(self.0.first());
        let mut committee = root.clone();
        for (epoch, change) in (first.0..=u64::MAX).map(Epoch).zip(&self.0) {
            // Section 6, "Joining": each change ends the next epoch, and only the last adds the ledger.
            if change.proposal.epoch != epoch || ledger.index() < genesis.lane_count(&committee) {
                return Err(VerifyError::NotAnAdmission { ledger });
            }
            committee = change.verify(genesis, &committee)?;
        }
        genesis.at(&committee).ledger(ledger)?;
        // Section 6, "Joining": a later trust anchor has the last word on the ledgers before it, so
        // a replaced committee can admit no other, and each ledger has one root.
        // An entry that the proof does not name may have been replaced.
        let overrules = |(epoch, anchor): &(Epoch, Committee), named: LedgerId| {
            let index = named.index().checked_sub(genesis.founding_ledgers());
            let entries =
                index.map(|it| [anchor, &committee].map(|of| genesis.added_ledgers(of).get(it)));
            (*epoch > first || !self.is_anchored(genesis))
                && !self.0.iter().any(|it| it.ends(*epoch, anchor))
                && entries.is_some_and(|[trusted, own]| own.is_some() && own != trusted)
        };
        for &ledger in named {
            if genesis.anchors.iter().any(|it| overrules(it, ledger)) {
                return Err(VerifyError::NotAnAdmission { ledger });
            }
        }
        Ok(committee)
    }
}

impl Genesis {
    /// The trusted epoch and committee from which a chain that begins with `first` is verified: the
    /// trust anchor that it names, or else genesis.
    pub(crate) fn root_of(&self, first: Option<&CommitteeChange>) -> (Epoch, &Committee) {
        let mut anchors = self.anchors.iter().map(|(epoch, committee)| (*epoch, committee));
        let named = anchors.find(|&(epoch, of)| first.is_some_and(|it| it.ends(epoch, of)));
        named.unwrap_or((Epoch(0), &self.committee))
    }
}

/// A proof file: a `proof` that holds a ledger's signatures, with that ledger's admission if it
/// joined.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WithAdmission<T> {
    /// The proof.
    pub proof: T,
    /// The admission of the newest ledger that the proof names. It gives the older ledgers' keys too.
    pub admission: Admission,
    /// The proofs of the keys that signed, for each ledger that has revised them.
    pub keys: Vec<KeyProof>,
}

impl<T> WithAdmission<T> {
    /// A file for a `proof` that rests on the ledgers' first keys.
    pub fn new(proof: T, admission: Admission) -> Self {
        Self { proof, admission, keys: Vec::new() }
    }

    /// Verifies the admission and the keys, and returns the genesis against which to verify the proof.
    pub fn genesis(&self, genesis: &Genesis) -> Result<Genesis, VerifyError> {
        let ledgers = self.admission.ledgers(genesis);
        self.genesis_for(genesis, &Vec::from_iter((0..ledgers as u16).map(LedgerId)))
    }

    /// Like [`Self::genesis`], for a proof that names only the ledgers `named`. A trust anchor may
    /// have replaced the entries of others.
    pub fn genesis_for(
        &self,
        genesis: &Genesis,
        named: &[LedgerId],
    ) -> Result<Genesis, VerifyError> {
        let ledgers = self.admission.ledgers(genesis);
        let newest = LedgerId(ledgers.saturating_sub(1) as u16);
        let committee = self.admission.verify_for(genesis, newest, named)?;
        genesis.for_proof((self.admission.epoch(), &committee), &self.keys)
    }
}
