//! Submissions: everything that anybody may send to a ledger without an account (protocol.md,
//! section 7). Each kind carries its own proof, so the sender need not be trusted.

use alloc::{boxed::Box, vec::Vec};

use crate::current_keys::last_terms;
use crate::{
    Abandonment, Adoption, Bare, BatchWithProof, Bytes, Certificate, CommitteeChange, Confirmation,
    Decode, DecodeError, Delivery, Digest, Encode, Evidence, Genesis, Handover, JointConfirmation,
    KeyProof, LaneOrder, LedgerId, LimitChange, LimitOrder, Narrow, Reader, Reconciliation,
    ReconciliationPage, Recovery, RecoveryProof, Revision, Rules, SignedHeader, UndecodedRecovery,
    VerifyError, Versioned,
};

/// The most bytes that a ledger takes in one submission, unless it is a delivery.
pub const MAX_SUBMISSION_BYTES: usize = 2 << 20;

/// The most messages in a [`Submission::ClosePage`].
pub const MAX_PAGE_MESSAGES: usize = 4096;
/// The same for an EVM ledger, where a page's claims are made in one transaction.
pub const MAX_EVM_PAGE_MESSAGES: usize = 128;

// A ledger takes every decided change.
const _: () = assert!(crate::Proposal::most_bytes(crate::MAX_MEMBERS) <= MAX_SUBMISSION_BYTES);

/// An input for a ledger to verify and apply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Submission {
    /// Messages to apply.
    Delivery(Delivery),
    /// A certificate without messages, which acknowledges messages of the reverse lane. It must be
    /// [narrowed](Narrow::narrowed) to the ledger that receives it.
    Acknowledgement(Certificate),
    /// Another ledger's handover to apply, or this ledger's own to store.
    Handover(Handover),
    /// Evidence to keep, which may freeze a source.
    Evidence(Evidence),
    /// The validators' decision on the next committee, to which this ledger is to hand over.
    CommitteeChange(CommitteeChange),
    /// This ledger's governors order a new era.
    Recovery {
        /// The order.
        recovery: Recovery,
        /// Only in an earlier release's order, which is [withdrawn](Submission::is_withdrawn).
        lost: Option<Abandonment>,
    },
    /// This ledger's governors accept another's recovery.
    Adoption(Adoption),
    /// The signed header of one of this ledger's own handovers or recoveries, to store.
    Header(SignedHeader),
    /// This ledger's governors change its limits on one inbound lane.
    LimitOrder(LimitOrder),
    /// This ledger's governors make the same changes to many inbound lanes.
    LaneOrder(LaneOrder),
    /// Another ledger has begun a new era, so its old committee must no longer be trusted.
    EraEnded(RecoveryProof),
    /// Another ledger's own word on a lane between the two, after which this one may forget data.
    Confirmation(Confirmation),
    /// The same for both lanes at once.
    JointConfirmation(JointConfirmation),
    /// An earlier release's order, which is [withdrawn](Submission::is_withdrawn).
    Reconciliation {
        /// The order.
        order: Reconciliation,
        /// The number of the page, counted from 0.
        index: u32,
        /// That page.
        page: ReconciliationPage,
    },
    /// Any ledger's new keys, this ledger's included. A block executes these before all else.
    KeyProof(KeyProof),
    /// Another ledger's dispute or end of an era, under keys that this ledger may not know (rule 10.6).
    WithRevisions(WithRevisions),
    /// This ledger's own messages on a lane that its governors have closed. The transfers among them
    /// become claims.
    ClosePage(BatchWithProof),
    /// An envelope whose payload this program cannot decode. It is always refused, but a block may
    /// hold it, so that replicas of different releases read the same blocks (rule 1.2).
    Undecoded {
        /// The rules that the envelope names.
        rules: Rules,
        /// Its payload.
        payload: Bytes,
    },
    /// A recovery whose detail this program cannot decode. It too is always refused.
    UndecodedRecovery(UndecodedRecovery),
}

/// A submission that is judged under revisions which only their ledger's governors may have signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WithRevisions {
    /// The revisions, oldest first.
    pub revisions: Vec<Revision>,
    /// A dispute, or the end of an era.
    pub submission: Box<Submission>,
}

impl WithRevisions {
    /// The ledger that it is about, unless it wraps another kind of submission than it may.
    pub fn source(&self) -> Result<LedgerId, DecodeError> {
        match &*self.submission {
            Submission::Evidence(evidence) if evidence.is_dispute() => Ok(evidence.source()),
            Submission::EraEnded(proof) => Ok(proof.recovery.source),
            _ => Err(DecodeError::Invalid("submission beside revisions")),
        }
    }

    /// Verifies the revisions for the ledger `receiver`, and returns the genesis against which that
    /// judges the submission.
    pub fn genesis(&self, genesis: &Genesis, receiver: LedgerId) -> Result<Genesis, VerifyError> {
        let (found, expected) = (last_terms(&self.revisions)?.ledger, self.source()?);
        // Rule 10.6: no ledger takes one about itself, or its governors could skip a recovery's delay.
        if found != expected || found == receiver {
            return Err(VerifyError::WrongLedger { found, expected });
        }
        genesis.revised(&self.revisions)
    }
}

/// The tag of a committee change.
const COMMITTEE_CHANGE: u8 = 4;
/// The tag of the end of an era.
const ERA_ENDED: u8 = 9;
/// The tag of a submission with revisions.
const WITH_REVISIONS: u8 = 252;
/// The tag of a key proof.
const KEY_PROOF: u8 = 253;
/// The tag of a recovery of rules 2 or later.
const RECOVER: u8 = 254;
/// The tag of the envelope around a payload of rules 2 or later.
pub(crate) const ENVELOPE: u8 = 255;

impl Encode for Submission {
    fn encode(&self, out: &mut Vec<u8>) {
        if self.rules() == Rules::ONE || self.is_recovery() {
            return self.encode_payload(out);
        }
        // The length is filled in afterwards, so that a delivery's messages are copied only once.
        (ENVELOPE, self.rules(), 0u32).encode(out);
        let start = out.len();
        self.encode_payload(out);
        let length = u32::try_from(out.len() - start).expect("no submission of ours has 4 GiB");
        out[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
    }
}

impl Decode for Submission {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if !reader.skip_prefix(&[ENVELOPE]) {
            return Self::decode_payload(Rules::ONE, reader);
        }
        let (rules, payload): (Rules, Bytes) = reader.read()?;
        // Rule 1.2: rules 1 have no envelope.
        if rules < Rules::TWO {
            return Err(DecodeError::Invalid("rules of an envelope"));
        }
        match reader.nested(payload.clone(), |it| Self::decode_payload(rules, it)) {
            Err(error) if error != DecodeError::TooManyKeys => {
                Ok(Self::Undecoded { rules, payload })
            }
            decoded => decoded,
        }
    }
}

impl Submission {
    /// The rules whose form it has.
    pub fn rules(&self) -> Rules {
        match self {
            Self::Delivery(delivery) => delivery.rules(),
            Self::Acknowledgement(certificate) => certificate.rules(),
            Self::Handover(handover) => handover.rules(),
            Self::Evidence(evidence) => evidence.rules(),
            Self::CommitteeChange(change) => change.rules(),
            Self::Adoption(adoption) => adoption.rules(),
            Self::Header(signed_header) => signed_header.rules(),
            Self::EraEnded(proof) => proof.rules(),
            Self::Confirmation(confirmation) => confirmation.rules(),
            Self::JointConfirmation(it) => it.signed_header.rules(),
            Self::LaneOrder(_) => Rules::TWO,
            Self::ClosePage(_) => Rules::TWO,
            Self::Recovery { recovery, .. } => recovery.rules(),
            Self::UndecodedRecovery(it) => it.signed.order.head.rules,
            Self::LimitOrder(_)
            | Self::Reconciliation { .. }
            | Self::KeyProof(_)
            | Self::WithRevisions(_) => Rules::ONE,
            Self::Undecoded { rules, .. } => *rules,
        }
    }

    /// Whether it belongs to the restores that lost blocks. Stored blocks hold such orders, but no
    /// ledger executes one.
    pub fn is_withdrawn(&self) -> bool {
        match self {
            Self::Recovery { lost, .. } => lost.is_some(),
            Self::Reconciliation { .. } => true,
            Self::LimitOrder(order) => order.change.is_withdrawn(),
            Self::LaneOrder(order) => order.changes.iter().any(LimitChange::is_withdrawn),
            _ => false,
        }
    }

    /// Checks that a ledger under the rules `current` can take it (rules 1.2 and 1.3).
    pub fn check_rules(&self, current: Rules) -> Result<(), VerifyError> {
        let tag = match self {
            Self::Undecoded { payload, .. } => payload.first().copied(),
            Self::CommitteeChange(_) => Some(COMMITTEE_CHANGE),
            Self::EraEnded(_) => Some(ERA_ENDED),
            _ => None,
        };
        // Rules 1 have no form for a switch, or for the end of an era that a peer's switch by recovery
        // has caused. So they take those two in the form of rules 2.
        let is_exempt =
            self.rules() == Rules::TWO && matches!(tag, Some(COMMITTEE_CHANGE | ERA_ENDED));
        if !is_exempt && !self.is_recovery() {
            self.rules().check_reached(current)?;
        }
        match self {
            Self::Undecoded { .. } => Err(DecodeError::Invalid("payload").into()),
            Self::WithRevisions(it) => it.submission.check_rules(current),
            // Rule 1.3: a lane waits for its destination to reach the source's rules.
            Self::Handover(handover) => handover.next.new_rules().check_reached(current),
            _ => Ok(()),
        }
    }

    /// Whether it would take the ledger that executes it to rules that this program lacks (rule 1.5).
    pub fn leads_to_unsupported_rules(&self) -> bool {
        match self {
            Self::CommitteeChange(change) => !change.proposal.next.new_rules().is_supported(),
            other => other.is_recovery() && !other.rules().is_supported(),
        }
    }

    fn is_recovery(&self) -> bool {
        matches!(self, Self::Recovery { .. } | Self::UndecodedRecovery(_))
    }

    fn encode_payload(&self, out: &mut Vec<u8>) {
        match self {
            Self::Delivery(delivery) => (0u8, Bare(delivery)).encode(out),
            Self::Acknowledgement(certificate) => {
                out.push(1);
                certificate.encode_opened(out);
            }
            Self::Handover(handover) => (2u8, Bare(handover)).encode(out),
            Self::Evidence(evidence) => (3u8, Bare(evidence)).encode(out),
            Self::CommitteeChange(change) => (COMMITTEE_CHANGE, Bare(change)).encode(out),
            Self::Recovery { recovery, lost } => match recovery.with_detail(lost.as_ref()) {
                Some(recover) => (RECOVER, recover).encode(out),
                None => {
                    (5u8, recovery).encode(out);
                    Abandonment::encode_in(Rules::ONE, lost.as_ref(), out);
                }
            },
            Self::UndecodedRecovery(recover) => (RECOVER, recover).encode(out),
            Self::Adoption(adoption) => (6u8, Bare(adoption)).encode(out),
            Self::Header(signed_header) => (7u8, Bare(signed_header)).encode(out),
            Self::LimitOrder(order) => (8u8, order).encode(out),
            Self::LaneOrder(order) => (8u8, order).encode(out),
            Self::EraEnded(proof) => (ERA_ENDED, Bare(proof)).encode(out),
            Self::Confirmation(confirmation) => (10u8, Bare(confirmation)).encode(out),
            Self::JointConfirmation(confirmation) => (10u8, confirmation).encode(out),
            Self::Reconciliation { order, index, page } => (11u8, order, index, page).encode(out),
            Self::KeyProof(proof) => (KEY_PROOF, proof).encode(out),
            Self::WithRevisions(it) => {
                (WITH_REVISIONS, &it.revisions, it.submission.to_bytes()).encode(out)
            }
            Self::ClosePage(page) => (12u8, page).encode(out),
            Self::Undecoded { payload, .. } => out.extend_from_slice(payload),
        }
    }

    fn decode_payload(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match (reader.read()?, rules) {
            (0, _) => Self::Delivery(reader.bare(rules)?),
            (1, _) => Self::Acknowledgement(Certificate::decode_opened(rules, reader)?),
            (2, _) => Self::Handover(reader.bare(rules)?),
            (3, _) => Self::Evidence(reader.bare(rules)?),
            (COMMITTEE_CHANGE, _) => Self::CommitteeChange(reader.bare(rules)?),
            (5, Rules::ONE) => Self::Recovery {
                recovery: reader.bare(rules)?,
                lost: Abandonment::decode_in(rules, reader)?,
            },
            (RECOVER, Rules::ONE) => {
                let recover: UndecodedRecovery = reader.read()?;
                match reader.nested(recover.detail.clone(), |it| {
                    Recovery::decode_detail(&recover.signed, it)
                }) {
                    Ok((recovery, lost)) => Self::Recovery { recovery, lost },
                    Err(DecodeError::TooManyKeys) => return Err(DecodeError::TooManyKeys),
                    Err(_) => Self::UndecodedRecovery(recover),
                }
            }
            (6, _) => Self::Adoption(reader.bare(rules)?),
            (7, _) => Self::Header(reader.bare(rules)?),
            (8, Rules::ONE) => Self::LimitOrder(reader.read()?),
            (8, Rules::TWO) => Self::LaneOrder(reader.read()?),
            (ERA_ENDED, _) => Self::EraEnded(reader.bare(rules)?),
            (10, Rules::ONE) => Self::Confirmation(reader.bare(rules)?),
            (10, _) => {
                let joint = JointConfirmation::decode_under(rules, reader)?;
                joint.to_single().map_or(Self::JointConfirmation(joint), Self::Confirmation)
            }
            (11, Rules::ONE) => {
                let (order, index, page) = reader.read()?;
                Self::Reconciliation { order, index, page }
            }
            (KEY_PROOF, Rules::ONE) => Self::KeyProof(reader.read()?),
            (WITH_REVISIONS, Rules::ONE) => {
                let (revisions, inner): (_, Bytes) = reader.read()?;
                // Nesting these would let an input choose the depth of the recursion.
                if inner.starts_with(&[WITH_REVISIONS]) {
                    return Err(DecodeError::UnknownTag(WITH_REVISIONS));
                }
                let submission = reader.nested(inner, Self::decode)?.into();
                Self::WithRevisions(WithRevisions { revisions, submission })
            }
            (12, Rules::TWO) => {
                let page: BatchWithProof = reader.read()?;
                let (found, limit) = (page.messages.len(), MAX_PAGE_MESSAGES);
                (found <= limit)
                    .then_some(Self::ClosePage(page))
                    .ok_or(DecodeError::TooLong { found, limit })?
            }
            (tag, _) => return Err(DecodeError::UnknownTag(tag)),
        })
    }

    /// Whether `bytes` begin like a delivery or an acknowledgement. Those hold no key, and decode quickly.
    pub fn is_lane_traffic(bytes: &[u8]) -> bool {
        matches!(bytes, [0 | 1, ..] | [ENVELOPE, _, _, _, _, _, _, 0 | 1, ..])
    }

    /// The submission's certificate, if it has one.
    pub fn certificate(&self) -> Option<&Certificate> {
        match self {
            Self::Delivery(delivery) => Some(&delivery.certificate),
            Self::Acknowledgement(certificate) => Some(certificate),
            Self::Handover(handover) => Some(&handover.certificate),
            _ => None,
        }
    }

    /// Checks that the certificate's time is at most its source's clock skew ahead of a block at `now_ms`
    /// (section 7).
    ///
    /// A ledger checks this first. So the source's clock soon passes the time of any accepted
    /// certificate, and a forged height that the source has not reached by then is a
    /// [`ConflictKind::TimeFell`](crate::ConflictKind::TimeFell).
    pub fn check_time(&self, genesis: &Genesis, now_ms: u64) -> Result<(), VerifyError> {
        let Some(Certificate { checkpoint, .. }) = self.certificate() else { return Ok(()) };
        // A certificate of an unknown source fails a later check.
        let Some(source) = genesis.register.ledger(checkpoint.source) else { return Ok(()) };
        let found_ms = checkpoint.time_ms;
        let is_timely = found_ms <= now_ms.saturating_add(source.max_clock_skew_ms);
        is_timely.then_some(()).ok_or(VerifyError::TimeAhead { found_ms, now_ms })
    }

    /// A digest of everything but a delivery's bodies: see [`Delivery::id`].
    pub fn id(&self) -> Digest {
        match self {
            Self::Delivery(delivery) => delivery.id(),
            other => Digest::tagged("tidewater/submission/1", &other.to_bytes()),
        }
    }
}
