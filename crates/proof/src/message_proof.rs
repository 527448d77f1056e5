//! A proof that one message was sent, which anyone can check offline from genesis.
//! Like a new light client, it trusts every committee along its handovers.
//! It says nothing of whether the message was applied: a receipt does.

use alloc::vec::Vec;

use crate::{
    Certified, Delivery, Genesis, Handover, MAX_HANDOVERS, Malformed, Message, MessageId, Refusal,
    Term, canonical,
};

/// A delivery of one message, with the handovers that lead to its committee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MessageProof {
    /// From genesis or the last recovery, oldest first.
    pub handovers: Vec<Handover>,
    /// The message, its range proof and its certificate.
    pub delivery: Delivery,
}

canonical!(struct MessageProof { handovers <= MAX_HANDOVERS, delivery });

impl MessageProof {
    /// Adds to `delivery` the handovers that it needs, if they are among `known`.
    pub fn new(delivery: Delivery, known: &[Handover]) -> Option<Self> {
        let handovers = Handover::leading_to(&delivery.certificate.checkpoint, known)?;
        Some(Self { handovers, delivery })
    }

    /// The message that is proved, and the checkpoint that it is under.
    pub fn verify(&self, genesis: &Genesis) -> Result<(Message, Certified), Refusal> {
        let Delivery { certificate, excerpt } = &self.delivery;
        let run = &excerpt.run;
        let Some((sequence, body)) = run.iter().next().filter(|_| run.len() == 1) else {
            return Err(Malformed::Invalid("number of messages").into());
        };
        excerpt.verify_under(&certificate.checkpoint)?;
        let term = Term::reached(genesis, run.lane().source, &self.handovers)?;
        let id = MessageId { lane: run.lane(), sequence };
        Ok((Message { id, body: run.packed().slice_ref(body) }, term.certify(certificate)?))
    }
}
