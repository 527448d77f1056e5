//! A quorum's votes as one signature, with a bitmap that says who signed. Any two certificates of
//! one committee share more signers than may be faulty. Assumes that the caller knows the committee.

use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use crate::{
    Checkpoint, Committee, CompactSignature, Digest, Encode, MAX_MEMBERS, PublicKey, Refusal, Seat,
    VoteSignature, canonical,
};

/// A set of seats: seat `i` is bit `i % 8` of byte `i / 8`, counted from the least significant.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Signers(pub Vec<u8>);

canonical!(struct Signers { 0 <= MAX_MEMBERS / 8 });

impl Signers {
    /// No seats, out of `seats`.
    pub fn none(seats: usize) -> Self {
        Self(vec![0; seats.div_ceil(8)])
    }

    /// Adds `seat`. Says whether it fits and was not there before.
    pub fn insert(&mut self, seat: Seat) -> bool {
        let fresh = !self.contains(seat);
        self.0.get_mut(seat.index() / 8).map(|byte| *byte |= 1 << (seat.0 % 8)).is_some() && fresh
    }

    /// Whether `seat` is in the set.
    pub fn contains(&self, seat: Seat) -> bool {
        self.0.get(seat.index() / 8).is_some_and(|byte| byte >> (seat.0 % 8) & 1 == 1)
    }

    /// How many seats are in the set.
    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Checks that this is a bitmap for `committee`, with a quorum's bits set.
    pub(crate) fn check_quorum(&self, committee: &Committee) -> Result<(), Refusal> {
        let (found, expected) = (self.0.len(), committee.len().div_ceil(8));
        if found != expected {
            return Err(Refusal::BitmapLength { found, expected });
        }
        let (found, needed) = (self.count(), committee.quorum());
        (found >= needed).then_some(()).ok_or(Refusal::TooFewSigners { found, needed })
    }

    /// The seats, ascending.
    pub fn iter(&self) -> impl Iterator<Item = Seat> {
        (0..=u16::MAX).take(self.0.len() * 8).map(Seat).filter(|&seat| self.contains(seat))
    }
}

/// A claim that a quorum signed a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Certificate {
    /// What was signed.
    pub checkpoint: Checkpoint,
    /// Who signed.
    pub signers: Signers,
    /// The sum of their signatures.
    pub signature: CompactSignature,
}

canonical!(struct Certificate { checkpoint, signers, signature });

impl Certificate {
    /// Adds up votes without checking them or their number. A seat's first vote is the one counted.
    pub fn aggregate<'a>(
        checkpoint: Checkpoint,
        committee: &Committee,
        votes: impl IntoIterator<Item = (Seat, &'a VoteSignature)>,
    ) -> Result<Self, Refusal> {
        let mut signers = Signers::none(committee.len());
        let mut signatures = Vec::new();
        for (seat, signature) in votes {
            committee.member(seat).ok_or(Refusal::NoSuchSeat { seat })?;
            signatures.extend(signers.insert(seat).then_some(signature));
        }
        let sum = VoteSignature::sum(signatures)
            .ok_or(Refusal::TooFewSigners { found: 0, needed: committee.quorum() })?;
        Ok(Self { checkpoint, signers, signature: sum.compact() })
    }

    /// A digest of every byte: the only safe key for remembering that a certificate was valid.
    pub fn id(&self) -> Digest {
        Digest::tagged("tidewater/certificate/1", &self.to_bytes())
    }

    /// Checks that the checkpoint names `committee`, and that a quorum of it signed.
    pub fn verify(&self, committee: &Committee) -> Result<Certified, Refusal> {
        let (signature, digest, keys) = self.claim(committee)?;
        signature.verify(&digest.0, keys)?;
        Ok(Certified(Arc::new(self.clone())))
    }

    /// Verifies several at once, unless any is invalid. `secret` must be random, and kept from
    /// whoever makes certificates.
    pub fn verify_all(all: &[(&Self, &Committee)], secret: &Digest) -> Option<Vec<Certified>> {
        let claims = all.iter().map(|(certificate, committee)| certificate.claim(committee).ok());
        let certified = all.iter().map(|&(it, _)| Certified(Arc::new(it.clone())));
        VoteSignature::all_hold(&claims.collect::<Option<Vec<_>>>()?, secret)
            .then(|| certified.collect())
    }

    /// Makes every check but the pairing, and says what that must show: who signed what.
    fn claim<'a>(
        &self,
        committee: &'a Committee,
    ) -> Result<(VoteSignature, Digest, Vec<&'a PublicKey>), Refusal> {
        self.checkpoint.check_committee(committee)?;
        self.signers.check_quorum(committee)?;
        let signature = self.signature.expand()?;
        Ok((signature, self.checkpoint.digest(), committee.possessed_keys(self.signers.iter())?))
    }
}

/// A checkpoint that a quorum of the committee which it names is known to have signed.
/// Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certified(Arc<Certificate>);

impl Certified {
    /// The checkpoint.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.0.checkpoint
    }

    /// The certificate, for passing on.
    pub fn certificate(&self) -> &Certificate {
        &self.0
    }
}
