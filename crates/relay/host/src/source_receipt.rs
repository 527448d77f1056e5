//! The source's receipt: a proof of one message's outcome that needs nothing from the destination
//! (protocol.md, section 7, "Outcomes"). It is the same for every kind of ledger.
//!
//! The committee certifies that the destination applied these very bytes. The source's own signed
//! header attests which refusals it had met by then.

use tidewater_protocol::{
    BatchWithProof, Certificate, Chain, DecodeError, Encode, EpochState, Genesis, InFile, Message,
    Narrow, Proof, Proved, RangeProof, Reader, Rules, SignedHeader, VerifiedCertificate,
    VerifyError, Versioned, proof_file,
};

use crate::{Body, Event, EventSalt, MessageError, Settled};

/// The tag of [`Event::Settled`], which a file of rules 1 leaves out.
const SETTLED_TAG: u8 = 8;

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
    /// The event's salt.
    pub salt: EventSalt,
    /// The event.
    pub settled: Settled,
    /// The Merkle proof from the event to the header's root.
    pub path: RangeProof,
    /// The message's inclusion proof under the event's head.
    pub inclusion: RangeProof,
}

impl Proof for SourceReceipt {
    const PROVED: Proved = Proved::SourceReceipt;

    fn latest_rules(&self) -> Rules {
        self.chain.latest_rules().max(self.certificate.rules()).max(self.signed_header.rules())
    }

    fn encode_in(&self, rules: Rules, out: &mut Vec<u8>) {
        self.chain.encode_in(rules, out);
        InFile(rules, &self.certificate.narrowed(self.batch.messages.lane().source))
            .encode_opened(out);
        (&self.batch, InFile(rules, &self.signed_header), self.index, self.salt).encode(out);
        if rules != Rules::ONE {
            out.push(SETTLED_TAG);
        }
        (&self.settled, &self.path, &self.inclusion).encode(out);
    }

    fn decode_in(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let (chain, certificate) =
            (Chain::decode_in(rules, reader)?, reader.opened_in_file(rules)?);
        let (batch, signed_header): (_, SignedHeader) = (reader.read()?, reader.in_file(rules)?);
        let (index, salt) = (reader.read()?, EventSalt::decode(signed_header.rules(), reader)?);
        if rules != Rules::ONE && !reader.skip_prefix(&[SETTLED_TAG]) {
            return Err(DecodeError::Invalid("event of a source's receipt"));
        }
        let (settled, path, inclusion) = reader.read()?;
        Ok(Self { chain, certificate, batch, signed_header, index, salt, settled, path, inclusion })
    }
}

proof_file!(SourceReceipt);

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
        self.batch.verify(&self.certificate.checkpoint.row(id.lane.source)?.applied)?;
        let (epoch_state, genesis) =
            EpochState::from_lane_chain(genesis, id.lane.reverse(), &self.chain)?;
        let certified = epoch_state.verify_certificate(&self.certificate)?;

        // Section 7, "Outcomes": the event is about these bytes too, and is final on the source.
        let leaf = id.leaf_hash(&message.body);
        self.inclusion.verify(id.sequence.0..id.sequence.next().0, [leaf], &self.settled.head)?;
        let event = self
            .salt
            .leaf(header.rules(), &Event::<u8>::Settled(self.settled.clone()))
            .map_err(VerifyError::from)?;
        self.path.verify(self.index..self.index.saturating_add(1), [event], &header.entries)?;
        self.signed_header.verify_narrowed(&genesis)?;
        Ok(VerifiedSourceReceipt { message, refusal, certified })
    }
}
