//! Shows stored headers with the signatures of the ledger's current keys (protocol.md, rule 5.11).
//!
//! What is stored stays as it was signed. A header that needs a retired key is signed again for each reader.

use bytes::Bytes;
use tidewater_protocol::{Decode, Encode, SignedHeader};

use super::frontend::Frontend;
use crate::ledger::FinalChain;

/// The most headers in one call of [`FinalChain::sign_again`].
pub const MAX_SIGNED_AGAIN: usize = 64;

impl<L: FinalChain> Frontend<L> {
    /// Whether a stored header needs a retired key. Its signatures were valid under the revision that it
    /// names, or in the form of rules 1 under some revision. Nobody signs that number, so a node stores only
    /// the proof of a `VerifiedHeader`, and never a header as it arrived.
    fn is_stale(&self, signed: &SignedHeader) -> bool {
        let mut history = self.ledger.genesis().key_history(self.ledger.id());
        history.next().is_some_and(|(_, now)| {
            history.take_while(|(number, _)| *number >= signed.revision).any(|(_, then)| {
                let mut signers = signed.signatures.iter().map(|(index, _)| usize::from(*index));
                signers.any(|index| then.replicas.get(index) != now.replicas.get(index))
            })
        })
    }

    fn has_revised_keys(&self) -> bool {
        self.ledger.genesis().ring.number(self.ledger.id()) > 0
    }

    /// Signs a stored header again, if it needs a retired key.
    pub async fn renew(&self, signed: &mut SignedHeader) {
        if self.is_stale(signed) {
            self.ledger.sign_again(vec![signed]).await;
        }
    }

    /// Like [`renew`](Self::renew), for an encoded header.
    pub async fn renew_encoded(&self, encoded: &mut Bytes) {
        if self.has_revised_keys()
            && let Ok(mut signed) = SignedHeader::from_bytes(encoded.clone())
        {
            self.renew(&mut signed).await;
            *encoded = signed.to_bytes();
        }
    }
}
