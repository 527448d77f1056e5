//! The stages of a message after its destination has decided it: the acknowledgement, a refund and a claim.

use std::sync::Arc;

use tidewater_ledger_client::{Error, Resolution};
use tidewater_ledger_state::limits::{Cause as ClaimCause, ClaimsPage};
use tidewater_ledger_state::{MessageError, Outcome};
use tidewater_protocol::{Header, Lane, MessageId, MessageName, Sequence};
use tokio::time::timeout;

use super::status::{SEARCH, stage_of};
use crate::{Cause, Observer, Stage, Status, Step, Waiting};

impl Observer {
    /// Adds what has come back to the source: the acknowledgement, and a refund.
    pub(super) async fn follow_back(&self, status: &mut Status, tip: Option<&Arc<Header>>) {
        let (message, receipt) = (status.message.id, status.receipt.as_ref());
        let refund = receipt.and_then(|it| it.refusal(message.sequence)?.refund);
        if status.acknowledged == Some(true) {
            let step = async { self.acknowledged(message, receipt?, tip?).await }.await;
            status.reach(step.unwrap_or(Step::by(
                Stage::Acknowledged,
                message.lane.source,
                self.now_ms(message.lane.source),
            )));
        }
        if status.stage == Stage::Suspended {
            return self.follow_claim(status, message).await;
        }
        let Some(refund) = refund else { return };
        match self.resolution(refund).await {
            Ok(Resolution::Applied(bound)) => {
                let stage = match bound.outcome() {
                    Ok((_, Outcome::Delivered)) => Stage::Refunded,
                    Ok((_, Outcome::Failed(it))) if it.reason == MessageError::Suspended => {
                        Stage::Suspended
                    }
                    _ => return,
                };
                status.reach(Step::at(stage, &bound.receipt.signed_header.header));
                if stage == Stage::Suspended {
                    self.follow_claim(status, refund.id).await;
                }
            }
            Ok(Resolution::Pruned) => status.stage = Stage::Pruned,
            Ok(_) => {}
            Err(_) => {
                let (source, age_ms) = (message.lane.source, tip.map(|_| 0));
                status.cannot_tell(Waiting::unknown(
                    "was refunded",
                    Cause::Source,
                    &self.ledger_name(source),
                    age_ms,
                ));
            }
        }
    }

    /// Adds the refund that a lost history of the destination has sent, and whose receipt nothing names
    /// any more. The `refusal` that repeats it arrives later, and shows whether the source has it.
    pub(super) async fn follow_repeated_refusal(&self, status: &mut Status, name: MessageName) {
        let (source, of, refusal) =
            (status.message.id.lane.source, status.message.id.sequence, name.id);
        let arrival = timeout(SEARCH, async {
            let Resolution::Applied(bound) = self.resolution(name).await? else {
                return Ok(None);
            };
            // The open claims are read first, so that one that is closed meanwhile is not missed.
            let refund = if self.is_claim_open(refusal, Some(of)).await? {
                Some(Stage::Suspended)
            } else if let Some(is_resolved) =
                self.client.was_refund_resolved(refusal.lane, of).await?
            {
                Some(if is_resolved { Stage::Resolved } else { Stage::Refunded })
            } else {
                let page = self.client.claims(refusal.lane, 0).await?;
                (page.next == page.claims.len() as u64).then_some(Stage::Refunded)
            };
            Ok::<_, Error>(Some((bound, refund)))
        });
        let Ok(Ok(Some((bound, refund)))) = arrival.await else {
            let reason = "cannot tell whether it was refunded: its destination was restored and has repeated the refusal, whose arrival is not shown".into();
            return status.cannot_tell(Waiting { cause: Cause::Source, reason });
        };
        let header = &bound.receipt.signed_header.header;
        let by = |stage| Step::by(stage, source, header.time_ms);
        match (bound.outcome().map(|(_, outcome)| stage_of(outcome)), refund) {
            (Ok(Stage::Suspended), _) => {
                status.reach(Step::at(Stage::Suspended, header));
                self.follow_claim(status, refusal).await;
            }
            (Ok(Stage::Applied), Some(stage)) => status.reach(by(stage)),
            (Ok(Stage::Applied), None) => {
                let reason = "cannot tell whether it was refunded: its destination was restored, and its refund has arrived, but may have been among the claims that the governors paid or dismissed under an earlier release".into();
                status.cannot_tell(Waiting { cause: Cause::Source, reason });
            }
            _ => {}
        }
    }

    /// Adds whether the governors have decided the claim on the value of `held`, which is the message
    /// itself or its refund.
    async fn follow_claim(&self, status: &mut Status, held: MessageId) {
        let answered = match &status.body {
            _ if held != status.message.id => Some(status.message.id.sequence),
            Some(body) => body.of.map(|it| it.sequence),
            None => None,
        };
        let holder = held.lane.destination;
        let cause = if held == status.message.id { Cause::Destination } else { Cause::Source };
        match timeout(SEARCH, self.is_claim_open(held, answered)).await {
            Ok(Ok(true)) => {}
            Ok(Ok(false)) => status.reach(Step::by(Stage::Resolved, holder, self.now_ms(holder))),
            Ok(Err(_)) | Err(_) => status.cannot_tell(Waiting::unknown(
                "has left the suspense account",
                cause,
                &self.ledger_name(holder),
                Some(0),
            )),
        }
    }

    /// Whether an open claim holds the value of message `held`, which may be the refund of `answered`.
    async fn is_claim_open(
        &self,
        held: MessageId,
        answered: Option<Sequence>,
    ) -> Result<bool, Error> {
        let holds_it = |cause| match cause {
            ClaimCause::Refund(of) | ClaimCause::LostRefund(of) => Some(of) == answered,
            ClaimCause::Delivered(it) | ClaimCause::InDoubt(it) => it == held.sequence,
            // The sum that an earlier release left does not say whose refunds it holds.
            ClaimCause::Earlier => answered.is_some(),
            ClaimCause::LostCredit(_) | ClaimCause::Closed(_) => false,
        };
        Ok(self.find_claim(held.lane, holds_it).await?.is_some())
    }

    /// The number of the first open claim on `lane` whose cause `matches`.
    pub(super) async fn find_claim(
        &self,
        lane: Lane,
        matches: impl Fn(ClaimCause) -> bool,
    ) -> Result<Option<u64>, Error> {
        let mut first = 0;
        loop {
            let claims = self.client.claims(lane, first).await?.claims;
            if let Some((number, _)) = claims.iter().find(|(_, claim)| matches(claim.cause)) {
                return Ok(Some(*number));
            }
            match claims.get(ClaimsPage::LENGTH - 1) {
                Some((last, _)) => first = last.saturating_add(1),
                None => return Ok(None),
            }
        }
    }
}
