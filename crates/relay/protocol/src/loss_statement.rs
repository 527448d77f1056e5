//! The replicas' own statement that their ledger has lost blocks (protocol.md, section 6). It is the
//! proof for a recovery when no header of those blocks survives.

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

    /// Joins single replicas' statements into a valid one, if a quorum of them agree.
    pub fn combine(statements: &[Self], genesis: &Genesis) -> Option<Self> {
        let is_valid = |it: &&Self| it.verify_signers(genesis, |_| 1).is_ok();
        let valid = Vec::from_iter(statements.iter().filter(is_valid));
        valid.iter().find_map(|Self { kept, .. }| {
            let agreeing = valid.iter().filter(|it| it.kept == *kept);
            let mut signatures = Vec::from_iter(agreeing.flat_map(|it| it.signatures.clone()));
            signatures.sort();
            signatures.dedup_by_key(|(index, _)| *index);
            Some(Self { kept: kept.clone(), signatures }).filter(|it| it.verify(genesis).is_ok())
        })
    }

    /// Checks that a quorum of the ledger's replicas signed.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        self.verify_signers(genesis, quorum)
    }

    fn verify_signers(
        &self,
        genesis: &Genesis,
        needed: fn(usize) -> usize,
    ) -> Result<(), VerifyError> {
        genesis.check_network(self.kept.network)?;
        let replicas = &genesis.keys(self.kept.source)?.replicas;
        verify_quorum(replicas, needed(replicas.len()), &digest(&self.kept), &self.signatures)
    }
}

fn digest(kept: &Checkpoint) -> Digest {
    let tag = match kept.rules() {
        Rules::ONE => "tidewater/loss-statement/1",
        _ => "tidewater/loss-statement/2",
    };
    Digest::tagged(tag, &kept.to_bare_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Testnet, replica_key};
    use crate::{Decode, LedgerId, LossProof};

    #[test]
    fn only_a_quorum_of_distinct_replicas_that_name_one_block_proves_a_loss() {
        let (network, ledger) = (Testnet::new(4, 2), LedgerId(0));
        let mut source = network.source(ledger);
        let (kept, other) = (source.cut().checkpoint(), source.cut().checkpoint());
        let sign = |kept: &Checkpoint, index, signer| {
            LossStatement::sign(kept.clone(), index, &replica_key(ledger, signer))
        };
        let mut all = [(&kept, 0, 3), (&other, 3, 3), (&kept, 1, 1), (&kept, 2, 2), (&kept, 2, 2)]
            .map(|(kept, index, signer)| sign(kept, index, signer))
            .to_vec();
        assert_eq!(LossStatement::combine(&all, &network.genesis), None);
        all.push(sign(&kept, 0, 0));
        let proof = LossProof::Statement(LossStatement::combine(&all, &network.genesis).unwrap());
        assert_eq!(proof.lost_height(), kept.height.next());
        assert_eq!(LossProof::from_bytes(proof.to_bytes()), Ok(proof));
    }
}
