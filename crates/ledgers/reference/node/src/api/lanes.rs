//! What validators and relayers ask of a source. Nothing beyond the sealed tip is shown.

use std::sync::Arc;

use tidewater_connector::EPOCHS_PER_READ;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{EpochChange, EraStart};
use tidewater_ledger_store::Lookup;
use tidewater_net::tonic::Status;
use tidewater_protocol::{Encode, Height, LedgerId, RecoveryProof};

use super::{Answer, Connection, RpcState, here};

impl RpcState {
    pub(super) async fn header_at(
        self: &Arc<Self>,
        visitor: &Connection,
        request: pb::HeaderAtRequest,
    ) -> Answer<pb::HeaderReply> {
        let height = Height(request.height);
        let read = self.query(visitor, move |parts| {
            match parts.stored(|store| store.finality(height))? {
                Lookup::Pruned => {
                    let books = parts.replica.books();
                    let ending = books
                        .relay_state()
                        .epoch_changes()
                        .iter()
                        .find(|ending| ending.header.height == height);
                    here(
                        ending
                            .and_then(|ending| ending.signed_header.clone())
                            .map_or(Lookup::Pruned, Lookup::Found),
                    )
                }
                held => here(held),
            }
        });
        Ok(pb::HeaderReply { finality: read.await??.to_bytes() })
    }

    pub(super) async fn consistency(
        self: &Arc<Self>,
        visitor: &Connection,
        request: pb::ConsistencyRequest,
    ) -> Answer<pb::ConsistencyReply> {
        let pb::ConsistencyRequest { destination, old_size, new_size } = request;
        let destination = self.lane_of(destination, new_size)?;
        if old_size > new_size {
            return Err(Status::invalid_argument("the old size is above the new"));
        }
        let read = self.query(visitor, move |parts| {
            here(parts.stored(|store| store.consistency(destination, old_size, new_size))?)
        });
        Ok(pb::ConsistencyReply { proof: read.await??.to_bytes() })
    }

    pub(super) async fn read(
        self: &Arc<Self>,
        visitor: &Connection,
        request: pb::ReadMessagesRequest,
    ) -> Answer<pb::ReadMessagesReply> {
        let pb::ReadMessagesRequest { destination, sequences, size, max_bytes } = request;
        let destination = self.lane_of(destination, size)?;
        let sequences = sequences.filter(|span| span.start < span.end.min(size));
        let sequences = sequences
            .ok_or_else(|| Status::invalid_argument("no such messages are under that size"))?;
        let max_bytes = max_bytes.min(pb::MAX_READ_BYTES) as usize;
        let read = self.query(visitor, move |parts| {
            let excerpt = parts
                .stored(|store| store.excerpt(destination, sequences.into(), size, max_bytes))?;
            Ok(pb::ReadMessagesReply { batch: here(excerpt)?.to_bytes() })
        });
        read.await?
    }

    pub(super) async fn handovers(
        self: &Arc<Self>,
        visitor: &Connection,
        request: pb::HandoversRequest,
    ) -> Answer<pb::HandoversReply> {
        let tip = self.tip()?;
        let era = request.era.unwrap_or(tip.finality.header().era.0);
        if (tip.finality.header().era.0, tip.finality.header().next_epoch().0) == (0, 0) {
            return Ok(pb::HandoversReply::default());
        }
        let asked = self.settled(visitor, move |books| {
            let start = books.relay_state().recoveries().iter().find(|it| it.header.era.0 == era);
            let first = start.map_or(0, |it| it.recovery.epoch.0);
            let endings = books.relay_state().epoch_changes().iter();
            let endings = endings.filter(|it| it.header.epoch.0 >= request.from_epoch);
            let of_era = |it: &&EpochChange| it.header.era.0 == era;
            // Earlier eras' decisions let a reader verify the committee that a recovery kept.
            let leads_to_era =
                |it: &EpochChange| it.header.era.0 < era && it.header.epoch.0 < first;
            let decided = endings.clone().filter(|it| of_era(it) || leads_to_era(it));
            let changes = Vec::from_iter(decided.take(EPOCHS_PER_READ).map(|it| it.change.clone()));
            let endings = Vec::from_iter(endings.filter(of_era).take(EPOCHS_PER_READ).cloned());
            (start.cloned(), endings, changes)
        });
        let (_, (start, endings, changes)) = asked.await?;
        let describe = move |parts: &Self| {
            let changes = changes.iter().map(Encode::to_bytes).collect();
            Ok(pb::HandoversReply { changes, ..parts.describe(start, endings)? })
        };
        self.query(visitor, describe).await?
    }

    fn describe(
        &self,
        start: Option<EraStart>,
        endings: Vec<EpochChange>,
    ) -> Answer<pb::HandoversReply> {
        let mut reply = pb::HandoversReply::default();
        if let Some(EraStart { recovery, header, signed_header: mut finality }) = start {
            if finality.is_none() {
                finality = self.stored(|store| store.finality(header.height))?.here();
            }
            let proof =
                finality.map(|finality| RecoveryProof { recovery, signed_header: finality });
            reply.recovery = proof.map(|proof| proof.to_bytes()).unwrap_or_default();
        }
        for mut ending in endings {
            if ending.signed_header.is_none() {
                ending.signed_header =
                    self.stored(|store| store.finality(ending.header.height))?.here();
            }
            match (ending.handover(), &ending.signed_header) {
                (Some(handover), _) => reply.certified.push(handover.to_bytes()),
                (None, Some(finality)) => {
                    reply.awaited.push(finality.to_bytes());
                    reply.awaited_next.push(ending.next().to_bytes());
                }
                (None, None) => {}
            }
        }
        Ok(reply)
    }

    /// The destination with this number, if its lane is sealed up to `size`. The trail is one too.
    fn lane_of(&self, destination: u32, size: u64) -> Answer<LedgerId> {
        let own = self.replica.charter().ledger;
        let destination =
            if destination == u32::from(own.0) { own } else { self.other_ledger(destination)? };
        let sealed = self.tip()?.finality.header().outbound[destination.index()].size;
        here(if size <= sealed { Lookup::Found(destination) } else { Lookup::NotYet })
    }
}
