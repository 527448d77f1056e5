//! A proof that one message was sent, which anybody can verify offline from genesis (protocol.md,
//! section 7).
//!
//! Like a new light client, it trusts every committee along its handovers. It does not show that
//! the message was applied: a receipt does.

use alloc::vec::Vec;

use crate::{
    Chain, DecodeError, Delivery, Encode, EpochState, Genesis, InFile, Message, MessageId, Proof,
    Proved, Reader, Rules, VerifiedCertificate, VerifyError, Versioned,
};

/// A delivery of one message, with the handovers that lead to its committee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MessageProof {
    /// The handovers that lead to the certificate's committee. With a recovery, the proof trusts
    /// the source's governors.
    pub chain: Chain,
    /// The message, its range proof and its certificate.
    pub delivery: Delivery,
}

impl Proof for MessageProof {
    const PROVED: Proved = Proved::Message;

    fn latest_rules(&self) -> Rules {
        self.chain.latest_rules().max(self.delivery.rules())
    }

    fn encode_in(&self, rules: Rules, out: &mut Vec<u8>) {
        self.chain.encode_in(rules, out);
        InFile(rules, &self.delivery).encode(out);
    }

    fn decode_in(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { chain: Chain::decode_in(rules, reader)?, delivery: reader.in_file(rules)? })
    }
}

crate::proof_file!(MessageProof);

impl MessageProof {
    /// Adds to `delivery` the part of `known` that it needs.
    pub fn new(delivery: Delivery, known: &Chain) -> Option<Self> {
        let chain = known.leading_to(&delivery.certificate.checkpoint)?;
        Some(Self { chain, delivery })
    }

    /// Verifies the proof, and returns the message and its certificate.
    pub fn verify(&self, genesis: &Genesis) -> Result<(Message, VerifiedCertificate), VerifyError> {
        let Delivery { certificate, batch } = &self.delivery;
        let messages = &batch.messages;
        // Section 7: a message proof holds exactly one message.
        let Some((sequence, body)) = messages.iter().next().filter(|_| messages.len() == 1) else {
            return Err(DecodeError::Invalid("number of messages").into());
        };
        // Section 7: the message is under the checkpoint's root.
        batch.verify_under(&certificate.checkpoint)?;
        // Section 7: the chain leads from genesis to the committee that signed the certificate.
        let epoch_state = EpochState::from_chain(genesis, messages.lane().source, &self.chain)?;
        let id = MessageId { lane: messages.lane(), sequence };
        Ok((
            Message { id, body: messages.packed().slice_ref(body) },
            epoch_state.verify_certificate(certificate)?,
        ))
    }
}
