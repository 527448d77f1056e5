//! History proofs: one signed header shows that many earlier checkpoints are its ledger's own
//! (protocol.md, rule 2.7).

use alloc::vec::Vec;

use crate::header::extend_history;
use crate::{
    Bare, Decode, DecodeError, Digest, Encode, Genesis, Reader, Rules, SignedHeader, VerifyError,
};

/// The most checkpoints in a history proof, beside its header's own.
pub const MAX_HISTORY: usize = 16_384;

/// An unverified proof that a ledger finalized some checkpoints of rules 2.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryProof {
    /// The [`history`](crate::Header::history) of the first checkpoint's header.
    pub start: Digest,
    /// The digests of that checkpoint and of each later one before the header, in order.
    pub digests: Vec<Digest>,
    /// A later header of rules 2.
    pub signed_header: SignedHeader,
}

impl HistoryProof {
    /// Verifies the proof, and returns the digests of the checkpoints that it shows. The last is the
    /// header's own. The caller checks which ledger the header names.
    pub fn verify(&self, genesis: &Genesis) -> Result<Vec<Digest>, VerifyError> {
        let verified = self.signed_header.verify_narrowed(genesis)?;
        let history = self.digests.iter().fold(self.start, |chain, it| extend_history(&chain, it));
        if verified.header().history() != Some(history) {
            return Err(VerifyError::WrongRoot);
        }
        Ok(self.digests.iter().copied().chain([verified.checkpoint().digest()]).collect())
    }
}

impl Encode for HistoryProof {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.start, &self.digests, Bare(&self.signed_header)).encode(out);
    }
}

impl Decode for HistoryProof {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (start, digests) = (reader.read()?, reader.list(MAX_HISTORY)?);
        Ok(Self { start, digests, signed_header: reader.bare(Rules::TWO)? })
    }
}
