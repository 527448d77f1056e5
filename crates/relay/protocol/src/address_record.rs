//! Address records: a node's signed word on where it listens (protocol.md, rules 5.14 and 5.15).

use alloc::string::String;
use core::cmp::Reverse;

use crate::addresses::is_valid_endpoint;
use crate::{
    Digest, Encode, NetworkId, Signature, SigningKey, VerifyError, VerifyingKey, canonical,
};

/// How far a record's time may be ahead of its verifier's clock. No record can bind its key for longer.
const MAX_LEAD_MS: u64 = 3_600_000;

/// An unverified announcement of a node's address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AddressRecord {
    /// The node's identity key.
    pub key: VerifyingKey,
    /// When the record was signed, in Unix milliseconds.
    pub time_ms: u64,
    /// The address, as `host:port`.
    pub endpoint: String,
    /// The key's signature.
    pub signature: Signature,
}

canonical!(struct AddressRecord { key, time_ms, endpoint, signature });

impl AddressRecord {
    /// Signs a record with the node's identity `key`.
    pub fn sign(network: NetworkId, key: &SigningKey, time_ms: u64, endpoint: String) -> Self {
        let unsigned =
            Self { key: key.verifying_key(), time_ms, endpoint, signature: Signature([0; 64]) };
        Self { signature: key.sign_digest(&unsigned.digest(network)), ..unsigned }
    }

    /// The digest that the key signs.
    pub fn digest(&self, network: NetworkId) -> Digest {
        let signed = (network, self.key, self.time_ms, &self.endpoint);
        Digest::tagged("tidewater/address/1", &signed.to_bytes())
    }

    /// Checks the endpoint, the time and the signature (rule 5.14). The caller checks whose key it is.
    pub fn verify(&self, network: NetworkId, now_ms: u64) -> Result<(), VerifyError> {
        is_valid_endpoint(&self.endpoint).then_some(()).ok_or(VerifyError::BadAddresses)?;
        if self.time_ms > now_ms.saturating_add(MAX_LEAD_MS) {
            return Err(VerifyError::TimeAhead { found_ms: self.time_ms, now_ms });
        }
        self.key.verify_raw(&self.digest(network).0, &self.signature)
    }

    /// Whether it replaces the `other` record of its key (rule 5.15).
    pub fn supersedes(&self, other: &Self, network: NetworkId) -> bool {
        let rank = |it: &Self| (it.time_ms, Reverse(it.digest(network)));
        rank(self) > rank(other)
    }
}
