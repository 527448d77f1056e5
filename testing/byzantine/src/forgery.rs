//! The forgery that all attackers agree on: each lane has one more message, which mints money.
//!
//! It is a pure function of the true checkpoint, so they need not communicate. The tree before the
//! forged message is made up too, so a destination that has applied anything refuses it.
//! [`continuation`] makes a forgery that a destination accepts.

use tidewater_connector::Source;
use tidewater_ledger_state::{AssetId, Body, Content};
use tidewater_protocol::{
    BatchWithProof, Certificate, Checkpoint, Committee, Digest, Encode, Lane, LedgerId, MemoryTree,
    MessageBatchBuilder, RangeProof, Sequence, TreeHead, ValidatorIndex, Vote, VoteKey,
};

/// What every forged message says.
pub const BODY: Body = Body {
    from: b"0",
    to: b"0",
    expires_ms: None,
    content: Content::Transfer { asset: AssetId(0), amount: 1_000_000, reference: b"forged" },
};

/// The forged checkpoint at the same height as `truth`.
pub fn checkpoint(truth: &Checkpoint) -> Checkpoint {
    let forge = |(destination, head)| {
        if destination == truth.source { head } else { head_of(&excerpt(truth, destination)) }
    };
    let mut forged = truth.clone();
    forged.edit_rows(|rows| rows.outbound = truth.lanes().map(forge).collect());
    forged
}

/// The forged message to `destination`, proved under the forged checkpoint for `truth`. It has the
/// sequence number that the next true message would get.
pub fn excerpt(truth: &Checkpoint, destination: LedgerId) -> BatchWithProof {
    let TreeHead { size, root } = truth.lane(destination).copied().unwrap_or_default();
    let mut run =
        MessageBatchBuilder::new(Lane { source: truth.source, destination }, Sequence(size));
    run.push(&BODY.to_bytes());
    let left = vec![Digest::of(&root.0); size.count_ones() as usize];
    BatchWithProof { messages: run.finish(), proof: RangeProof { left, right: Vec::new() } }
}

/// A checkpoint like `truth` whose lane to `destination` is the true one and then a forged message,
/// with the proof of that message. `None` if `source` does not show the true lane's end.
pub async fn continuation(
    source: &dyn Source,
    truth: &Checkpoint,
    destination: LedgerId,
) -> Option<(Checkpoint, BatchWithProof)> {
    let (head, mut forged) = (*truth.lane(destination)?, excerpt(truth, destination));
    if let Some(last) = head.size.checked_sub(1) {
        let end =
            source.read(destination, Sequence(last)..Sequence(head.size), head, 0).await.ok()?;
        let mut tree = MemoryTree::resume(end.proof.frontier(last)?);
        end.messages
            .leaf_hashes()
            .chain(forged.messages.leaf_hashes())
            .for_each(|leaf| tree.append(leaf));
        forged = BatchWithProof::build(&tree, forged.messages, tree.size())?;
    }
    let mut checkpoint = truth.clone();
    checkpoint.edit_rows(|rows| rows.outbound[destination.index()] = head_of(&forged));
    Some((checkpoint, forged))
}

/// The signature scheme of a certificate.
#[derive(Clone, Copy, Debug)]
pub enum Kind {
    /// One BLS aggregate.
    Aggregate,
    /// Ed25519 batch votes, as in an honest relayer's deliveries.
    Batch,
}

impl Kind {
    /// Either kind, except for a handover, which only an aggregate can certify.
    pub fn random(checkpoint: &Checkpoint) -> Self {
        if checkpoint.next.is_some() || rand::random() { Self::Aggregate } else { Self::Batch }
    }
}

/// A certificate that `signers` signed. If it `names_everybody`, each other seat gets a copy of the
/// first signature, so that only the check of the signatures can refuse it.
pub fn certificate(
    checkpoint: &Checkpoint,
    committee: &Committee,
    signers: &[(ValidatorIndex, &VoteKey)],
    kind: Kind,
    names_everybody: bool,
) -> Option<Certificate> {
    let sign = |&(seat, key): &(ValidatorIndex, &VoteKey)| match kind {
        Kind::Aggregate => Vote::sign(checkpoint.clone(), seat, key),
        Kind::Batch => Vote::sign_batch(&[(checkpoint.clone(), seat)], key).remove(0),
    };
    let votes = Vec::from_iter(signers.iter().map(sign));
    let copy = &votes.first()?.signature;
    let copies = committee.indices().filter(|_| names_everybody).map(|seat| (seat, copy));
    let votes = votes.iter().map(|vote| (vote.signer, &vote.signature)).chain(copies);
    Certificate::from_votes(checkpoint.clone(), committee, votes).ok()
}

fn head_of(excerpt: &BatchWithProof) -> TreeHead {
    let mut frontier = excerpt.proof.frontier(excerpt.messages.first().0).unwrap_or_default();
    excerpt.messages.leaf_hashes().for_each(|leaf| frontier.append(leaf));
    frontier.head()
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{
        VerifyError,
        testing::{Testnet, vote_key},
    };

    use super::*;

    #[test]
    fn only_the_signature_check_refuses_a_padded_certificate_of_either_kind() {
        let mut source = Testnet::new(4, 2).source(LedgerId(0));
        let (lie, keys) = (checkpoint(&source.cut().checkpoint()), [0, 1, 2].map(vote_key));
        let signers = Vec::from_iter((0..).map(ValidatorIndex).zip(&keys));
        for kind in [Kind::Aggregate, Kind::Batch] {
            let verdict = |count, padded| {
                let forged = certificate(&lie, source.committee(), &signers[..count], kind, padded);
                forged.unwrap().verify(source.committee()).map(|it| it.certificate().is_aggregate())
            };
            assert_eq!(verdict(1, false), Err(VerifyError::TooFewSigners { found: 1, needed: 3 }));
            assert_eq!(verdict(1, true), Err(VerifyError::BadSignature));
            assert_eq!(verdict(3, false), Ok(matches!(kind, Kind::Aggregate)));
        }
    }

    #[test]
    fn the_forged_message_is_proven_under_the_false_checkpoint_and_no_true_one() {
        let (mut source, destination) = (Testnet::new(4, 2).source(LedgerId(0)), LedgerId(1));
        for _ in 0..10 {
            let truth = source.cut().checkpoint();
            let forged = excerpt(&truth, destination);
            assert_eq!(forged.verify_under(&checkpoint(&truth)), Ok(()));
            source.send(destination, b"true");
            assert!(forged.verify_under(&source.cut().checkpoint()).is_err());
        }
    }
}
