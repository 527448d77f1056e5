//! Confirmations: one end's own signed word on a lane, shown to the other end (protocol.md, section
//! 7, "Confirmation").
//!
//! Deliveries rest on the committee alone. Forgetting data does not, since a Byzantine quorum could
//! otherwise destroy what a recovery needs.

use alloc::vec::Vec;

use crate::{
    Bare, ConsistencyProof, Decode, DecodeError, Encode, Genesis, Lane, LedgerId, LogRow, Narrow,
    Opening, Reader, Row, Rules, SignedHeader, TreeHead, VerifyError, Versioned, canonical,
    self_describing,
};

/// An unverified proof that what a lane's destination applied is what its source sent.
///
/// One end's head is in the signed header. The other's is `head`, which that ledger must recognize.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Confirmation {
    /// The lane.
    pub lane: Lane,
    /// A header of the destination, for the source. Or a header of the source, for the destination.
    pub signed_header: SignedHeader,
    /// The head that the receiving ledger had: of the sent messages, or of the applied ones.
    pub head: TreeHead,
    /// The consistency proof from the applied messages to the sent ones.
    pub proof: ConsistencyProof,
}

impl Confirmation {
    /// Whether the header is the destination's, so that this is for the lane's source.
    pub fn is_for_source(&self) -> bool {
        self.signed_header.header.ledger == self.lane.destination
    }

    /// The ledger that it is for.
    pub fn receiver(&self) -> LedgerId {
        if self.is_for_source() { self.lane.source } else { self.lane.destination }
    }

    /// How many messages this confirms, if it is valid.
    pub fn count(&self) -> u64 {
        match self.is_for_source() {
            true => self.signed_header.header.cursor(self.lane.source),
            false => self.head.size,
        }
    }

    /// The same claim, as one part of a confirmation of both lanes.
    pub fn to_joint(&self) -> JointConfirmation {
        let part = Some(Part { head: self.head, proof: self.proof.clone() });
        let (sent, received) = if self.is_for_source() { (part, None) } else { (None, part) };
        JointConfirmation::new(&self.signed_header, self.receiver(), sent, received)
    }

    /// Checks the proof and the header's signatures. The caller checks `head` and the eras.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        // Section 7, confirmation: the header is of one end of the lane, and lists the other.
        let (header, joint) = (&self.signed_header.header, self.to_joint());
        if !self.is_for_source() && header.ledger != self.lane.source {
            return Err(VerifyError::WrongLane { found: self.lane });
        }
        let row = header.row(self.receiver())?;
        joint.sent.iter().try_for_each(|it| it.verify_sent(&row))?;
        joint.received.iter().try_for_each(|it| it.verify_received(&row))?;
        // Section 4: a quorum of that ledger's replicas signed the header.
        self.signed_header.verify_narrowed(genesis).map(drop)
    }
}

/// Under rules 2 it has the bytes of a [`JointConfirmation`] with one part.
impl Versioned for Confirmation {
    fn rules(&self) -> Rules {
        self.signed_header.rules()
    }

    fn encode_bare(&self, out: &mut Vec<u8>) {
        match self.rules() {
            Rules::ONE => {
                (self.lane, Bare(&self.signed_header), self.head, &self.proof).encode(out)
            }
            _ => self.to_joint().encode(out),
        }
    }

    fn decode_bare(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        if rules != Rules::ONE {
            let single = JointConfirmation::decode_under(rules, reader)?.to_single();
            return single.ok_or(DecodeError::Invalid("parts of a confirmation"));
        }
        let (lane, signed_header) = (reader.read()?, reader.bare(rules)?);
        Ok(Self { lane, signed_header, head: reader.read()?, proof: reader.read()? })
    }
}

self_describing!(Confirmation);

/// What a confirmation says of one lane, beside the other end's head in the header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// See [`Confirmation::head`].
    pub head: TreeHead,
    /// See [`Confirmation::proof`].
    pub proof: ConsistencyProof,
}

canonical!(struct Part { head, proof });

impl Part {
    /// Checks that what the ledger of `row` applied is a prefix of the sent messages in `head`.
    pub fn verify_sent(&self, row: &Row) -> Result<(), VerifyError> {
        self.proof.verify(&row.applied, &self.head)
    }

    /// Checks that the applied messages in `head` are a prefix of what the ledger of `row` sent.
    pub fn verify_received(&self, row: &Row) -> Result<(), VerifyError> {
        self.proof.verify(&self.head, &row.outbound)
    }
}

/// An unverified confirmation of both lanes between the receiving ledger and the header's (rules 7.2
/// and 7.3). It has an encoding only under rules 2.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JointConfirmation {
    /// The other ledger's header, with the receiving ledger's row.
    pub signed_header: SignedHeader,
    /// The receiving ledger's [`LogRow`] in that header.
    pub log: Option<Opening<LogRow>>,
    /// The part about the receiving ledger's outbound lane.
    pub sent: Option<Part>,
    /// The part about its inbound lane.
    pub received: Option<Part>,
}

impl JointConfirmation {
    /// The confirmation of these parts to `receiver`.
    pub fn new(
        signed_header: &SignedHeader,
        receiver: LedgerId,
        sent: Option<Part>,
        received: Option<Part>,
    ) -> Self {
        Self { signed_header: signed_header.narrowed(receiver), log: None, sent, received }
    }

    /// Reads one whose header has the form of `rules`.
    pub(crate) fn decode_under(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let signed_header = SignedHeader::decode_opened(rules, reader)?;
        let (log, sent, received) = reader.read()?;
        Ok(Self { signed_header, log, sent, received })
    }

    /// Each of its parts as a confirmation to `receiver`.
    pub fn split(&self, receiver: LedgerId) -> impl Iterator<Item = Confirmation> {
        let outbound = Lane { source: receiver, destination: self.signed_header.header.ledger };
        [(outbound, &self.sent), (outbound.reverse(), &self.received)].into_iter().filter_map(
            |(lane, part)| {
                let Part { head, proof } = part.clone()?;
                Some(Confirmation { lane, signed_header: self.signed_header.clone(), head, proof })
            },
        )
    }

    /// The confirmation of one lane that has the same bytes, if there is one.
    pub(crate) fn to_single(&self) -> Option<Confirmation> {
        let receiver = self.signed_header.opening()?.row.peer;
        let is_single = self.log.is_none() && self.sent.is_some() != self.received.is_some();
        self.split(receiver)
            .next()
            .filter(|_| is_single && receiver != self.signed_header.header.ledger)
    }
}

impl Encode for JointConfirmation {
    fn encode(&self, out: &mut Vec<u8>) {
        self.signed_header.encode_opened(out);
        (&self.log, &self.sent, &self.received).encode(out);
    }
}

impl Decode for JointConfirmation {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::decode_under(Rules::TWO, reader)
    }
}
