//! A minimal destination for tests: one light client that applies section 7 of the protocol.

use alloc::vec::Vec;

use crate::*;

/// What a submission did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// These messages were applied.
    Applied(Vec<Message>),
    /// The delivery was wholly behind the cursor.
    AlreadyApplied,
    /// The delivery was beyond the cursor.
    Gap,
    /// Something other than a delivery was accepted.
    Accepted,
    /// The submission does not concern a light client.
    Ignored,
}

/// The block time at which every submission is judged.
pub const NOW_MS: u64 = 60_000;

/// Hands `client` the bytes of a submission. `sent` is the size of the reverse lane, in era 0.
pub fn submit(
    client: &mut LightClient,
    genesis: &Genesis,
    sent: u64,
    bytes: Bytes,
) -> Result<Outcome, VerifyError> {
    let submission = Submission::from_bytes(bytes)?;
    submission.check_time(genesis, NOW_MS)?;
    match submission {
        Submission::Delivery(delivery) => return deliver(client, delivery),
        Submission::Acknowledgement(certificate) => {
            client.acknowledge(&certified(client, &certificate)?, Era(0), sent)?;
        }
        Submission::Handover(handover) => client.apply_handover(&handover, genesis)?,
        Submission::Evidence(evidence) => {
            if client.check_evidence(&evidence)? {
                client.freeze(&evidence.verify(genesis)?);
            }
        }
        Submission::EraEnded(proof) => drop(client.end_era(&proof, genesis)?),
        Submission::Adoption(adoption) => client.adopt(&adoption, genesis)?,
        Submission::WithRevisions(wrapped) => {
            let revised = wrapped.genesis(genesis, client.lane().destination)?;
            return submit(client, &revised, sent, crate::Encode::to_bytes(&wrapped.submission));
        }
        Submission::CommitteeChange(_)
        | Submission::KeyProof(_)
        | Submission::Recovery { .. }
        | Submission::Reconciliation { .. }
        | Submission::ClosePage(_)
        | Submission::Undecoded { .. }
        | Submission::UndecodedRecovery(_)
        | Submission::Header(_)
        | Submission::Confirmation(_)
        | Submission::JointConfirmation(_)
        | Submission::LaneOrder(_)
        | Submission::LimitOrder(_) => {
            return Ok(Outcome::Ignored);
        }
    }
    Ok(Outcome::Accepted)
}

fn deliver(client: &mut LightClient, delivery: Delivery) -> Result<Outcome, VerifyError> {
    if delivery.lane() != client.lane() {
        return Err(VerifyError::WrongLane { found: delivery.lane() });
    }
    match client.classify_range(delivery.range()) {
        RangeStatus::AlreadyApplied => Ok(Outcome::AlreadyApplied),
        RangeStatus::Gap { .. } => Ok(Outcome::Gap),
        RangeStatus::Fresh(fresh) => {
            let proven = delivery.prove()?;
            client.accept_delivery(&proven, &certified(client, &proven.delivery().certificate)?)?;
            let messages = proven.messages().skip_to(fresh.start);
            let new =
                messages.iter().filter(|&(sequence, body)| !client.was_applied(sequence, body));
            let applied = new.map(|(sequence, body)| Message {
                id: MessageId { lane: messages.lane(), sequence },
                body: messages.packed().slice_ref(body),
            });
            Ok(Outcome::Applied(applied.collect()))
        }
    }
}

fn certified(
    client: &LightClient,
    certificate: &Certificate,
) -> Result<VerifiedCertificate, VerifyError> {
    certificate.verify(client.committee_for(&certificate.checkpoint)?)
}
