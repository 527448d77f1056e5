//! Diagnoses why a message is waiting: of all its obstacles, the one to fix first. This module does
//! no I/O. Relayers are not asked; their failure is inferred from a lane that does not move.

use indicatif::HumanCount;
use serde::Serialize;
use tidewater_protocol::{MessageId, Register};
use utoipa::ToSchema;

use crate::{LaneHealth, observer::STALE_MS, observer::vote_count::VoteCount};

/// The reason for a message's delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// One end has closed the lane for good, so no outcome will reach the source.
    Closed,
    /// Evidence has frozen the lane.
    Frozen,
    /// The source has begun an era that the destination's governors have not adopted, or has a
    /// committee that this gateway's operator has not adopted.
    Adoption,
    /// The destination was restored, and waits for messages that the source has pruned.
    Gone,
    /// The destination has paused the lane.
    Paused,
    /// The destination is unreachable, or makes no blocks.
    Destination,
    /// The source is unreachable, or makes no block for the transaction.
    Source,
    /// The source's clock is so far ahead that the destination does not accept its certificates
    /// yet.
    Clock,
    /// Too few validators have voted for the message's checkpoint.
    Quorum,
    /// The lane is moving, and other messages are ahead of this one.
    Backlog,
    /// The message could be delivered, but no relayer delivers it.
    Relayer,
    /// The lane into a database or a connector does not move. Either no relayer delivers, or the
    /// destination holds the lane after an error, which only its agent's log shows.
    Stalled,
    /// Nothing delays the message.
    InFlight,
}

/// Why a message waits, or why its stage is unknown.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Waiting {
    /// The cause as a code.
    pub cause: Cause,
    /// The cause as a sentence.
    pub reason: String,
}

impl Waiting {
    /// Explains the wait of a transaction that is in no block yet.
    pub(crate) fn for_a_block(ledger: &str, block_age_ms: Option<u64>) -> Self {
        let (cause, reason) = match stall("source", ledger, block_age_ms) {
            Some(reason) => (Cause::Source, reason),
            None => (Cause::InFlight, format!("on its way into a block of ledger {ledger}")),
        };
        Self { cause, reason }
    }

    /// Says that the gateway cannot tell whether a message was certified, and then why it waits.
    pub(crate) fn with_unknown_certification(self) -> Self {
        let reason = format!("cannot tell whether it was certified. It waits: {}", self.reason);
        Self { reason, ..self }
    }

    /// Explains that, with no quorum at one end of the lane, the gateway cannot tell whether the
    /// message `has_happened`.
    pub(crate) fn unknown(
        has_happened: &str,
        cause: Cause,
        ledger: &str,
        block_age_ms: Option<u64>,
    ) -> Self {
        let end = if cause == Cause::Source { "source" } else { "destination" };
        let few = format!("too few replicas of ledger {ledger} answer");
        let why = match (block_age_ms, stall(end, ledger, block_age_ms)) {
            (None, Some(unreachable)) => unreachable,
            (_, Some(stall)) => format!("{few}. As far as they know, {stall}"),
            (_, None) => few,
        };
        Self { cause, reason: format!("cannot tell whether it {has_happened}: {why}") }
    }
}

/// What is wrong with the ledger at one `end` of a lane, if anything is.
fn stall(end: &str, ledger: &str, block_age_ms: Option<u64>) -> Option<String> {
    match block_age_ms {
        None => Some(format!("{end} unreachable: ledger {ledger} does not answer")),
        Some(..STALE_MS) => None,
        Some(age_ms) => Some(format!("ledger {ledger} has made no block for {} s", age_ms / 1000)),
    }
}

/// The observations about a message that has not been applied.
#[derive(Default)]
pub struct Observations {
    pub lane: LaneHealth,
    /// The age of the destination's newest block, if it answers.
    pub block_age_ms: Option<u64>,
    /// The time that the finality of the lane's two ends usually adds to a message's wait.
    pub finality_lag_ms: u64,
    /// How far the source's block time is ahead of the destination's, if by more than is allowed.
    pub clock_lead_ms: Option<u64>,
    /// Whether the source's committee is not on this observer's chain of committees.
    pub is_off_chain: bool,
    /// Whether the destination can hold a lane without saying so, as a connector does after an error.
    pub can_hold: bool,
    pub vote_count: Option<VoteCount>,
}

impl Observations {
    pub fn explain(&self, message: MessageId, register: &Register) -> Waiting {
        let (cause, reason) =
            self.obstacle(message, register).unwrap_or_else(|| self.queue(message, register));
        Waiting { cause, reason }
    }

    fn obstacle(
        &self,
        MessageId { lane, .. }: MessageId,
        register: &Register,
    ) -> Option<(Cause, String)> {
        let (source, destination) =
            (&register.ledger_name(lane.source), &register.ledger_name(lane.destination));
        if self.lane.is_frozen() {
            let unnamed = "evidence, or by the refusal of a message that was settled as delivered";
            let cause = self.lane.freeze.as_ref().map_or(unnamed.into(), |freeze| {
                format!("{} (evidence {:.16})", freeze.cause, freeze.evidence)
            });
            let reason = format!("frozen by {cause}, until the governors recover the lane");
            return Some((Cause::Frozen, reason));
        }
        if let Some(era) = self.lane.unadopted_era {
            let reason = format!(
                "ledger {source} has begun era {era}, which ledger {destination}'s governors have yet to adopt"
            );
            return Some((Cause::Adoption, reason));
        }
        if self.is_off_chain {
            let reason = format!(
                "ledger {source} has a committee that has not been adopted here. Validators and relayers serve it only once their own operators adopt it"
            );
            return Some((Cause::Adoption, reason));
        }
        if let Some(gone) = self.lane.gone {
            return Some((Cause::Gone, gone.explain(&format!("{source}/{destination}"))));
        }
        if let Some(paused) = &self.lane.paused {
            return Some((
                Cause::Paused,
                format!("lane {source}/{destination} is paused: {}", paused.reason),
            ));
        }
        if let Some(reason) = stall("destination", destination, self.block_age_ms) {
            return Some((Cause::Destination, reason));
        }
        if self.lane.sent.is_none() {
            return Some(Cause::Source).zip(stall("source", source, None));
        }
        if let Some(seconds) = self.clock_lead_ms.map(|ms| ms / 1000) {
            let reason =
                format!("ledger {source}'s clock is {seconds} s ahead of ledger {destination}'s");
            return Some((Cause::Clock, reason));
        }
        let VoteCount { votes, quorum, missing, .. } =
            self.vote_count.as_ref().filter(|it| !it.has_quorum())?;
        Some((Cause::Quorum, format!("{votes} of {quorum} votes, missing {}", missing.join(", "))))
    }

    fn queue(&self, message: MessageId, register: &Register) -> (Cause, String) {
        let ahead = message.sequence.0.saturating_sub(self.lane.applied.unwrap_or_default());
        let (rate, oldest_ms) = (self.lane.rate.unwrap_or(0.0), self.lane.oldest_ms.unwrap_or(0));
        if self.lane.ms_to_apply(ahead) >= Some(1000) {
            let left_ms = self.lane.pace.and_then(|it| it.ms_to_apply(ahead));
            let left = left_ms.map(|ms| format!(", about {:.0} s", ms as f64 / 1000.0));
            (
                Cause::Backlog,
                format!("behind {} others{}", roughly(ahead), left.unwrap_or_default()),
            )
        } else if rate == 0.0 && oldest_ms.saturating_sub(self.finality_lag_ms) >= STALE_MS {
            let waited = oldest_ms / 1000;
            let name = register.ledger_name(message.lane.destination);
            if register
                .ledger(message.lane.destination)
                .is_some_and(|it| it.kind == tidewater_protocol::LedgerKind::Evm)
            {
                let reason = format!(
                    "the lane has waited {waited} s, and no courier is delivering: the logs of the sealers of ledger {name} say why"
                );
                return (Cause::Stalled, reason);
            }
            if self.can_hold {
                let reason = format!(
                    "the lane has waited {waited} s: either no relayer is delivering, or ledger {name} holds the lane after an error, which its agent's log then shows"
                );
                return (Cause::Stalled, reason);
            }
            (Cause::Relayer, format!("no relayer is delivering: the lane has waited {waited} s"))
        } else {
            (Cause::InFlight, "on its way: nothing is seen to hold it up".into())
        }
    }
}

fn roughly(count: u64) -> String {
    match count {
        0..1_000_000 => HumanCount(count).to_string(),
        _ => format!("{:.1} million", count as f64 / 1e6),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::observer::drain::Pace;

    fn flowing() -> Observations {
        let lane = LaneHealth {
            sent: Some(4_000_000),
            applied: Some(100),
            rate: Some(500_000.0),
            pace: Some(Pace { applied: 500_000.0, sent: 0.0, of_all_lanes: 500_000.0 }),
            oldest_ms: Some(600_000),
            ..Default::default()
        };
        Observations { lane, block_age_ms: Some(50), ..Default::default() }
    }

    fn explain(observations: &Observations) -> Waiting {
        observations.explain("0/1/3100100".parse().unwrap(), &Register::new(Default::default()))
    }

    #[test]
    fn a_backlog_is_told_with_its_length_and_its_time() {
        assert_eq!(explain(&flowing()).reason, "behind 3.1 million others, about 6 s");
        let mut unsteady = flowing();
        unsteady.lane.pace = None;
        assert_eq!(explain(&unsteady).reason, "behind 3.1 million others");
        assert_eq!(
            flowing().explain("0/1/101".parse().unwrap(), &Register::new(Default::default())).cause,
            Cause::InFlight
        );
    }

    #[test]
    fn each_graver_obstacle_hides_the_lesser_ones() {
        let mut observations = flowing();
        let mut worsen = |cause, change: fn(&mut Observations)| {
            change(&mut observations);
            assert_eq!(explain(&observations).cause, cause);
        };
        worsen(Cause::Relayer, |it| it.lane.rate = Some(0.0));
        worsen(Cause::Quorum, |it| {
            it.vote_count = Some(VoteCount {
                votes: 26,
                quorum: 27,
                missing: Vec::new(),
                silent: 0,
                is_handed_over: true,
            })
        });
        worsen(Cause::Clock, |it| it.clock_lead_ms = Some(60_000));
        worsen(Cause::Source, |it| it.lane.sent = None);
        worsen(Cause::Destination, |it| it.block_age_ms = Some(STALE_MS));
        worsen(Cause::Destination, |it| it.block_age_ms = None);
        worsen(Cause::Paused, |it| {
            it.lane.paused = Some(tidewater_protocol::Pause::Governors.into())
        });
        worsen(Cause::Frozen, |it| it.lane.frozen = Some(true));
    }
}
