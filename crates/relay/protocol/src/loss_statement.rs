//! The replicas' statement that their ledger had lost blocks, which an earlier release's recovery
//! may hold. No replica makes one any more.

use alloc::vec::Vec;

use crate::ledger_keys::verify_quorum;
use crate::{
    Bare, Checkpoint, DecodeError, Digest, Encode, Genesis, MAX_MEMBERS, Reader, Rules, Signature,
    SigningKey, VerifyError, Versioned, canonical, quorum,
};

/// An unverified statement by replicas that a later block than their newest was, or may have been, final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LossStatement {
    /// The checkpoint of the newest block that they still have.
    pub kept: Checkpoint,
    /// The replicas' indices, ascending, and their signatures.
    pub signatures: Vec<(u16, Signature)>,
}

canonical!(struct LossStatement { kept, signatures <= MAX_MEMBERS });

impl Versioned for LossStatement {
    fn rules(&self) -> Rules {
        self.kept.rules()
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        (Bare(&self.kept), &self.signatures).encode(out);
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { kept: reader.bare(rules)?, signatures: reader.list(MAX_MEMBERS)? })
    }
}

impl LossStatement {
    /// The statement of the replica with this `index`.
    pub fn sign(kept: Checkpoint, index: u16, key: &SigningKey) -> Self {
        Self { signatures: [(index, key.sign_digest(&digest(&kept)))].into(), kept }
    }

    /// Checks that a quorum of the ledger's replicas signed.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        genesis.check_network(self.kept.network)?;
        let replicas = &genesis.keys(self.kept.source)?.replicas;
        verify_quorum(replicas, quorum(replicas.len()), &digest(&self.kept), &self.signatures)
    }
}

fn digest(kept: &Checkpoint) -> Digest {
    let tag = match kept.rules() {
        Rules::ONE => "tidewater/loss-statement/1",
        _ => "tidewater/loss-statement/2",
    };
    Digest::tagged(tag, &kept.to_bare_bytes())
}
