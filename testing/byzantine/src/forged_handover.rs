//! A forged handover to the attacker's own committee, at a height that the source never reaches.
//!
//! All colluding validators compute the same one for each source and epoch, so they never
//! contradict each other. Every count in it is larger than the true one will ever be, so only its
//! time can refute it.

use tidewater_protocol::{
    Checkpoint, Committee, Digest, Era, Height, SigningKey, TreeHead, ValidatorInfo, VerifyError,
    VoteKey,
};

const FAR: u64 = 1 << 60;

/// The vote key of one member of the attacker's committee.
pub fn attacker_key(seat: usize) -> VoteKey {
    VoteKey::from_seed(Digest::of(format!("puppet/{seat}").as_bytes()).0)
}

/// A committee of `size` whose keys the attacker holds.
pub fn attacker_committee(size: usize) -> Result<Committee, VerifyError> {
    let member = |seat| {
        let name = format!("puppet/{seat}");
        let identity = SigningKey::from_seed(Digest::of(name.as_bytes()).0).verifying_key();
        ValidatorInfo::new(&attacker_key(seat), identity)
    };
    Committee::new((0..size).map(member).collect())
}

/// The checkpoint that ends the epoch of `truth` at `time_ms`, in favour of `next`.
pub fn checkpoint(truth: &Checkpoint, time_ms: u64, next: &Committee) -> Checkpoint {
    let (ledgers, block) = (truth.outbound.len(), Digest::of(b"usurped"));
    Checkpoint {
        height: Height(FAR),
        time_ms,
        block,
        outbound: vec![TreeHead { size: FAR, root: block }; ledgers],
        applied: vec![TreeHead { size: FAR, ..TreeHead::empty() }; ledgers],
        adopted: vec![Era(FAR); ledgers],
        next: Some(next.digest()),
        ..truth.clone()
    }
}
