//! The proof that a ledger has lost blocks, with which a recovery takes effect at once (protocol.md,
//! appendix C).

use alloc::vec::Vec;

use crate::{
    Any, Bare, Certificate, Checkpoint, Decode, DecodeError, Encode, Height, LossStatement, Reader,
    Rules, SignedHeader, Versioned,
};

/// An unverified proof that a ledger once had a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LossProof {
    /// The header, with its replicas' signatures.
    Header(SignedHeader),
    /// The certificate of its checkpoint. Another ledger may keep this when nobody has the header.
    Certificate(Certificate),
    /// The replicas' statement, for a block of which nobody has either.
    Statement(LossStatement),
}

/// What precedes a certificate. A header begins with its network's id, which is never this.
const CERTIFICATE_FOLLOWS: [u8; 32] = [0; 32];
/// What precedes a statement.
const STATEMENT_FOLLOWS: [u8; 32] = [0xff; 32];

impl LossProof {
    /// The header's checkpoint. For a statement, it is that of the block before.
    pub fn checkpoint(&self) -> Checkpoint {
        match self {
            Self::Header(signed) => signed.header.checkpoint(),
            Self::Certificate(certificate) => certificate.checkpoint.clone(),
            Self::Statement(statement) => statement.kept.clone(),
        }
    }

    /// The rules whose form it has.
    pub fn rules(&self) -> Rules {
        match self {
            Self::Header(signed) => signed.rules(),
            Self::Certificate(certificate) => certificate.rules(),
            Self::Statement(statement) => statement.rules(),
        }
    }

    /// Appends the bytes that it has in a recovery of `rules`. Under rules 2 it may itself have either
    /// form.
    pub(crate) fn encode_in(&self, rules: Rules, out: &mut Vec<u8>) {
        match (rules, self) {
            (Rules::ONE, Self::Header(it)) => it.encode_bare(out),
            (Rules::ONE, Self::Certificate(it)) => (CERTIFICATE_FOLLOWS, Bare(it)).encode(out),
            (Rules::ONE, Self::Statement(it)) => (STATEMENT_FOLLOWS, Bare(it)).encode(out),
            (_, Self::Header(it)) => (0u8, Any(it)).encode(out),
            (_, Self::Certificate(it)) => (1u8, Any(it)).encode(out),
            (_, Self::Statement(it)) => (2u8, Any(it)).encode(out),
        }
    }

    /// Reads what [`encode_in`](Self::encode_in) wrote.
    pub(crate) fn decode_in(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        if rules == Rules::ONE {
            let proof = Some(Self::decode(reader)?).filter(|it| it.rules() == rules);
            return proof.ok_or(DecodeError::Invalid("form of a proof of loss"));
        }
        match reader.read()? {
            0 => reader.any().map(Self::Header),
            1 => reader.any().map(Self::Certificate),
            2 => reader.any().map(Self::Statement),
            tag => Err(DecodeError::UnknownTag(tag)),
        }
    }

    /// The height of the block.
    pub fn lost_height(&self) -> Height {
        match self {
            Self::Statement(statement) => Height(statement.kept.height.0.saturating_add(1)),
            _ => self.checkpoint().height,
        }
    }
}

/// The bytes between nodes.
impl Encode for LossProof {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Header(signed) => signed.encode(out),
            Self::Certificate(certificate) => {
                out.extend(CERTIFICATE_FOLLOWS);
                certificate.encode(out);
            }
            Self::Statement(statement) => {
                out.extend(STATEMENT_FOLLOWS);
                statement.encode(out);
            }
        }
    }
}

impl Decode for LossProof {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let prefix = reader.clone().slice(CERTIFICATE_FOLLOWS.len())?.to_vec();
        if prefix == CERTIFICATE_FOLLOWS {
            reader.slice(prefix.len())?;
            reader.read().map(Self::Certificate)
        } else if prefix == STATEMENT_FOLLOWS {
            reader.slice(prefix.len())?;
            reader.read().map(Self::Statement)
        } else {
            reader.read().map(Self::Header)
        }
    }
}
