//! Refuses an id that both branches of a fork may have given out (ledger.md, "Ids").

use std::time::Duration;

use tidewater_connector::{LedgerError, pb, replicas::Stub};
use tidewater_ledger_state::{Body, EraEnd, LaneEras};
use tidewater_protocol::{
    Decode, Era, Height, Lane, LedgerId, Message, MessageId, MessageName, Sequence,
};
use tokio::time::timeout;

use crate::error::kept_hint;
use crate::naming::adopted_era;
use crate::{Client, Error, MessageStatus};

/// How long a ledger may take to say what it knows of a fork.
const TIMEOUT: Duration = Duration::from_secs(3);

/// What a destination holds under a number, with the source's era in which it applied that.
#[derive(Clone, Copy)]
enum Applied {
    /// The kept branch's message.
    Kept(Era),
    Other(Era),
    Nothing,
}

/// Whether the abandoned branch of `fork` may have had another message under `number`, which the kept
/// branch gave out in the forked era.
fn may_differ(fork: &EraEnd, number: Sequence, at: Applied) -> bool {
    match (fork.reopened, at) {
        // The destination had followed the abandoned branch, and so has seen where the two part.
        (Some(parting), _) => number >= parting,
        // Two headers do not show where their branches part.
        _ if fork.is_proved => true,
        (_, Applied::Other(era)) if era == fork.era => true,
        (_, Applied::Kept(era)) if era <= fork.era => false,
        // Validators have followed the abandoned branch, further than the destination has.
        _ => fork.is_disputed,
    }
}

/// The ends of eras that may be a fork's, by all that a lane's two ledgers have said.
fn possible_forks(source: Option<&LaneEras>, destination: Option<&LaneEras>) -> Vec<EraEnd> {
    let Some(source) = source else {
        // A destination may have missed the last handover, or evidence that only the source holds.
        return destination.map(|it| it.ends.clone()).unwrap_or_default();
    };
    let merge = |end: &EraEnd| {
        let adopted = destination.and_then(|it| it.ends.iter().find(|it| it.era == end.era));
        EraEnd {
            reopened: adopted.and_then(|it| it.reopened),
            is_proved: end.is_proved || destination.is_some_and(|it| it.forked.contains(&end.era)),
            is_disputed: end.is_disputed || adopted.is_some_and(|it| it.is_disputed),
            ..*end
        }
    };
    Vec::from_iter(source.ends.iter().map(merge).filter(EraEnd::is_fork))
}

/// The recoveries from forks that a lane's source has had, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Forks(Vec<EraEnd>);

impl Forks {
    /// An id that only this message has. A header of era `shown_in` has shown it.
    pub fn name(&self, id: MessageId, body: &[u8], shown_in: Era) -> MessageName {
        let name = id.in_era(Body::era(body));
        // A header from before the last recovery may be of the abandoned branch.
        match self.era_after(id.sequence).filter(|era| *era <= shown_in) {
            Some(era) => id.in_era(era.max(name.era)),
            None if self.0.iter().any(|it| it.first <= id.sequence) => name.with_digest_of(body),
            None => name,
        }
    }

    /// The era that the last recovery began, if `number` was given out after that.
    fn era_after(&self, number: Sequence) -> Option<Era> {
        self.0.last().filter(|it| it.end <= number).map(|it| it.next_era)
    }
}

/// The error for an id about which only the silent `ledger` could decide.
fn undecided(ledger: &str, kept: Option<MessageName>) -> Error {
    let why = format!(
        "the {ledger} does not answer, so it is not known whether a fork gave this id to two messages{}",
        kept.map(kept_hint).unwrap_or_default()
    );
    LedgerError::Unavailable(why).into()
}

async fn within_timeout<T>(read: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let silence = |_| LedgerError::Unavailable("the ledger does not answer".into());
    timeout(TIMEOUT, read).await.map_err(silence)?
}

impl Client {
    /// Returns the id under which to ask about `message`, which this client has seen become final.
    pub async fn name_of(&self, message: &Message) -> MessageName {
        let Message { id, body } = message;
        let name = id.in_era(Body::era(body));
        match self.forks(id.lane).await {
            Ok(forks) if forks.0.is_empty() => return name,
            // A recovery may have abandoned the message since it became final.
            Ok(forks) => {
                if let Ok((kept, shown_in)) = self.kept_message(*id).await
                    && kept == *message
                {
                    return forks.name(*id, body, shown_in);
                }
            }
            Err(_) => {}
        }
        name.with_digest_of(body)
    }

    /// Returns the forks of the source of `lane`, up to the newest era that this client has seen.
    pub async fn forks(&self, lane: Lane) -> Result<Forks, Error> {
        if self.ledger(lane.source)?.seen_era() == Era(0) {
            return Ok(Forks::default());
        }
        Ok(Forks(possible_forks(Some(&self.lane_eras(lane, lane.source).await?), None)))
    }

    /// Fails if `witness`, which is one of the lane's ledgers and has shown an outcome of `name`, holds
    /// two conflicting headers of an era that it has not seen end. They do not show where they part.
    /// A witness without a quorum counts as holding none, unless the lane `is_frozen`.
    pub async fn check_not_forked(
        &self,
        name: MessageName,
        witness: LedgerId,
        is_frozen: bool,
    ) -> Result<(), Error> {
        let id = name.id;
        if name.digest.is_some() {
            return Ok(());
        }
        let LaneEras { era, ends, forked } = match self.lane_eras(id.lane, witness).await {
            Err(_) if is_frozen => return Err(undecided("destination", None)),
            eras => eras.unwrap_or_default(),
        };
        if forked.contains(&era) && ends.last().is_none_or(|it| it.end <= id.sequence) {
            let shown = self.kept_message(id).await.ok();
            let kept = shown.map(|(it, _)| name.with_digest_of(&it.body));
            return Err(Error::Ambiguous { asked: name, kept });
        }
        Ok(())
    }

    /// Returns `answer`, which is about the kept message with the number of `name`, unless a fork may
    /// have abandoned another with that id. `adopted` is an era that the destination was seen to adopt.
    pub async fn unless_ambiguous<T>(
        &self,
        name: MessageName,
        adopted: Era,
        answer: Result<T, Error>,
    ) -> Result<T, Error> {
        use LedgerError::{NotYet, Pruned};
        let tells = matches!(
            answer,
            Ok(_)
                | Err(Error::NotApplied(_) | Error::Displaced(_) | Error::Ledger(NotYet | Pruned))
        );
        if tells && adopted.max(self.ledger(name.id.lane.source)?.seen_era()) > name.era {
            Box::pin(self.check_unambiguous(name, true)).await?;
        }
        answer
    }

    /// Fails if a fork may have abandoned a message with the id `name`. `asks_source` is false if the
    /// source has just failed to answer.
    pub(crate) async fn check_unambiguous(
        &self,
        name: MessageName,
        asks_source: bool,
    ) -> Result<(), Error> {
        // The digest is compared with the message itself.
        if name.digest.is_some() {
            return Ok(());
        }
        let id @ MessageId { lane, sequence } = name.id;
        let seen_era = self.ledger(lane.source)?.seen_era();
        let outbound = async { asks_source.then(|| self.lane_eras(lane, lane.source))?.await.ok() };
        let (outbound, inbound) = futures::join!(outbound, self.lane_eras(lane, lane.destination));
        let inbound = inbound.ok();
        // Only the source knows a recovery that the destination has not adopted.
        if outbound.is_none() && inbound.as_ref().is_none_or(|it| it.era < seen_era) {
            return Err(undecided("source", None));
        }
        let forks = Forks(possible_forks(outbound.as_ref(), inbound.as_ref()));
        let concerns = |it: &&EraEnd| name.era < it.next_era && it.first <= sequence;
        let open = Vec::from_iter(forks.0.iter().filter(concerns));
        if open.is_empty() {
            return Ok(());
        }
        let sent = match outbound {
            Some(_) => self.kept_message(id).await,
            None => Err(undecided("source", None)),
        };
        let kept = match &sent {
            Ok((message, shown_in)) => Some(forks.name(id, &message.body, *shown_in)),
            Err(Error::Ledger(LedgerError::NotYet)) => None,
            Err(_) => forks.era_after(sequence).map(|era| id.in_era(era)),
        };
        let refusal = |end: &EraEnd| match end.is_fork() {
            true => Error::Ambiguous { asked: name, kept },
            false => undecided("source", kept),
        };
        // The kept branch had not reached this number in the era of `name`.
        if let Some(end) = open.iter().find(|it| it.end <= sequence) {
            return Err(refusal(end));
        }
        // Only the destination knows whether it has applied anything of the abandoned branch.
        let adopted = inbound.ok_or_else(|| undecided("destination", kept))?.era;
        let shown = within_timeout(self.agreed_status(id)).await;
        let applied = match (shown.map_err(|_| undecided("destination", kept))?, sent) {
            (MessageStatus::Applied(it), Ok((sent, _)))
                if it.batch.only_message().as_ref() != Ok(&sent) =>
            {
                Applied::Other(adopted_era(&it))
            }
            // Until its adoption, nothing but the source's bytes shows which branch it has followed.
            (MessageStatus::Applied(_), Err(Error::Ledger(LedgerError::Unavailable(_))))
                if adopted < seen_era =>
            {
                return Err(undecided("source", kept));
            }
            (MessageStatus::Applied(it), _) => Applied::Kept(adopted_era(&it)),
            (MessageStatus::Pending | MessageStatus::Pruned, _) => Applied::Nothing,
        };
        let differs = open.into_iter().find(|it| may_differ(it, sequence, applied));
        differs.map_or(Ok(()), |end| Err(refusal(end)))
    }

    /// The message that the source has under a number, and the era of the newest header, which shows it.
    async fn kept_message(&self, id: MessageId) -> Result<(Message, Era), Error> {
        within_timeout(async {
            let tip = self.ledger(id.lane.source)?.newest_on_chain().await?;
            let head = tip.header().lane_head(id.lane.destination);
            (id.sequence.0 < head.size).then_some(()).ok_or(LedgerError::NotYet)?;
            Ok((self.sent(id, head).await?.only_message()?, tip.header().era))
        })
        .await
    }

    /// What f + 1 replicas of `ledger`, which is one end of `lane`, know of its source's eras. Each has
    /// entered the newest era that this client has seen of `ledger`.
    pub async fn lane_eras(&self, lane: Lane, ledger: LedgerId) -> Result<LaneEras, Error> {
        let is_source = ledger == lane.source;
        let era_ends_of = Some(if is_source { lane.destination } else { lane.source }.0.into());
        let request_fn = |stub: Stub| async move {
            let request = pb::LimitsRequest { era_ends_of, ..Default::default() };
            let reply = stub.relay().limits(request).await?.into_inner();
            let (outbound, inbound) = <(LaneEras, LaneEras)>::from_bytes(reply.answer)?;
            Ok((Height(reply.height), if is_source { outbound } else { inbound }))
        };
        within_timeout(async { Ok(self.ledger(ledger)?.agree(request_fn).await?) }).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_from_before_a_recovery_is_ambiguous_wherever_a_ledger_has_seen_the_fork() {
        let unseen = EraEnd { next_era: Era(1), keeps_committee: true, ..EraEnd::default() };
        let disputed = EraEnd { is_disputed: true, ..unseen };
        let proved = EraEnd { is_proved: true, ..unseen };
        let (before, after) = (Applied::Kept(Era(0)), Applied::Kept(Era(1)));
        for (fork, reopened, applied, is_ambiguous) in [
            (unseen, None, after, false),
            (unseen, None, Applied::Nothing, false),
            (unseen, None, Applied::Other(Era(0)), true),
            (unseen, Some(5), after, true),
            (proved, Some(6), before, false),
            (proved, None, before, true),
            (disputed, None, before, false),
            (disputed, None, after, true),
            (disputed, None, Applied::Nothing, true),
        ] {
            let fork = EraEnd { reopened: reopened.map(Sequence), ..fork };
            assert_eq!(may_differ(&fork, Sequence(5), applied), is_ambiguous, "{fork:?}");
        }
    }

    #[test]
    fn a_recovery_that_replaced_validators_is_cleared_only_by_its_source_and_by_no_evidence() {
        let ends = vec![EraEnd { next_era: Era(1), ..EraEnd::default() }];
        let clean = LaneEras { era: Era(1), ends, ..LaneEras::default() };
        let unadopted = LaneEras { forked: [Era(0)].into(), ..LaneEras::default() };
        assert!(possible_forks(Some(&clean), Some(&clean)).is_empty());
        assert_eq!(possible_forks(None, Some(&clean)), clean.ends);
        assert!(possible_forks(Some(&clean), Some(&unadopted))[0].is_proved);
    }

    #[test]
    fn a_message_that_was_read_before_a_recovery_never_gets_a_later_messages_id() {
        let forks = Forks(vec![EraEnd { next_era: Era(1), end: Sequence(5), ..EraEnd::default() }]);
        let id = "0/1/5".parse::<MessageName>().unwrap().id;
        assert_eq!(forks.name(id, b"kept", Era(1)), id.in_era(Era(1)));
        assert!(forks.name(id, b"abandoned", Era(0)).rules_out(b"kept"));
    }
}
