//! Proofs of what became of one message, checked offline from genesis (ledger.md, "Outcome proofs").
//!
//! A [`Receipt`] names messages by number only, and a forged or restored source can give one number
//! to two messages. Its entry also holds the lane head under which they were applied, so an
//! inclusion proof under that head binds the receipt to the message's bytes.

use tidewater_protocol::{
    Admission, BatchWithProof, Decode, DecodeError, Encode, Genesis, InFile, LedgerId, Message,
    MessageId, MessageProof, Narrow, Proof, Proved, Reader, Rules, SignedHeader,
    VerifiedCertificate, VerifiedHeader, VerifyError, Versioned, WithAdmission, canonical,
};

use tidewater_host::{SourceReceipt, SourceReceiptError};

use crate::{Body, Content, LedgerEvent, MessageError, MessageFailure, Outcome, Receipt};

const VERSION: u8 = 3;

/// Why an outcome proof is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OutcomeError {
    /// A signature or a Merkle proof does not verify.
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    /// The receipt is for other messages, or another kind of event.
    #[error("the receipt does not cover message {0}")]
    WrongEntry(MessageId),
    /// The refund does not return this message's value to its sender.
    #[error("message {0} is not this message's refund, or was refused")]
    WrongRefund(MessageId),
}

/// A destination's receipt, with one of the messages that it covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BoundReceipt {
    /// The message, with its inclusion proof under the lane head in the receipt.
    pub batch: BatchWithProof,
    /// The receipt of the block that applied the message's sequence number.
    pub receipt: Receipt,
}

canonical!(struct BoundReceipt { batch, receipt });

impl BoundReceipt {
    /// Verifies the receipt and the inclusion proof. Returns the message and its outcome.
    pub fn verify(&self, genesis: &Genesis) -> Result<(Message, Outcome), OutcomeError> {
        self.receipt.verify(genesis)?;
        self.outcome()
    }

    /// Like [`verify`](Self::verify), for a caller that has already verified the receipt.
    pub fn outcome(&self) -> Result<(Message, Outcome), OutcomeError> {
        let message = self.batch.only_message().map_err(VerifyError::from)?;
        let id @ MessageId { lane, sequence } = message.id;

        // ledger.md, "Outcome proofs": the receipt is the destination's, and covers the message's
        // number.
        let LedgerEvent::Applied(applied) = &self.receipt.event else {
            return Err(OutcomeError::WrongEntry(id));
        };
        let covers = applied.source == lane.source && applied.sequences.contains(&sequence);
        if self.receipt.signed_header.header.ledger != lane.destination || !covers {
            return Err(OutcomeError::WrongEntry(id));
        }
        // ledger.md, "Outcome proofs": the message is a leaf of the tree from which the destination
        // applied it.
        self.batch.verify(&applied.head)?;
        Ok((message, applied.outcome(sequence)))
    }

    /// If the message is a transfer that a restored destination has refused again, returns that
    /// refusal. It carries no refund, because the lost history has sent one.
    pub fn repeated_refusal(&self) -> Option<MessageId> {
        let (message, Outcome::Failed(failure)) = self.outcome().ok()? else { return None };
        let sequence = failure.refusal.filter(|_| was_refunded_before(&message, failure))?;
        Some(MessageId { lane: message.id.lane.reverse(), sequence })
    }
}

fn was_refunded_before(message: &Message, failure: MessageFailure) -> bool {
    let content = Body::parse(&message.body).map(|it| it.content);
    matches!(content, Some(Content::Transfer { .. }))
        && failure.refusal.is_some()
        && !failure.is_refunded
        && failure.reason != MessageError::AppliedEarlier
}

/// The outcome of a message, as far as a proof shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProvenOutcome {
    /// The message took effect on its destination.
    Delivered,
    /// The message failed, and its value is back with its sender.
    Refunded(MessageError),
    /// The message failed, and its refund went to the source's suspense account.
    RefundSuspended(MessageError),
    /// The message failed, and its refund was sent. The proof does not show that the refund
    /// arrived.
    RefundNotShown(MessageError),
    /// The message failed, and carried no value.
    Failed(MessageError),
    /// The destination holds the message's value as a claim of its recipient, which governors pay out
    /// or dismiss. Nothing is refunded, so the sender must not take this for a failure.
    Held,
    /// The destination applied the message, and its source says that no refusal came back. The source
    /// is the payer's ledger, so a payee must not take this for a delivery.
    SourceSaysDelivered,
    /// The destination applied the message, and its source says that it was refused.
    SourceSaysRefused(MessageError),
    /// The message was sent. The proof shows nothing more.
    Sent,
}

impl std::fmt::Display for ProvenOutcome {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Delivered => "delivered",
            Self::Refunded(_) => "failed and refunded",
            Self::RefundSuspended(_) => "failed, refund in suspense",
            Self::RefundNotShown(_) => "failed, refund not shown",
            Self::Failed(_) => "failed, nothing to refund",
            Self::Held => "held as a claim by its destination",
            Self::SourceSaysDelivered => "applied, and delivered on its source's word",
            Self::SourceSaysRefused(_) => "applied, and refused on its source's word",
            Self::Sent => "sent, outcome not shown",
        })
    }
}

impl ProvenOutcome {
    /// Why the message failed, if it did.
    pub fn reason(self) -> Option<MessageError> {
        match self {
            Self::Refunded(why)
            | Self::RefundSuspended(why)
            | Self::RefundNotShown(why)
            | Self::Failed(why)
            | Self::SourceSaysRefused(why) => Some(why),
            _ => None,
        }
    }
}

/// The file that `tidewater proof` writes: one message, and as much of its outcome as was known.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "proofs are handled one at a time")]
pub enum OutcomeProof {
    /// The message is final on its source.
    Sent {
        /// A final header of the source.
        signed_header: SignedHeader,
        /// The message, with its inclusion proof under that header.
        batch: BatchWithProof,
    },
    /// The committee certified the message, and its destination recorded an outcome.
    Settled {
        /// The message, under the certificate with which it was delivered.
        certified: MessageProof,
        /// The destination's receipt.
        receipt: Receipt,
        /// If a transfer failed and its refund has arrived, the source's receipt for that.
        refund: Option<BoundReceipt>,
    },
    /// The committee certified the message. `tidewater proof --aggregate` writes this.
    Certified(MessageProof),
    /// The source's receipt, which any kind of ledger gives without asking the destination.
    FromSource(SourceReceipt),
}

/// Who attests that a message was sent.
#[derive(Clone, Debug)]
pub enum Attester {
    /// A quorum of the source's replicas.
    Replicas(VerifiedHeader),
    /// A quorum of the committee.
    Committee(VerifiedCertificate),
}

/// What a verified [`OutcomeProof`] says.
#[derive(Clone, Debug)]
pub struct VerifiedOutcome {
    /// The message.
    pub message: Message,
    /// The message's outcome.
    pub outcome: ProvenOutcome,
    /// Who attests that the message was sent.
    pub attester: Attester,
}

impl OutcomeProof {
    /// The source and the destination of the message, unverified.
    pub fn ledgers(&self) -> [LedgerId; 2] {
        let batch = match self {
            Self::Sent { batch, .. } => batch,
            Self::Settled { certified, .. } | Self::Certified(certified) => {
                &certified.delivery.batch
            }
            Self::FromSource(receipt) => &receipt.batch,
        };
        let lane = batch.messages.lane();
        [lane.source, lane.destination]
    }

    /// Verifies every part of the proof, and that all parts are about the same message.
    pub fn verify(&self, genesis: &Genesis) -> Result<VerifiedOutcome, OutcomeError> {
        match self {
            Self::Sent { signed_header, batch } => {
                let message = batch.only_message().map_err(VerifyError::from)?;
                batch.verify_under(&signed_header.header.checkpoint())?;
                let attester = Attester::Replicas(signed_header.verify_narrowed(genesis)?);
                Ok(VerifiedOutcome { message, outcome: ProvenOutcome::Sent, attester })
            }
            Self::Certified(proof) => {
                let (message, certified) = proof.verify(genesis)?;
                let attester = Attester::Committee(certified);
                Ok(VerifiedOutcome { message, outcome: ProvenOutcome::Sent, attester })
            }
            Self::FromSource(receipt) => {
                let verified = receipt.verify(genesis).map_err(|error| match error {
                    SourceReceiptError::Invalid(error) => OutcomeError::Invalid(error),
                    SourceReceiptError::WrongEntry => {
                        let messages = &receipt.batch.messages;
                        OutcomeError::WrongEntry(MessageId {
                            lane: messages.lane(),
                            sequence: messages.first(),
                        })
                    }
                })?;
                let (message, attester) =
                    (verified.message, Attester::Committee(verified.certified));
                let outcome = (verified.refusal)
                    .map_or(ProvenOutcome::SourceSaysDelivered, ProvenOutcome::SourceSaysRefused);
                Ok(VerifiedOutcome { message, outcome, attester })
            }
            Self::Settled { certified, receipt, refund } => {
                let attester = Attester::Committee(certified.verify(genesis)?.1);
                let bound = BoundReceipt {
                    batch: certified.delivery.batch.clone(),
                    receipt: receipt.clone(),
                };
                let (message, outcome) = bound.verify(genesis)?;
                let outcome = with_refund(&message, outcome, refund.as_ref(), genesis)?;
                Ok(VerifiedOutcome { message, outcome, attester })
            }
        }
    }
}

fn with_refund(
    message: &Message,
    outcome: Outcome,
    refund: Option<&BoundReceipt>,
    genesis: &Genesis,
) -> Result<ProvenOutcome, OutcomeError> {
    let Some(refund) = refund else {
        return Ok(match outcome {
            Outcome::Delivered => ProvenOutcome::Delivered,
            Outcome::Failed(it) if it.is_refunded || was_refunded_before(message, it) => {
                ProvenOutcome::RefundNotShown(it.reason)
            }
            Outcome::Failed(it) if it.reason == MessageError::Suspended => ProvenOutcome::Held,
            Outcome::Failed(it) => ProvenOutcome::Failed(it.reason),
        });
    };
    let (returned, arrival) = refund.verify(genesis)?;
    let wrong = OutcomeError::WrongRefund(returned.id);
    let Outcome::Failed(failure) = outcome else { return Err(wrong) };
    // ledger.md, "Outcome proofs": the refund has the number that the destination gave it, and
    // returns this message's value to its sender.
    let returned_body = Body::parse(&returned.body);
    let Some(Content::Refusal { root, .. }) = returned_body.map(|it| it.content) else {
        return Err(wrong);
    };
    let due = Body::refusing(Body::parse(&message.body), message.id.sequence, root, failure.reason);
    let is_due = returned.id.lane == message.id.lane.reverse()
        && failure.refund() == Some(returned.id.sequence)
        && returned_body == due;
    match arrival {
        Outcome::Delivered if is_due => Ok(ProvenOutcome::Refunded(failure.reason)),
        Outcome::Failed(it) if is_due && it.reason == MessageError::Suspended => {
            Ok(ProvenOutcome::RefundSuspended(failure.reason))
        }
        _ => Err(wrong),
    }
}

impl Proof for OutcomeProof {
    const PROVED: Proved = Proved::Outcome;

    fn latest_rules(&self) -> Rules {
        match self {
            Self::Sent { signed_header, .. } => signed_header.rules(),
            Self::Settled { certified, receipt, refund } => {
                let receipts = refund.iter().map(|it| &it.receipt).chain([receipt]);
                receipts.map(Proof::latest_rules).fold(certified.latest_rules(), Ord::max)
            }
            Self::Certified(proof) => proof.latest_rules(),
            Self::FromSource(receipt) => receipt.latest_rules(),
        }
    }

    fn encode_in(&self, rules: Rules, out: &mut Vec<u8>) {
        out.extend((rules == Rules::ONE).then_some(VERSION));
        match self {
            Self::Sent { signed_header, batch } => {
                out.push(0);
                InFile(rules, &signed_header.narrowed(batch.messages.lane().destination))
                    .encode_opened(out);
                batch.encode(out);
            }
            Self::Settled { certified, receipt, refund } => {
                out.push(1);
                certified.encode_in(rules, out);
                receipt.encode_in(rules, out);
                refund.as_ref().map(|it| &it.batch).encode(out);
                refund.iter().for_each(|it| it.receipt.encode_in(rules, out));
            }
            Self::Certified(proof) => {
                out.push(2);
                proof.encode_in(rules, out);
            }
            Self::FromSource(receipt) => {
                out.push(3);
                receipt.encode_in(rules, out);
            }
        }
    }

    fn decode_in(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        if rules == Rules::ONE && reader.read::<u8>()? != VERSION {
            return Err(DecodeError::Invalid("version of the proof file"));
        }
        let bound = |reader: &mut Reader| {
            Ok::<_, DecodeError>(BoundReceipt {
                batch: reader.read()?,
                receipt: Proof::decode_in(rules, reader)?,
            })
        };
        match reader.read::<u8>()? {
            0 => Ok(Self::Sent {
                signed_header: reader.opened_in_file(rules)?,
                batch: reader.read()?,
            }),
            1 => Ok(Self::Settled {
                certified: Proof::decode_in(rules, reader)?,
                receipt: Proof::decode_in(rules, reader)?,
                refund: reader.read::<bool>()?.then(|| bound(reader)).transpose()?,
            }),
            2 => Proof::decode_in(rules, reader).map(Self::Certified),
            3 => Proof::decode_in(rules, reader).map(Self::FromSource),
            _ => Err(DecodeError::Invalid("kind of proof")),
        }
    }
}

/// The file of a proof that needs no admission.
impl Encode for OutcomeProof {
    fn encode(&self, out: &mut Vec<u8>) {
        WithAdmission::new(self.clone(), Admission::NONE).encode(out);
    }
}

impl Decode for OutcomeProof {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let WithAdmission { proof, admission, keys } = reader.read()?;
        (admission.0.is_empty() && keys.is_empty())
            .then_some(proof)
            .ok_or(DecodeError::Invalid("admission"))
    }
}
