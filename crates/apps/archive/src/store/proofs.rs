//! Rebuilds the proof of one message from the proofs of its runs.

use tidewater_ledger_state::{BoundReceipt, LedgerEvent, Outcome};
use tidewater_protocol::{
    BatchWithProof, Certificate, Era, Frontier, Height, MessageId, RangeProof, Sequence,
    SignedHeader,
};

use super::read::INCOMPLETE;
use super::{AppliedProof, CommitteeId, Reader, Table};
use crate::Error;
use crate::inbound::adopted_era;
use crate::proof::{ArchivedOutcome, ArchivedProof};

impl Reader<'_> {
    /// All that the archive can prove of message `id`, which is on one of its ledger's lanes.
    pub fn proof(&self, id: MessageId) -> Result<Option<ArchivedProof>, Error> {
        let Some(SignedHeader { header: last, .. }) = self.cursor()?.last else { return Ok(None) };
        let (source_era, destination_era) = match id.lane.source == self.store.ledger {
            true => (last.era, self.outcome_era(id.lane.destination)?),
            false => (adopted_era(&last, id.lane.source), last.era),
        };
        let (sent, outcome) = (self.sent(id)?, self.outcome(id)?);
        let has_any = sent.is_some() || outcome.is_some();
        Ok(has_any.then_some(ArchivedProof { source_era, destination_era, sent, outcome }))
    }

    /// The frontier of an outbound lane before its stored message `id`.
    pub fn frontier_before(&self, id: MessageId) -> Result<Frontier, Error> {
        let (run, proof) = match self.run::<(Height, RangeProof)>(Table::Sent, id, Era(0))? {
            Some((run, (_, proof))) => (run, proof),
            None => self.run(Table::Frontiers, id, Era(0))?.ok_or(INCOMPLETE)?,
        };
        let mut frontier = proof.frontier(run.start.0).ok_or(INCOMPLETE)?;
        let earlier = self.messages((id.lane, Era(0)), run.start..id.sequence)?;
        earlier.leaf_hashes().for_each(|leaf| frontier.append(leaf));
        Ok(frontier)
    }

    fn sent(&self, id: MessageId) -> Result<Option<(SignedHeader, BatchWithProof)>, Error> {
        let found = self.run::<(Height, RangeProof)>(Table::Sent, id, Era(0))?;
        let Some((run, (height, proof))) = found else { return Ok(None) };
        let signed: SignedHeader = self.record(Table::Headers.key(height))?.ok_or(INCOMPLETE)?;
        let whole = BatchWithProof { messages: self.messages((id.lane, Era(0)), run)?, proof };
        let head = signed.header.lane_head(id.lane.destination);
        Ok(Some((signed, whole.part(&head, id.sequence..id.sequence.next()).ok_or(INCOMPLETE)?)))
    }

    fn outcome(&self, id: MessageId) -> Result<Option<ArchivedOutcome>, Error> {
        let Some((bound, certificate)) = self.applied(id)? else { return Ok(None) };
        let Some(chain) = self.chain(CommitteeId::of(&certificate.checkpoint))? else {
            return Ok(None);
        };
        let refund = match bound.outcome().map_err(|_| INCOMPLETE)? {
            (_, Outcome::Failed(failure)) => failure.refund(),
            // The receipt is from a branch of a fork that the destination has abandoned.
            (it, Outcome::Delivered) if self.refusal_of(id, &it.body)?.is_some() => {
                return Ok(None);
            }
            (_, Outcome::Delivered) => None,
        };
        let refund = refund.map(|sequence| MessageId { lane: id.lane.reverse(), sequence });
        let refund = refund.map(|it| self.applied(it)).transpose()?.flatten().map(|it| it.0);
        Ok(Some(ArchivedOutcome { bound, certificate, chain, refund }))
    }

    /// The receipt of the message that has the number `id` now.
    fn applied(&self, id: MessageId) -> Result<Option<(BoundReceipt, Certificate)>, Error> {
        let era = self.era_of(id)?;
        let Some((run, found)) = self.run(Table::Applied, id, era)? else { return Ok(None) };
        let AppliedProof { receipt, certificate, range_proof: proof } = found;
        let LedgerEvent::Applied(applied) = &receipt.event else { return Err(INCOMPLETE.into()) };
        let whole = BatchWithProof { messages: self.messages((id.lane, era), run)?, proof };
        let batch = whole.part(&applied.head, id.sequence..id.sequence.next()).ok_or(INCOMPLETE)?;
        Ok(Some((BoundReceipt { batch, receipt }, certificate)))
    }

    /// The era of the last adoption that reopened the number `id`, or 0. An outbound lane has none.
    fn era_of(&self, id: MessageId) -> Result<Era, Error> {
        for adoption in self.records(Table::Adoptions.key(id.lane.source)).rev() {
            let (era, first): (Era, Sequence) = adoption?;
            if first <= id.sequence {
                return Ok(era);
            }
        }
        Ok(Era(0))
    }
}
