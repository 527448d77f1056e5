//! The calls that read a source's history: headers, messages, consistency proofs, outcomes and
//! handovers. Nothing beyond the newest final block is shown.

use std::ops::Range;

use tidewater_connector::{EPOCHS_PER_READ, LedgerError, pb};
use tidewater_host::{EpochChange, EraStart};
use tidewater_net::Scope;
use tidewater_net::tonic::{Request, Status};
use tidewater_protocol::{Encode, Era, Height, LedgerId, RecoveryProof, Sequence, SignedHeader};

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
        let mut signed = read.await?.map_err(to_status)?;
        self.renew(&mut signed).await;
        Ok(pb::HeaderReply { finality: signed.to_bytes() })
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
        let (destination, sequences) = self.final_messages(&request)?;
        let max_bytes = request.max_bytes.min(pb::MAX_READ_BYTES) as usize;
        let read = self.query(connection, move |ledger| {
            let batch = ledger.read_messages(destination, sequences, request.size, max_bytes)?;
            Ok(pb::ReadMessagesReply { batch: batch.to_bytes() })
        });
        read.await?.map_err(to_status)
    }

    pub(super) async fn read_lanes(
        &self,
        connection: &Connection,
        request: pb::ReadLanesRequest,
    ) -> Result<pb::ReadLanesReply, Status> {
        if request.lanes.len() > self.tip()?.inbound().len() {
            return Err(Status::invalid_argument("more lanes are named than there are ledgers"));
        }
        let mut lanes = Vec::new();
        for lane in &request.lanes {
            self.authorize(connection, Scope::MessagesTo(self.other_ledger(lane.destination)?))?;
            lanes.push((self.final_messages(lane)?, lane.size));
        }
        let mut room = request.max_bytes.min(pb::MAX_READ_BYTES) as usize;
        let read = self.query(connection, move |ledger| {
            let mut batches = Vec::new();
            for ((destination, sequences), size) in lanes {
                let end = sequences.end.min(Sequence(size));
                let batch = ledger.read_messages(destination, sequences, size, room)?;
                batches.push(batch.to_bytes());
                room = room.saturating_sub(batch.messages.packed().len());
                if room == 0 || batch.messages.end() < end {
                    break;
                }
            }
            Ok(pb::ReadLanesReply { batches })
        });
        read.await?.map_err(to_status)
    }

    /// Checks that a request is for some final messages, and returns their destination and numbers.
    fn final_messages(
        &self,
        request: &pb::ReadMessagesRequest,
    ) -> Result<(LedgerId, Range<Sequence>), Status> {
        let destination = self.final_lane(request.destination, request.size)?;
        let sequences = (request.sequences)
            .filter(|span| span.start < span.end.min(request.size))
            .ok_or_else(|| Status::invalid_argument("no such messages are under that size"))?;
        Ok((destination, sequences.into()))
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
        let mut receipt = read.await?.map_err(to_status)?;
        self.renew(&mut receipt.signed_header).await;
        Ok(pb::OutcomeReply { receipt: receipt.to_bytes() })
    }

    /// The changes of committee in the state, which are public. This needs no final block.
    pub(super) async fn stored_changes(
        &self,
        request: Request<pb::HandoversRequest>,
    ) -> Result<pb::HandoversReply, Status> {
        let (connection, from) = (self.connections.of(&request), request.get_ref().from_epoch);
        let read = self.query(&connection, move |ledger| {
            let changes = ledger.with_host(|host| {
                let changes = host.relay_state().changes_through(host.header().era);
                let changes = changes.filter(|it| it.proposal.epoch.0 >= from);
                Vec::from_iter(changes.take(EPOCHS_PER_READ).cloned())
            });
            Vec::from_iter(changes.iter().map(Encode::to_bytes))
        });
        Ok(pb::HandoversReply { changes: read.await?, ..Default::default() })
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
            let ends = host.relay_state().epoch_changes().iter();
            let ends = ends.filter(|it| it.header.epoch.0 >= request.from_epoch);
            let is_in_era = |it: &&EpochChange| it.header.era.0 == era;
            // Earlier eras' changes let a reader verify the committee that a recovery kept.
            let changes = host.relay_state().changes_through(Era(era));
            let changes = changes.filter(|it| it.proposal.epoch.0 >= request.from_epoch);
            let changes = Vec::from_iter(changes.take(EPOCHS_PER_READ).cloned());
            let ends = Vec::from_iter(ends.filter(is_in_era).take(EPOCHS_PER_READ).cloned());
            let admission = &host.config().admission;
            let admitted_by =
                admission.0.last().filter(|_| request.from_epoch < admission.epoch().0);
            (start.cloned(), ends, changes, admitted_by.cloned())
        });
        let (_, (start, ends, changes, admitted_by)) = read.await?;
        let read = self.query(connection, move |ledger| with_stored_headers(ledger, start, ends));
        let (mut start, mut ends) = read.await??;
        if let Some(signed) = start.as_mut().and_then(|it| it.signed_header.as_mut()) {
            self.renew(signed).await;
        }
        for end in &mut ends {
            if end.handover().is_none()
                && let Some(signed) = &mut end.signed_header
            {
                self.renew(signed).await;
            }
        }
        let encode = move || {
            let changes = changes.iter().map(Encode::to_bytes).collect();
            let admitted_by = admitted_by.map(|it| it.to_bytes()).unwrap_or_default();
            pb::HandoversReply { changes, admitted_by, ..encode_handovers(start, ends) }
        };
        connection.query(encode).await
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

/// A signed header reaches the state a few blocks late. Until then it is read from history.
fn with_stored_headers(
    ledger: &impl FinalChain,
    mut start: Option<EraStart>,
    mut ends: Vec<EpochChange>,
) -> Result<(Option<EraStart>, Vec<EpochChange>), Status> {
    let or_stored = |kept: Option<SignedHeader>, height| match kept
        .map_or_else(|| ledger.header_at(height), Ok)
    {
        Err(error @ LedgerError::Unavailable(_)) => Err(to_status(error)),
        result => Ok(result.ok()),
    };
    if let Some(start) = &mut start {
        start.signed_header = or_stored(start.signed_header.take(), start.header.height)?;
    }
    for end in &mut ends {
        end.signed_header = or_stored(end.signed_header.take(), end.header.height)?;
    }
    Ok((start, ends))
}

fn encode_handovers(start: Option<EraStart>, ends: Vec<EpochChange>) -> pb::HandoversReply {
    let mut reply = pb::HandoversReply::default();
    if let Some(EraStart { recovery, signed_header: Some(signed_header), .. }) = start {
        reply.recovery = RecoveryProof { recovery, signed_header }.to_bytes();
    }
    for end in ends {
        match (end.handover(), &end.signed_header) {
            (Some(handover), _) => reply.certified.push(handover.to_bytes()),
            (None, Some(signed)) => {
                reply.awaited.push(signed.to_bytes());
                reply.awaited_next.push(end.next().to_bytes());
            }
            (None, None) => {}
        }
    }
    reply
}
