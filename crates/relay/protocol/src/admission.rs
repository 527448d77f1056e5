//! The proof that a ledger joined the network, and in which epoch (protocol.md, section 6,
//! "Joining").
//!
//! It rests on the validators' decisions alone. No ledger's handover or recovery is part of it, so
//! no ledger can choose a newcomer's keys or withhold the proof.

use alloc::vec::Vec;

use crate::{
    Addresses, Committee, CommitteeChange, Decode, DecodeError, Encode, Epoch, Genesis, LedgerId,
    Reader, VerifyError, canonical,
};

/// The committee changes from genesis, or from a trust anchor, to the one that added a ledger, in
/// order. It is empty for a ledger of genesis, and unverified.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Admission(pub Vec<CommitteeChange>);

canonical!(struct Admission(_));

impl Admission {
    /// The admission of a ledger of genesis.
    pub const NONE: Self = Self(Vec::new());

    /// The first of `changes` up to the one that adds `ledger`. `None` if none adds it. This
    /// verifies nothing.
    pub fn of<'a>(
        genesis: &Genesis,
        ledger: LedgerId,
        changes: impl IntoIterator<Item = &'a CommitteeChange>,
    ) -> Option<Self> {
        let (mut admission, mut changes) = (Self::NONE, changes.into_iter());
        while ledger.index() >= genesis.lane_count(admission.start(genesis).1) {
            admission.0.push(changes.next()?.clone());
        }
        Some(admission)
    }

    /// The ledger's first epoch.
    pub fn epoch(&self) -> Epoch {
        self.0.last().map_or(Epoch(0), |change| change.proposal.epoch.next())
    }

    /// The ledger's first epoch, and that epoch's committee.
    pub fn start<'a>(&'a self, genesis: &'a Genesis) -> (Epoch, &'a Committee) {
        (self.epoch(), self.0.last().map_or(&genesis.committee, |change| &change.proposal.next))
    }

    /// The addresses that came with that committee.
    pub fn addresses<'a>(&'a self, genesis: &'a Genesis) -> &'a Addresses {
        self.0.last().map_or(&genesis.addresses, |change| &change.proposal.addresses)
    }

    /// The epochs that the admission passes through, with their committees. A trust anchor is left
    /// out, because the admission holds only its digest.
    pub fn committees<'a>(
        &'a self,
        genesis: &'a Genesis,
    ) -> impl Iterator<Item = (Epoch, &'a Committee)> {
        let first = (!self.is_anchored(genesis)).then_some((Epoch(0), &genesis.committee));
        let later = self.0.iter().map(|it| (it.proposal.epoch.next(), &it.proposal.next));
        first.into_iter().chain(later)
    }

    /// Whether it begins at a trust anchor, so that genesis alone cannot verify it.
    pub fn is_anchored(&self, genesis: &Genesis) -> bool {
        self.0.first().is_some_and(|it| !it.ends(Epoch(0), &genesis.committee))
    }

    /// Verifies the changes, and returns genesis with the register of the first epoch of `ledger`.
    pub fn verify(&self, genesis: &Genesis, ledger: LedgerId) -> Result<Genesis, VerifyError> {
        self.verify_for(genesis, ledger, &[ledger])
    }

    /// Like [`Self::verify`], for a proof that names the ledgers `named`.
    pub(crate) fn verify_for(
        &self,
        genesis: &Genesis,
        ledger: LedgerId,
        named: &[LedgerId],
    ) -> Result<Genesis, VerifyError> {
        let (first, mut committee) = genesis.root_of(self.0.first());
        for (epoch, change) in (first.0..=u64::MAX).map(Epoch).zip(&self.0) {
            // Section 6, "Joining": each change ends the next epoch, and only the last adds the ledger.
            if change.proposal.epoch != epoch || ledger.index() < genesis.lane_count(committee) {
                return Err(VerifyError::NotAnAdmission { ledger });
            }
            change.verify(genesis, committee)?;
            committee = &change.proposal.next;
        }
        let admitted = genesis.at(committee);
        admitted.ledger(ledger)?;
        // Section 6, "Joining": a later trust anchor has the last word on the ledgers before it, so
        // a replaced committee can admit no other, and each ledger has one root.
        // An entry that the proof does not name may have been replaced.
        let overrules = |(epoch, anchor): &(Epoch, Committee), named: LedgerId| {
            let index = named.index().checked_sub(genesis.founding_ledgers());
            let entries = index.map(|it| [anchor, committee].map(|of| of.added().ledgers.get(it)));
            (*epoch > first || !self.is_anchored(genesis))
                && !self.0.iter().any(|it| it.ends(*epoch, anchor))
                && entries.is_some_and(|[trusted, own]| own.is_some() && own != trusted)
        };
        for &ledger in named {
            if genesis.anchors.iter().any(|it| overrules(it, ledger)) {
                return Err(VerifyError::NotAnAdmission { ledger });
            }
        }
        Ok(admitted)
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

/// A proof file: a `proof` that holds a ledger's signatures, followed by that ledger's admission if
/// it joined. A proof about ledgers of genesis alone is followed by nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WithAdmission<T> {
    /// The proof.
    pub proof: T,
    /// The admission of the newest ledger that the proof names. It gives the older ledgers' keys too.
    pub admission: Admission,
}

impl<T> WithAdmission<T> {
    /// Verifies the admission, and returns the genesis against which to verify the proof.
    pub fn genesis(&self, genesis: &Genesis) -> Result<Genesis, VerifyError> {
        let ledgers = genesis.lane_count(self.admission.start(genesis).1);
        self.genesis_for(genesis, &Vec::from_iter((0..ledgers as u16).map(LedgerId)))
    }

    /// Like [`Self::genesis`], for a proof that names only the ledgers `named`. A trust anchor may
    /// have replaced the entries of others.
    pub fn genesis_for(
        &self,
        genesis: &Genesis,
        named: &[LedgerId],
    ) -> Result<Genesis, VerifyError> {
        let ledgers = genesis.lane_count(self.admission.start(genesis).1);
        self.admission.verify_for(genesis, LedgerId(ledgers.saturating_sub(1) as u16), named)
    }
}

impl<T: Encode> Encode for WithAdmission<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.proof.encode(out);
        if !self.admission.0.is_empty() {
            self.admission.encode(out);
        }
    }
}

impl<T: Decode> Decode for WithAdmission<T> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (proof, has_admission) = (reader.read()?, reader.remaining() > 0);
        let admission = if has_admission { reader.read()? } else { Admission::NONE };
        match has_admission && admission.0.is_empty() {
            true => Err(DecodeError::Invalid("empty admission")),
            false => Ok(Self { proof, admission }),
        }
    }
}
