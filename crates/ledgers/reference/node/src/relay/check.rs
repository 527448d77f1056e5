//! The checks that a submission passes before it enters the pool. Execution makes them all again.

use tidewater_protocol::{Delivery, LedgerId, ProvenDelivery, Submission, VerifyError};

use super::SubmitResult;
use crate::execution::candidate::Cached;
use crate::mempool::{Mempool, Room, block_limits};
use crate::replica::Replica;

enum Checked {
    Delivery(ProvenDelivery),
    Other(Box<Submission>),
    Decided(SubmitResult),
}

/// The verdict, if it can be told without any cryptography.
pub fn known_verdict(node: &Replica, submission: &Submission) -> Option<SubmitResult> {
    let verdict = pool_verdict(node, submission)?;
    let witness = &node.ledger.certificates.witness;
    let suspects = submission.certificate().and_then(|it| witness.suspects(&it.checkpoint));
    suspects.is_none().then_some(verdict)
}

fn pool_verdict(node: &Replica, submission: &Submission) -> Option<SubmitResult> {
    let mut pool = node.mempool.lock();
    let Submission::Delivery(delivery) = submission else {
        return pool.holds_twin_of(submission).then_some(SubmitResult::Accepted);
    };
    if block_limits::weight(&delivery.batch.messages) > block_limits::LARGEST_DELIVERY {
        return Some(SubmitResult::Invalid(VerifyError::DeliveryTooLarge));
    }
    let found = delivery.lane();
    let is_ours = found.destination == node.ledger.id() && found.source != node.ledger.id();
    match pool.lane(found.source).filter(|_| is_ours).map(|lane| lane.room(&delivery.range())) {
        Some(Room::Wanted) => None,
        Some(room) => Some(verdict(room, found.source)),
        None => Some(SubmitResult::Invalid(VerifyError::WrongLane { found })),
    }
}

/// Checks submissions, and then adds all that passed to the pool at once, so that they share a block.
/// The verdicts end with the first that is false. One that is only untimely holds up no other.
pub fn admit(node: &Replica, submissions: Vec<Submission>) -> Vec<SubmitResult> {
    let mut passed = Vec::new();
    for submission in submissions {
        let checked = check(node, submission);
        let is_false = checked.as_ref().is_err_and(|refusal| !refusal.is_transient());
        passed.push(
            checked.unwrap_or_else(|refusal| Checked::Decided(SubmitResult::Invalid(refusal))),
        );
        if is_false {
            break;
        }
    }
    let verdicts = {
        let mut pool = node.mempool.lock();
        Vec::from_iter(passed.into_iter().map(|checked| hold(&mut pool, checked)))
    };
    if verdicts.contains(&SubmitResult::Accepted) {
        node.wakeups.work.notify_one();
    }
    verdicts
}

fn check(node: &Replica, submission: Submission) -> Result<Checked, VerifyError> {
    // However stale or untimely its messages, a certificate that contradicts another is checked.
    if let Some(certificate) = submission.certificate()
        && let Some(committee) = node.ledger.certificates.witness.suspects(&certificate.checkpoint)
    {
        node.ledger.certificates.verify(certificate, &committee)?;
    }
    if let Some(verdict) = pool_verdict(node, &submission) {
        return Ok(Checked::Decided(verdict));
    }
    // The next block's time is the later of the two.
    let now_ms = node.clock.time_ms().max(node.progress.executed().time_ms);
    node.ledger.state.read().relay_state().check_time(&submission, now_ms)?;
    Ok(match submission {
        Submission::Delivery(delivery) => Checked::Delivery(check_delivery(node, delivery)?),
        other if is_wanted(node, &other)? => Checked::Other(other.into()),
        _ => Checked::Decided(SubmitResult::Redundant),
    })
}

/// Whether the books would act on a submission other than a delivery.
fn is_wanted(node: &Replica, submission: &Submission) -> Result<bool, VerifyError> {
    match submission {
        Submission::LimitOrder(order) => {
            let books = node.ledger.state.read().clone();
            books.check_limit_order(order)
        }
        _ => {
            let trust = node.ledger.state.read().relay_state().clone();
            trust.would_apply(submission, &mut Cached(&node.ledger.certificates))
        }
    }
}

fn check_delivery(node: &Replica, delivery: Delivery) -> Result<ProvenDelivery, VerifyError> {
    let committee = node.ledger.committee_for(&delivery.certificate.checkpoint)?;
    // First, since a false certificate could demand the hashing of millions of empty messages.
    let certified = node.ledger.certificates.verify(&delivery.certificate, &committee)?;
    let proven = delivery.prove()?;
    // Whether it continues what was applied costs no hashing of messages if it begins at the cursor.
    // For any other delivery, execution decides.
    node.ledger.ask_light_client(proven.messages().lane().source, |client| {
        match client.cursor() == proven.messages().first() {
            true => client.check(&proven, &certified),
            false => Ok(()),
        }
    })?;
    Ok(proven)
}

fn hold(pool: &mut Mempool, checked: Checked) -> SubmitResult {
    match checked {
        Checked::Delivery(proven) => {
            let found = proven.messages().lane();
            let held = pool.lane(found.source).map(|lane| verdict(lane.hold(proven), found.source));
            held.unwrap_or(SubmitResult::Invalid(VerifyError::WrongLane { found }))
        }
        Checked::Other(submission) => match pool.hold(*submission) {
            true => SubmitResult::Accepted,
            false => SubmitResult::TryLater,
        },
        Checked::Decided(verdict) => verdict,
    }
}

fn verdict(room: Room, source: LedgerId) -> SubmitResult {
    match room {
        Room::Wanted => SubmitResult::Accepted,
        Room::AlreadyApplied | Room::AlreadyHeld => SubmitResult::Redundant,
        Room::Paused => SubmitResult::Invalid(VerifyError::Paused { ledger: source }),
        Room::NotYet { awaited } => SubmitResult::NotYet { awaited },
    }
}
