//! What validators and relayers ask of a source. Nothing beyond the sealed tip is shown.

use std::sync::Arc;

use tidewater_books::Ending;
use tidewater_proof::{Encode, Height, LedgerId};
use tidewater_store::Held;
use tidewater_wire::pb;
use tidewater_wire::tonic::Status;

use super::desk::Desk;
use super::{Answer, Parts, Visitor, here};

const READ_BYTES: u32 = 8 << 20;
const HANDOVERS: usize = 256;

impl Parts {
    pub(super) async fn final_at(
        self: &Arc<Self>,
        visitor: &Visitor,
        request: pb::FinalAtRequest,
    ) -> Answer<pb::FinalAtReply> {
        let height = Height(request.height);
        let read = self.at(Desk::Signers, visitor, move |parts| {
            match parts.stored(|store| store.finality(height))? {
                Held::Pruned => {
                    let books = parts.replica.books();
                    let ending = books
                        .trust()
                        .endings()
                        .iter()
                        .find(|ending| ending.header.height == height);
                    here(
                        ending
                            .and_then(|ending| ending.finality.clone())
                            .map_or(Held::Pruned, Held::Here),
                    )
                }
                held => here(held),
            }
        });
        Ok(pb::FinalAtReply { finality: read.await??.to_bytes() })
    }

    pub(super) async fn consistency(
        self: &Arc<Self>,
        visitor: &Visitor,
        request: pb::ConsistencyRequest,
    ) -> Answer<pb::ConsistencyReply> {
        let pb::ConsistencyRequest { destination, old_size, new_size } = request;
        let destination = self.lane_of(destination, new_size)?;
        if old_size > new_size {
            return Err(Status::invalid_argument("the old size is above the new"));
        }
        let read = self.at(Desk::Signers, visitor, move |parts| {
            here(parts.stored(|store| store.consistency(destination, old_size, new_size))?)
        });
        Ok(pb::ConsistencyReply { proof: read.await??.to_bytes() })
    }

    pub(super) async fn read(
        self: &Arc<Self>,
        visitor: &Visitor,
        request: pb::ReadRequest,
    ) -> Answer<pb::ReadReply> {
        let pb::ReadRequest { destination, sequences, size, max_bytes } = request;
        let destination = self.lane_of(destination, size)?;
        let sequences = sequences.filter(|span| span.start < span.end.min(size));
        let sequences = sequences
            .ok_or_else(|| Status::invalid_argument("no such messages are under that size"))?;
        let max_bytes = max_bytes.min(READ_BYTES) as usize;
        let acknowledged = self.tip()?.executed.acknowledged[destination.index()];
        let desk = if sequences.start < acknowledged { Desk::Archive } else { Desk::Couriers };
        let read = self.at(desk, visitor, move |parts| {
            let excerpt = parts
                .stored(|store| store.excerpt(destination, sequences.into(), size, max_bytes))?;
            Ok(pb::ReadReply { excerpt: here(excerpt)?.to_bytes() })
        });
        read.await?
    }

    pub(super) async fn handovers(
        self: &Arc<Self>,
        visitor: &Visitor,
        request: pb::HandoversRequest,
    ) -> Answer<pb::HandoversReply> {
        if self.tip()?.finality.header().next_epoch().0 == 0 {
            return Ok(pb::HandoversReply::default());
        }
        let asked = self.settled(Desk::Signers, visitor, move |books| {
            let all = books.trust().endings();
            let (known, asked) = all.split_at(all.len().min(request.from_epoch as usize));
            // What the caller knows may be of a fork's other branch, which only a decree displaces.
            let decree = known.iter().rfind(|ending| ending.is_decreed());
            Vec::from_iter(decree.into_iter().chain(asked.iter().take(HANDOVERS)).cloned())
        });
        let (_, endings) = asked.await?;
        self.at(Desk::Signers, visitor, |parts| parts.describe(endings)).await?
    }

    fn describe(&self, endings: Vec<Ending>) -> Answer<pb::HandoversReply> {
        let mut reply = pb::HandoversReply::default();
        for mut ending in endings {
            if ending.finality.is_none() {
                ending.finality = self.stored(|store| store.finality(ending.header.height))?.here();
            }
            reply.changes.extend(ending.change().map(Encode::to_bytes));
            match (ending.handover(), &ending.finality) {
                (Some(handover), _) => reply.certified.push(handover.to_bytes()),
                (None, Some(finality)) => {
                    reply.awaited.push(pb::AwaitedHandover {
                        finality: finality.to_bytes(),
                        next: ending.next.to_bytes(),
                    });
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
        here(if size <= sealed { Held::Here(destination) } else { Held::NotYet })
    }
}
