//! The calls that read a source's history: headers, messages, consistency proofs, outcomes and
//! handovers. Nothing beyond the newest final block is shown.

use tidewater_connector::{EPOCHS_PER_READ, LedgerError, pb};
use tidewater_host::{EpochChange, EraStart};
use tidewater_net::tonic::Status;
use tidewater_protocol::{Encode, Height, LedgerId, RecoveryProof, Sequence, SignedHeader};

use super::connection::Connection;
use super::frontend::{Frontend, to_status};
use crate::ledger::{FinalBlock, FinalChain};
use crate::outcomes::source_receipt;

impl<L: FinalChain> Frontend<L> {
    pub(super) async fn latest_header(&self) -> Result<pb::HeaderReply, Status> {
        self.confirm_lease().await?;
        self.wait_until_final(self.ledger.signed_height()).await?;
        Ok(pb::HeaderReply { finality: self.tip()?.header().proof().to_bytes() })
    }

    pub(super) async fn header_at(
        &self,
        connection: &Connection,
        request: pb::HeaderAtRequest,
    ) -> Result<pb::HeaderReply, Status> {
        let height = Height(request.height);
        let read = self.query(connection, move |ledger| match ledger.header_at(height) {
            // The state keeps each handover's signed header after its block is pruned.
            Err(LedgerError::Pruned) => ledger.with_host(|host| {
                let kept =
                    host.relay_state().epoch_changes().iter().find(|it| it.header.height == height);
                kept.and_then(|it| it.signed_header.clone()).ok_or(LedgerError::Pruned)
            }),
            result => result,
        });
        Ok(pb::HeaderReply { finality: read.await?.map_err(to_status)?.to_bytes() })
    }

    pub(super) async fn consistency(
        &self,
        connection: &Connection,
        request: pb::ConsistencyRequest,
    ) -> Result<pb::ConsistencyReply, Status> {
        let pb::ConsistencyRequest { destination, old_size, new_size } = request;
        let destination = self.final_lane(destination, new_size)?;
        if old_size > new_size {
            return Err(Status::invalid_argument("the old size is above the new"));
        }
        let read = move |ledger: &L| ledger.consistency_proof(destination, old_size, new_size);
        let proof = self.query(connection, read).await?.map_err(to_status)?;
        Ok(pb::ConsistencyReply { proof: proof.to_bytes() })
    }

    pub(super) async fn read_messages(
        &self,
        connection: &Connection,
        request: pb::ReadMessagesRequest,
    ) -> Result<pb::ReadMessagesReply, Status> {
        let pb::ReadMessagesRequest { destination, sequences, size, max_bytes } = request;
        let destination = self.final_lane(destination, size)?;
        let sequences = sequences
            .filter(|span| span.start < span.end.min(size))
            .ok_or_else(|| Status::invalid_argument("no such messages are under that size"))?;
        let max_bytes = max_bytes.min(pb::MAX_READ_BYTES) as usize;
        let read = self.query(connection, move |ledger| {
            let batch = ledger.read_messages(destination, sequences.into(), size, max_bytes)?;
            Ok(pb::ReadMessagesReply { batch: batch.to_bytes() })
        });
        read.await?.map_err(to_status)
    }

    pub(super) async fn outcome(
        &self,
        connection: &Connection,
        request: pb::OutcomeRequest,
    ) -> Result<pb::OutcomeReply, Status> {
        let (destination, tip) = (self.other_ledger(request.destination)?, self.tip()?);
        let read = self.query(connection, move |ledger| {
            source_receipt(ledger, tip.header().header(), destination, Sequence(request.sequence))
        });
        Ok(pb::OutcomeReply { receipt: read.await?.map_err(to_status)?.to_bytes() })
    }

    pub(super) async fn handovers(
        &self,
        connection: &Connection,
        request: pb::HandoversRequest,
    ) -> Result<pb::HandoversReply, Status> {
        let tip = self.tip()?;
        let header = tip.header().header();
        let era = request.era.unwrap_or(header.era.0);
        if (header.era.0, header.next_epoch().0) == (0, 0) {
            return Ok(pb::HandoversReply::default());
        }
        let read = self.query_host(connection, move |host| {
            let start = host.relay_state().recoveries().iter().find(|it| it.header.era.0 == era);
            let first_epoch = start.map_or(0, |it| it.recovery.epoch.0);
            let ends = host.relay_state().epoch_changes().iter();
            let ends = ends.filter(|it| it.header.epoch.0 >= request.from_epoch);
            let is_in_era = |it: &&EpochChange| it.header.era.0 == era;
            // Earlier eras' changes let a reader verify the committee that a recovery kept.
            let leads_to_era =
                |it: &EpochChange| it.header.era.0 < era && it.header.epoch.0 < first_epoch;
            let changes = ends.clone().filter(|it| is_in_era(it) || leads_to_era(it));
            let changes = Vec::from_iter(changes.take(EPOCHS_PER_READ).map(|it| it.change.clone()));
            let ends = Vec::from_iter(ends.filter(is_in_era).take(EPOCHS_PER_READ).cloned());
            let admission = &host.config().admission;
            let admitted_by =
                admission.0.last().filter(|_| request.from_epoch < admission.epoch().0);
            (start.cloned(), ends, changes, admitted_by.cloned())
        });
        let (_, (start, ends, changes, admitted_by)) = read.await?;
        let encode = move |ledger: &L| {
            let changes = changes.iter().map(Encode::to_bytes).collect();
            let admitted_by = admitted_by.map(|it| it.to_bytes()).unwrap_or_default();
            Ok(pb::HandoversReply {
                changes,
                admitted_by,
                ..encode_handovers(ledger, start, ends)?
            })
        };
        self.query(connection, encode).await?
    }

    /// Checks that the lane to `destination` is final up to `size`. This ledger's own id is allowed,
    /// and names its tree of past checkpoints.
    fn final_lane(&self, destination: u32, size: u64) -> Result<LedgerId, Status> {
        let own = self.ledger.id();
        let destination =
            if destination == u32::from(own.0) { own } else { self.other_ledger(destination)? };
        let final_size =
            self.tip()?.header().header().outbound.get(destination.index()).map(|it| it.size);
        (Some(size) <= final_size)
            .then_some(destination)
            .ok_or_else(|| to_status(LedgerError::NotYet))
    }
}

fn encode_handovers(
    ledger: &impl FinalChain,
    start: Option<EraStart>,
    ends: Vec<EpochChange>,
) -> Result<pb::HandoversReply, Status> {
    // A signed header reaches the state a few blocks late. Until then it is read from history.
    let or_stored = |kept: Option<SignedHeader>, height| match kept
        .map_or_else(|| ledger.header_at(height), Ok)
    {
        Err(error @ LedgerError::Unavailable(_)) => Err(to_status(error)),
        result => Ok(result.ok()),
    };
    let mut reply = pb::HandoversReply::default();
    if let Some(EraStart { recovery, header, signed_header }) = start
        && let Some(finality) = or_stored(signed_header, header.height)?
    {
        reply.recovery = RecoveryProof { recovery, signed_header: finality }.to_bytes();
    }
    for mut end in ends {
        end.signed_header = or_stored(end.signed_header.take(), end.header.height)?;
        match (end.handover(), &end.signed_header) {
            (Some(handover), _) => reply.certified.push(handover.to_bytes()),
            (None, Some(signed)) => {
                reply.awaited.push(signed.to_bytes());
                reply.awaited_next.push(end.next().to_bytes());
            }
            (None, None) => {}
        }
    }
    Ok(reply)
}
