//! Reads a ledger's limits, as f + 1 replicas report them.

use tidewater_connector::{AssetRoom, pb, replicas::Stub};
use tidewater_ledger_state::limits::{ClaimsPage, LaneSummary};
use tidewater_ledger_state::{EraLog, LeafRun, OutcomeLog};
use tidewater_net::MAX_FRAME;
use tidewater_protocol::{Decode, Era, Height, Lane, LedgerId, Sequence, TreeHead};

use crate::era_starts::era_starts;
use crate::{Client, Error};

impl Client {
    /// Returns the positions, caps and suspense accounts of each lane into `ledger`.
    pub async fn limits(&self, ledger: LedgerId) -> Result<Vec<LaneSummary>, Error> {
        self.summaries(ledger, pb::LimitsRequest::default()).await
    }

    /// Like [`limits`](Self::limits), without the lanes that this client's key may not read. It is
    /// refused if that leaves none.
    pub async fn readable_limits(&self, ledger: LedgerId) -> Result<Vec<LaneSummary>, Error> {
        self.summaries(ledger, pb::LimitsRequest { readable_only: true, ..Default::default() })
            .await
    }

    /// Like [`readable_limits`](Self::readable_limits), with the room for each asset on each lane.
    pub async fn rooms(
        &self,
        ledger: LedgerId,
    ) -> Result<Vec<(LaneSummary, Vec<AssetRoom>)>, Error> {
        let request =
            pb::LimitsRequest { readable_only: true, with_rooms: true, ..Default::default() };
        self.summaries(ledger, request).await
    }

    /// Returns the limits of one lane, unless its destination has yet to learn of its source.
    pub async fn lane_limits(&self, lane: Lane) -> Result<Option<LaneSummary>, Error> {
        let summary_of = Some(lane.source.0.into());
        let request = pb::LimitsRequest { summary_of, ..Default::default() };
        Ok(self.summaries(lane.destination, request).await?.pop())
    }

    async fn summaries<T: Decode + PartialEq + Send>(
        &self,
        ledger: LedgerId,
        request: pb::LimitsRequest,
    ) -> Result<Vec<T>, Error> {
        let request_fn = |stub: Stub| async move {
            let reply = stub.relay().limits(request).await?.into_inner();
            Ok((Height(reply.height), Vec::from_bytes(reply.answer)?))
        };
        Ok(self.ledger(ledger)?.agree(request_fn).await?)
    }

    /// Returns what the source of `lane` has learnt of its messages' outcomes.
    pub async fn outcome_log(&self, lane: Lane) -> Result<OutcomeLog, Error> {
        let outcomes_to = Some(lane.destination.0.into());
        let request_fn = |stub: Stub| async move {
            let request = pb::LimitsRequest { outcomes_to, ..Default::default() };
            let mut stub = stub.max_decoding_message_size(MAX_FRAME).relay();
            let reply = stub.limits(request).await?.into_inner();
            Ok((Height(reply.height), OutcomeLog::from_bytes(reply.answer)?))
        };
        Ok(self.ledger(lane.source)?.agree(request_fn).await?)
    }

    /// Returns what the destination of `lane` remembers of its source's eras.
    pub async fn era_log(&self, lane: Lane) -> Result<EraLog, Error> {
        let eras_of = Some(lane.source.0.into());
        let request_fn = |stub: Stub| async move {
            let request = pb::LimitsRequest { eras_of, ..Default::default() };
            let reply = stub.relay().limits(request).await?.into_inner();
            Ok((Height(reply.height), EraLog::from_bytes(reply.answer)?))
        };
        Ok(self.ledger(lane.destination)?.agree(request_fn).await?)
    }

    /// Returns the head of `lane` at the start of each era of its source but the first.
    pub async fn era_starts(&self, lane: Lane) -> Result<Vec<(Era, TreeHead)>, Error> {
        Ok(era_starts(self.ledger(lane.source)?, lane.destination).await?)
    }

    /// Returns the first open claims on the suspense accounts of `lane`, from number `first_claim` on.
    pub async fn claims(&self, lane: Lane, first_claim: u64) -> Result<ClaimsPage, Error> {
        let claims_of_source = Some(lane.source.0.into());
        let request_fn = |stub: Stub| async move {
            let request = pb::LimitsRequest { claims_of_source, first_claim, ..Default::default() };
            let reply = stub.relay().limits(request).await?.into_inner();
            Ok((Height(reply.height), ClaimsPage::from_bytes(reply.answer)?))
        };
        Ok(self.ledger(lane.destination)?.agree(request_fn).await?)
    }

    /// Returns whether the refund of message `of`, which came back on `lane`, was a claim that the
    /// governors have paid or dismissed. It is `None` if they may have done so under an earlier release.
    pub async fn was_refund_resolved(
        &self,
        lane: Lane,
        of: Sequence,
    ) -> Result<Option<bool>, Error> {
        let (claims_of_source, resolved_refund_of) = (Some(lane.source.0.into()), Some(of.0));
        let request_fn = |stub: Stub| async move {
            let request =
                pb::LimitsRequest { claims_of_source, resolved_refund_of, ..Default::default() };
            let reply = stub.relay().limits(request).await?.into_inner();
            let answer = (!reply.answer.is_empty()).then(|| bool::from_bytes(reply.answer));
            Ok((Height(reply.height), answer.transpose()?))
        };
        Ok(self.ledger(lane.destination)?.agree(request_fn).await?)
    }

    /// Returns the first leaves from number `first` on that the destination of `lane` has applied, and
    /// that its source has not confirmed.
    pub async fn unconfirmed_leaves(
        &self,
        lane: Lane,
        Sequence(first_leaf): Sequence,
    ) -> Result<Option<LeafRun>, Error> {
        let unconfirmed_of_source = Some(lane.source.0.into());
        let request_fn = |stub: Stub| async move {
            let request =
                pb::LimitsRequest { unconfirmed_of_source, first_leaf, ..Default::default() };
            let reply = stub.relay().limits(request).await?.into_inner();
            Ok((Height(reply.height), Option::from_bytes(reply.answer)?))
        };
        Ok(self.ledger(lane.destination)?.agree(request_fn).await?)
    }
}
