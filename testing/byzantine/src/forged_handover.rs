//! A forged handover to the attacker's own committee, at a height that the source never reaches.
//!
//! All colluding validators compute the same one for each source and epoch, so they never
//! contradict each other. Every count in it is larger than the true one will ever be, so only its
//! time can refute it.

use tidewater_protocol::{
    BatchPath, Checkpoint, Committee, Digest, Era, Height, RowLists, Rows, Rules, SigningKey,
    TreeHead, ValidatorInfo, VerifyError, Versioned, VoteKey,
};

const FAR: u64 = 1 << 60;
/// A far height that rules 2 can express.
const FAR_NUMBER: u64 = 1 << 39;

/// The vote key of one member of the attacker's committee.
pub fn attacker_key(seat: usize) -> VoteKey {
    VoteKey::from_seed(Digest::of(format!("puppet/{seat}").as_bytes()).0)
}

/// A committee of `size` whose keys the attacker holds, with the rules and the register of `like`.
pub fn attacker_committee(like: &Committee, size: usize) -> Result<Committee, VerifyError> {
    let member = |seat| {
        let name = format!("puppet/{seat}");
        let identity = SigningKey::from_seed(Digest::of(name.as_bytes()).0).verifying_key();
        ValidatorInfo::new(&attacker_key(seat), identity)
    };
    like.with_members((0..size).map(member).collect())
}

/// The checkpoint that ends the epoch of `truth` at `time_ms`, in favour of `next`.
pub fn checkpoint(truth: &Checkpoint, time_ms: u64, next: &Committee) -> Checkpoint {
    let (ledgers, block) = (truth.ledgers(), Digest::of(b"usurped"));
    let lists = RowLists {
        outbound: vec![TreeHead { size: FAR, root: block }; ledgers],
        applied: vec![TreeHead { size: FAR, ..TreeHead::empty() }; ledgers],
        adopted: vec![Era(FAR); ledgers],
    };
    Checkpoint {
        height: Height(if truth.rules() == Rules::ONE { FAR } else { FAR_NUMBER }),
        time_ms,
        block,
        rows: Rows::new(truth.rules(), truth.source, lists),
        next: Some(next.digest()),
        ..truth.clone()
    }
}

/// What a BLS vote for `checkpoint` alone signs, as one for a handover does.
pub fn bls_message(checkpoint: &Checkpoint) -> Digest {
    let path = BatchPath::alone(checkpoint.rules());
    path.signed_digest(&checkpoint.digest()).expect("the path is our own")
}
