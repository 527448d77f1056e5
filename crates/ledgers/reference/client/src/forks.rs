//! Refuses an id that both branches of a fork may have given out (ledger.md, "Ids").
//!
//! Nothing here asks a ledger about an id of its source's present era.

use std::time::Duration;

use tidewater_connector::{LedgerError, pb, replicas::Stub};
use tidewater_ledger_state::{Body, EraEnd};
use tidewater_protocol::{
    Decode, Era, Height, Lane, LedgerId, Message, MessageId, MessageName, Sequence,
};
use tokio::time::timeout;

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
/// branch gave out in the forked era. `reopened` is the destination's [`EraEnd::reopened`].
fn may_differ(fork: &EraEnd, number: Sequence, reopened: Option<Sequence>, at: Applied) -> bool {
    match (reopened, at) {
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

/// The recoveries from forks that a lane's source has had, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Forks(Vec<EraEnd>);

impl Forks {
    /// An id for the source's present message `id`, which no abandoned message has.
    pub fn name(&self, id: MessageId, body: &[u8]) -> MessageName {
        let name = id.in_era(Body::era(body));
        match self.era_after(id.sequence) {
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

async fn within_timeout<T>(read: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let silence = |_| LedgerError::Unavailable("the ledger does not answer".into());
    timeout(TIMEOUT, read).await.map_err(silence)?
}

impl Client {
    /// Returns the id under which to ask about `message`, which this client has seen become final.
    pub async fn name_of(&self, message: &Message) -> MessageName {
        let Message { id, body } = message;
        match self.forks(id.lane).await {
            Ok(forks) => forks.name(*id, body),
            Err(_) => id.in_era(Body::era(body)).with_digest_of(body),
        }
    }

    /// Returns the forks of the source of `lane`, up to the newest era that this client has seen.
    pub async fn forks(&self, lane: Lane) -> Result<Forks, Error> {
        if self.ledger(lane.source)?.seen_era() == Era(0) {
            return Ok(Forks::default());
        }
        let (ends, _) = self.era_ends(lane.source, lane.destination).await?;
        Ok(Forks(Vec::from_iter(ends.into_iter().filter(EraEnd::is_fork))))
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

    /// Fails if a fork may have abandoned a message with the id `name`. Without its source, only the
    /// recoveries that the destination has adopted are known.
    pub(crate) async fn check_unambiguous(
        &self,
        name: MessageName,
        asks_source: bool,
    ) -> Result<(), Error> {
        // The digest is compared with the message itself.
        if name.digest.is_some() {
            return Ok(());
        }
        let id @ MessageId { lane: Lane { source, destination }, sequence } = name.id;
        let outbound = match asks_source {
            true => self.era_ends(source, destination).await.ok().map(|(outbound, _)| outbound),
            false => None,
        };
        let has_source = outbound.is_some();
        let mut ends = match outbound {
            Some(ends) => ends,
            None => self.era_ends(destination, source).await?.1,
        };
        ends.retain(EraEnd::is_fork);
        let forks = Forks(ends);
        let concerns = |it: &&EraEnd| name.era < it.next_era && it.first <= sequence;
        let open = Vec::from_iter(forks.0.iter().filter(concerns));
        if open.is_empty() {
            return Ok(());
        }
        let sent = match has_source {
            true => within_timeout(self.kept_message(id)).await,
            false => Err(LedgerError::Unavailable("the source does not answer".into()).into()),
        };
        let kept = match &sent {
            Ok(message) => Some(forks.name(id, &message.body)),
            Err(Error::Ledger(LedgerError::NotYet)) => None,
            Err(_) => forks.era_after(sequence).map(|era| id.in_era(era)),
        };
        let ambiguous = Error::Ambiguous { asked: name, kept };
        // The kept branch had not reached this number in the era of `name`.
        if open.iter().any(|it| it.end <= sequence) {
            return Err(ambiguous);
        }
        let shown = within_timeout(self.agreed_status(id));
        let (Ok((_, inbound)), Ok(shown)) =
            futures::join!(self.era_ends(destination, source), shown)
        else {
            let why = format!("the destination does not answer, so {ambiguous}");
            return Err(LedgerError::Unavailable(why).into());
        };
        let applied = match shown {
            MessageStatus::Applied(it) => match &sent {
                Ok(sent) if it.batch.only_message().as_ref() != Ok(sent) => {
                    Applied::Other(adopted_era(&it))
                }
                _ => Applied::Kept(adopted_era(&it)),
            },
            MessageStatus::Pending | MessageStatus::Pruned => Applied::Nothing,
        };
        let differs = |fork: &EraEnd| {
            let reopened = inbound.iter().find(|it| it.era == fork.era).and_then(|it| it.reopened);
            may_differ(fork, sequence, reopened, applied)
        };
        if open.into_iter().any(differs) { Err(ambiguous) } else { Ok(()) }
    }

    /// The message that the source has under a number, by a quorum's newest header.
    async fn kept_message(&self, id: MessageId) -> Result<Message, Error> {
        let head = self.newest(id.lane.source).await?.header().lane_head(id.lane.destination);
        (id.sequence.0 < head.size).then_some(()).ok_or(LedgerError::NotYet)?;
        Ok(self.sent(id, head).await?.only_message()?)
    }

    /// How the eras ended on the lanes from `ledger` to `peer` and back, as f + 1 of its replicas say.
    async fn era_ends(
        &self,
        ledger: LedgerId,
        peer: LedgerId,
    ) -> Result<(Vec<EraEnd>, Vec<EraEnd>), Error> {
        let era_ends_of = Some(peer.0.into());
        let request_fn = |stub: Stub| async move {
            let request = pb::LimitsRequest { era_ends_of, ..Default::default() };
            let reply = stub.relay().limits(request).await?.into_inner();
            Ok((Height(reply.height), <(Vec<EraEnd>, Vec<EraEnd>)>::from_bytes(reply.answer)?))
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
            let found = may_differ(&fork, Sequence(5), reopened.map(Sequence), applied);
            assert_eq!(found, is_ambiguous, "{fork:?}, reopened from {reopened:?}");
        }
    }
}
