//! Decides whether a message is the one that an id names (ledger.md, "Ids").
//!
//! `N@E` names the message that had number `N` in era `E` of its source. A body whose era is later belongs
//! to a later restore. Whatever was seen in an earlier era may be of a history that a restore has lost.

use tidewater_connector::LedgerError;
use tidewater_ledger_state::{Body, BoundReceipt, OutcomeProof};
use tidewater_protocol::{Era, MessageBatch, MessageName, TreeHead};

use crate::{Client, Error};

/// Fails if `batch`, which holds the one message with the number of `name`, was sent after a later restore, or
/// lacks the digest in `name`.
fn check_not_reused(name: MessageName, batch: &MessageBatch) -> Result<(), Error> {
    for (_, body) in batch.iter() {
        let by = name.id.in_era(Body::era(body));
        if by.era > name.era {
            return Err(Error::NumberReused { asked: name, by });
        }
        if name.rules_out(body) {
            return Err(Error::NumberReused { asked: name, by: by.with_digest_of(body) });
        }
    }
    Ok(())
}

/// Whether `bound` was made before its ledger had adopted the era of `name`, and so is another message's.
pub fn predates(bound: &BoundReceipt, name: MessageName) -> bool {
    adopted_era(bound) < name.era
}

/// The era of its source that the destination had adopted when it made `bound`, which a [`Client`] must
/// have read. A client takes a receipt only with all rows of its header, whereas a file keeps none.
pub fn adopted_era(bound: &BoundReceipt) -> Era {
    let source = bound.batch.messages.lane().source;
    bound.receipt.signed_header.header.adopted.get(source.index()).copied().unwrap_or_default()
}

/// Fails if `proof`, which is about the number of `name`, shows that it is about another message.
pub fn check_proof_is_of(name: MessageName, proof: &OutcomeProof) -> Result<(), Error> {
    let (messages, seen_in) = subject(proof);
    check_not_reused(name, messages)?;
    (seen_in >= name.era).then_some(()).ok_or_else(|| Error::era_not_seen(name))
}

/// The era of its source in which `proof` shows its message. With it, the message's id names no other.
pub fn era_shown_by(proof: &OutcomeProof) -> Era {
    subject(proof).1
}

/// The message of a proof, and the era of its source in which the proof shows it.
fn subject(proof: &OutcomeProof) -> (&MessageBatch, Era) {
    let (batch, seen_in) = match proof {
        OutcomeProof::Sent { signed_header, batch } => (batch, signed_header.header.era),
        OutcomeProof::FromSource(it) => (&it.batch, it.signed_header.header.era),
        OutcomeProof::Certified(certified) | OutcomeProof::Settled { certified, .. } => {
            (&certified.delivery.batch, certified.delivery.certificate.checkpoint.era)
        }
    };
    (&batch.messages, seen_in)
}

/// The eras of a source's present history.
struct Eras {
    /// The head of one outbound lane at the start of each era after the first, oldest first.
    starts: Vec<(Era, TreeHead)>,
    /// The era that the last restore began.
    restored: Era,
}

impl Eras {
    /// Checks that the lane's present message with the number of `name` is the one that had it in the
    /// era of `name`, which is before the last restore. `stamped` is the era in its body, if it has one.
    fn check(&self, name: MessageName, stamped: Option<Era>) -> Result<(), Error> {
        let earlier = self.starts.iter().take_while(|(_, head)| head.size <= name.id.sequence.0);
        let sent_in = earlier.last().map_or(Era(0), |(era, _)| *era);
        let reused = Error::NumberReused { asked: name, by: name.id.in_era(sent_in) };
        // The last restore went back to a backup that had another message under this number.
        if name.era > Era(0) && self.starts.iter().all(|(era, _)| *era != name.era) {
            return Err(reused);
        }
        // An earlier release's body does not say which restores came before it.
        if stamped.is_some() || sent_in <= name.era {
            return Ok(());
        }
        if sent_in >= self.restored {
            return Err(reused);
        }
        Err(LedgerError::Unavailable(format!(
            "the message with this number was sent in era {sent_in}, which may have begun with a restore. If you mean that one, end its id with @{sent_in}"
        ))
        .into())
    }
}

impl Client {
    /// Fails unless `batch`, which the source had under the number of `name` in era `seen_in`, is that
    /// very message. The source is asked only if neither the body nor `seen_in` has the era of `name`.
    pub async fn check_identity(
        &self,
        name: MessageName,
        batch: &MessageBatch,
        seen_in: Era,
    ) -> Result<(), Error> {
        check_not_reused(name, batch)?;
        let stamped = batch.iter().find_map(|(_, body)| Body::stamp(body)).map(|it| it.era);
        if stamped == Some(name.era) || seen_in <= name.era {
            return Ok(());
        }
        let lane = name.id.lane;
        let restored = self.restored_era(lane.source).await?;
        if restored <= name.era {
            return Ok(());
        }
        let starts = self.era_starts(lane).await?;
        Eras { starts, restored }.check(name, stamped)
    }

    /// Returns `proof`, which is about the number of `name`, if it is about that very message.
    pub async fn proof_of(
        &self,
        name: MessageName,
        proof: OutcomeProof,
    ) -> Result<OutcomeProof, Error> {
        check_proof_is_of(name, &proof)?;
        let (messages, seen_in) = subject(&proof);
        self.check_identity(name, messages, seen_in).await?;
        let lane = name.id.lane;
        let witness = match proof {
            OutcomeProof::Settled { .. } => lane.destination,
            _ => lane.source,
        };
        Box::pin(self.check_not_forked(name, witness, false)).await?;
        self.unless_ambiguous(name, seen_in, Ok(proof)).await
    }

    /// Fails if the source has been restored since the era of `name`, and no longer has that message.
    /// "Not yet" would then be false: it can never come, and it may have taken effect.
    pub async fn check_not_lost(&self, name: MessageName) -> Result<(), Error> {
        let (id, source) = (name.id, name.id.lane.source);
        // Whoever has a digest has seen the message sent, so any recovery may have abandoned it.
        if name.digest.is_none() && self.restored_era(source).await? <= name.era {
            return Ok(());
        }
        let tip = self.ledger(source)?.newest_on_chain().await?;
        let head = tip.header().lane_head(id.lane.destination);
        if head.size <= id.sequence.0 {
            return Err(Error::MayBeLost(name));
        }
        self.check_identity(name, &self.sent(id, head).await?.messages, tip.header().era).await
    }

    /// Returns `answer`, which the source gave about `name`, unless it is a false "not yet".
    pub async fn unless_lost<T>(
        &self,
        name: MessageName,
        answer: Result<T, Error>,
    ) -> Result<T, Error> {
        if matches!(answer, Err(Error::Ledger(LedgerError::NotYet)))
            && self.ledger(name.id.lane.source)?.seen_era() > name.era
        {
            Box::pin(self.check_not_lost(name)).await?;
        }
        answer
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Lane, LedgerId, MessageId, Sequence};

    use super::*;

    /// Asks for `number@era` of a lane whose eras began at these sizes, the last with a restore. An error
    /// is the era of the id that is offered instead, or `None` for "cannot tell".
    fn check(
        starts: &[(u64, u64)],
        (number, era): (u64, u64),
        stamped: Option<u64>,
    ) -> Result<(), Option<u64>> {
        let start = |&(era, size)| (Era(era), TreeHead { size, ..TreeHead::empty() });
        let starts = Vec::from_iter(starts.iter().map(start));
        let eras = Eras { restored: starts[starts.len() - 1].0, starts };
        let lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
        let name = MessageId { lane, sequence: Sequence(number) }.in_era(Era(era));
        eras.check(name, stamped.map(Era)).map_err(|error| match error {
            Error::NumberReused { by, .. } => Some(by.era.0),
            _ => None,
        })
    }

    #[test]
    fn an_id_of_an_abandoned_era_names_no_message_of_the_newer_backup() {
        assert_eq!(check(&[(2, 9)], (5, 1), Some(0)), Err(Some(0)));
        assert_eq!(check(&[(1, 3), (2, 9)], (5, 1), Some(0)), Ok(()), "a refund after a recovery");
    }

    #[test]
    fn a_body_without_an_era_is_dated_by_its_place_in_the_lane() {
        assert_eq!(check(&[(1, 5)], (4, 0), None), Ok(()));
        assert_eq!(check(&[(1, 5)], (5, 0), None), Err(Some(1)));
        assert_eq!(check(&[(1, 5), (2, 9)], (5, 1), None), Ok(()));
        assert_eq!(check(&[(1, 5), (2, 9)], (5, 0), None), Err(None));
    }
}
