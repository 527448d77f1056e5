//! The engine's signature scheme: Ed25519, with a key for each position that a revision can replace
//! (protocol.md, rule 5.10).
//!
//! The engine knows a replica by its first key for ever, so its log and its certificates keep their
//! meaning. A vote counts only under the current key. A certificate may have been made before or during
//! a revision, so each of its signatures may also be of a retired key that [still counts](OldestRevision).

use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::simplex::{scheme::Namespace, types::Subject};
use commonware_cryptography::certificate::{
    self, AssemblyError, Attestation, Membership, Subject as _, Verification, verify_then_assemble,
};
use commonware_cryptography::ed25519::certificate::{Certificate, Generic};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey, Signature};
use commonware_cryptography::{BatchEntry, BatchVerifier, Digest, Verifier};
use commonware_parallel::Strategy;
use commonware_utils::ordered::{Quorum, Set};
use commonware_utils::{N3f1, Participant, iter::NonEmpty};
use rand_core::CryptoRng;
use tidewater_ledger_state::LedgerConfig;
use tidewater_protocol::{LedgerKeys, SigningKey, VerifyingKey};

use crate::oldest_revision::OldestRevision;

/// Signs and verifies one ledger's votes and certificates.
#[derive(Clone, Debug)]
pub struct Scheme {
    /// The replicas' first keys, and this replica's current secret.
    first: Generic<Namespace>,
    /// Each revision's number and keys, newest first. The keys are in the order of the participants.
    revisions: Arc<[(u32, Vec<PublicKey>)]>,
    pub(super) oldest: OldestRevision,
}

pub(super) fn public_keys(keys: &LedgerKeys) -> Option<Vec<PublicKey>> {
    let decode = |key: &VerifyingKey| PublicKey::decode(Bytes::copy_from_slice(&key.0)).ok();
    keys.replicas.iter().map(decode).collect()
}

impl Scheme {
    /// Returns `None` unless `key` is one of the ledger's distinct replica keys.
    pub(super) fn new(config: &LedgerConfig, key: &SigningKey) -> Option<Self> {
        let (genesis, ledger) = (&config.genesis, config.ledger);
        let names = public_keys(&genesis.ledger(ledger).ok()?.first_keys)?;
        let participants = Set::try_from(names.clone()).ok()?;
        let positions = participants.iter().map(|it| names.iter().position(|name| name == it));
        let positions: Vec<usize> = positions.collect::<Option<_>>()?;
        let revisions = genesis.key_history(ledger).map(|(number, keys)| {
            let keys = public_keys(keys)?;
            Some((number, positions.iter().map(|it| keys[*it].clone()).collect()))
        });
        let current = &genesis.keys(ledger).ok()?.replicas;
        let me = positions.iter().position(|it| current[*it] == key.verifying_key())?;
        let secret = PrivateKey::decode(Bytes::copy_from_slice(&key.seed())).ok()?;
        let namespace = [b"tidewater/engine", &config.genesis_digest().0[..]].concat();
        let signer = Some((Participant::from_usize(me), secret));
        let first = Generic { signer, ..Generic::verifier(&namespace, participants) };
        let oldest = OldestRevision::default();
        oldest.set(genesis.ring.number(ledger));
        Some(Self { first, revisions: revisions.collect::<Option<_>>()?, oldest })
    }

    /// Whether all of `signed` are valid under the current keys.
    fn are_current<D: Digest>(
        &self,
        rng: &mut impl CryptoRng,
        subject: &Subject<'_, D>,
        signed: &[(Participant, Option<&Signature>)],
        strategy: &impl Strategy,
    ) -> bool {
        let (namespace, message) = (subject.namespace(&self.first.namespace), &subject.message());
        let keys = &self.revisions[0].1;
        let entries =
            signed.iter().map(|(by, signature)| keys.get(usize::from(*by)).zip(*signature));
        let Some(entries) = entries.collect::<Option<Vec<_>>>() else { return false };
        PublicKey::verify_batch(
            rng,
            &entries,
            |_, (public_key, signature)| BatchEntry { namespace, message, public_key, signature },
            strategy,
        )
    }

    /// Whether a signature is valid under its signer's key in some revision from `oldest` on.
    fn is_signed_since<D: Digest>(
        &self,
        oldest: u32,
        subject: &Subject<'_, D>,
        (by, signature): (Participant, Option<&Signature>),
    ) -> bool {
        let (namespace, message) = (subject.namespace(&self.first.namespace), subject.message());
        let revisions = self.revisions.iter().take_while(|(number, _)| *number >= oldest);
        let mut keys = Vec::from_iter(revisions.filter_map(|(_, keys)| keys.get(usize::from(by))));
        keys.dedup();
        signature.is_some_and(|it| keys.iter().any(|key| key.verify(namespace, &message, it)))
    }
}

impl certificate::Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PublicKey;
    type Certificate = Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        Certificate { signers, signatures }: &Certificate,
        strategy: &impl Strategy,
    ) -> bool {
        let participants = &self.first.participants;
        let signed = Vec::from_iter(signers.iter().zip(signatures.iter().map(|it| it.get())));
        signers.len() == participants.len()
            && signers.count() == signatures.len()
            && signed.len() >= participants.quorum::<N3f1>() as usize
            && (self.are_current(rng, &subject, &signed, strategy)
                || signed.iter().all(|it| self.is_signed_since(self.oldest.get(), &subject, *it)))
    }

    fn is_batchable() -> bool {
        true
    }

    fn max_certificate_size(participants: u32) -> usize {
        Generic::<Namespace>::max_certificate_size(participants)
    }

    fn certificate_codec_config(&self) -> usize {
        self.first.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> usize {
        Generic::<Namespace>::certificate_codec_config_unbounded()
    }
}

impl certificate::Scheme for Scheme {
    type Signature = Signature;

    fn me(&self) -> Option<Membership> {
        self.first.signer_index().map(Membership::Signer)
    }

    fn participants(&self) -> &Set<PublicKey> {
        &self.first.participants
    }

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        self.first.sign(subject)
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        vote: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        self.is_signed_since(self.revisions[0].0, &subject, (vote.signer, vote.signature.get()))
    }

    fn verify_attestations<R: CryptoRng, D: Digest, I: IntoIterator<Item = Attestation<Self>>>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        votes: I,
        strategy: &impl Strategy,
    ) -> Verification<Self> {
        let votes = Vec::from_iter(votes);
        let signed = Vec::from_iter(votes.iter().map(|it| (it.signer, it.signature.get())));
        let are_valid = votes.is_empty() || self.are_current(rng, &subject, &signed, strategy);
        let is_valid = |it: &Attestation<Self>| {
            are_valid
                || self.is_signed_since(
                    self.revisions[0].0,
                    &subject,
                    (it.signer, it.signature.get()),
                )
        };
        let (valid, invalid): (Vec<_>, Vec<_>) = votes.into_iter().partition(is_valid);
        Verification::new(valid, invalid.iter().map(|it| it.signer).collect())
    }

    fn optimistic_assemble<'a, R: CryptoRng, D: Digest, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Certificate, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        verify_then_assemble::<Self, _, D, _, _>(self, rng, subject, pending, verified, strategy)
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        votes: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Certificate, AssemblyError> {
        self.first.assemble::<Self, _>(votes)
    }

    fn is_attributable() -> bool {
        true
    }
}
