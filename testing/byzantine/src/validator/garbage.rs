//! Sends invalid signatures and frames.
//!
//! The costliest come first: the true checkpoint under a well-formed signature, in its own name and
//! in another's. Only a signature check tells those from votes, and one spoils a whole certificate.

use bytes::Bytes;
use futures::StreamExt;
use tidewater_protocol::{
    BatchPath, Certificate, CheckpointSignature, Digest, Encode, ValidatorIndex, Versioned, Vote,
};

use super::ByzantineValidator;

/// One frame in so many is longer than any listener accepts.
const OVERSIZED: u32 = 500;

pub async fn attack(validator: &ByzantineValidator) {
    let digest = Digest::of(b"something else");
    let (bls, ed25519) =
        (validator.key.sign(&digest), validator.key.batch_key().sign_digest(&digest));
    let mut duties = validator.duties();
    while let Some(duty) = duties.next().await {
        let rules = duty.truth.rules();
        let signature = &match rand::random() {
            true => CheckpointSignature::Bls(BatchPath::alone(rules), bls),
            false => {
                CheckpointSignature::Batch(BatchPath::of_each(rules, &[digest]).remove(0), ed25519)
            }
        };
        let vote = |seat| {
            Vote { checkpoint: duty.truth.clone(), signer: seat, signature: signature.clone() }
                .to_bytes()
        };
        let victim = ValidatorIndex(rand::random_range(0..duty.committee.len() as u16));
        let own = vote(duty.seat);
        let broken = match rand::random() {
            true => own.slice(..rand::random_range(0..own.len())),
            false => rand::random_iter().take(own.len()).collect(),
        };
        validator
            .service
            .tell(|_| true, vec![own, vote(victim), vote(ValidatorIndex(u16::MAX)), broken]);
        if rand::random_ratio(1, OVERSIZED) {
            validator.service.tell(|_| true, vec![Bytes::from(vec![0; 1 << 20])]);
        }
        let everybody = duty.committee.indices().map(|seat| (seat, signature));
        validator
            .press(|| Certificate::from_votes(duty.truth.clone(), &duty.committee, everybody).ok());
    }
}
