//! The source's receipt: a proof of one message's outcome that needs nothing from the destination
//! (protocol.md, section 7, "Outcomes"). It is the same for every kind of ledger.
//!
//! The committee certifies that the destination applied these very bytes. The source's own signed
//! header attests which refusals it had met by then.

use tidewater_protocol::{
    BatchWithProof, Certificate, Chain, Encode, EpochState, Genesis, Message, RangeProof,
    SignedHeader, VerifiedCertificate, VerifyError, canonical, leaf_hash,
};

use crate::{Body, Event, MessageError, Settled};

/// Why a source's receipt is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SourceReceiptError {
    /// A signature or a Merkle proof does not verify.
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    /// The event is about another lane or other messages, or does not give this one's outcome.
    #[error("the source's record does not give this message's outcome")]
    WrongEntry,
}

/// An unverified proof of a message's outcome, from its source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SourceReceipt {
    /// The handovers that lead to the certificate's committee, in the destination's history since the
    /// lane began.
    pub chain: Chain,
    /// A certificate of the destination.
    pub certificate: Certificate,
    /// The message, with its inclusion proof under the certificate's applied root.
    pub batch: BatchWithProof,
    /// The header of the source's block that recorded the outcome.
    pub signed_header: SignedHeader,
    /// The index of the event in that block.
    pub index: u64,
    /// The event.
    pub settled: Settled,
    /// The Merkle proof from the event to the header's root.
    pub path: RangeProof,
    /// The message's inclusion proof under the event's head.
    pub inclusion: RangeProof,
}

canonical!(struct SourceReceipt {
    chain, certificate, batch, signed_header, index, settled, path, inclusion
});

/// What a verified [`SourceReceipt`] says.
#[derive(Clone, Debug)]
pub struct VerifiedSourceReceipt {
    /// The message.
    pub message: Message,
    /// Why the destination refused the message, or `None` if it was delivered.
    pub refusal: Option<MessageError>,
    /// The destination's certificate.
    pub certified: VerifiedCertificate,
}

impl SourceReceipt {
    /// Verifies the receipt from genesis alone.
    pub fn verify(&self, genesis: &Genesis) -> Result<VerifiedSourceReceipt, SourceReceiptError> {
        let message = self.batch.only_message().map_err(VerifyError::from)?;
        let (id, header) = (message.id, &self.signed_header.header);
        // Section 7, "Outcomes": the event is the source's own, and covers the message. An answer is
        // never refused by another answer, so no event gives its outcome.
        let is_answer = Body::parse(&message.body).is_some_and(|body| body.content.is_answer());
        let is_of_lane =
            (header.ledger, self.settled.destination) == (id.lane.source, id.lane.destination);
        let refusal = self.settled.outcome(id.sequence).filter(|_| is_of_lane && !is_answer);
        let refusal = refusal.ok_or(SourceReceiptError::WrongEntry)?.err();

        // Section 7, "Outcomes": the destination is certified to have applied these very bytes.
        let applied = self.certificate.checkpoint.applied.get(id.lane.source.index());
        self.batch.verify(applied.ok_or(VerifyError::WrongLane { found: id.lane })?)?;
        let epoch_state = EpochState::from_lane_chain(genesis, id.lane.reverse(), &self.chain)?;
        let certified = epoch_state.verify_certificate(&self.certificate)?;

        // Section 7, "Outcomes": the event is about these bytes too, and is final on the source.
        let leaf = id.leaf_hash(&message.body);
        self.inclusion.verify(id.sequence.0..id.sequence.next().0, [leaf], &self.settled.head)?;
        let event = leaf_hash(&Event::<u8>::Settled(self.settled.clone()).to_bytes());
        self.path.verify(self.index..self.index.saturating_add(1), [event], &header.entries)?;
        self.signed_header.verify(genesis)?;
        Ok(VerifiedSourceReceipt { message, refusal, certified })
    }
}
