//! The `Notices` query. Notice bodies are read from the blocks that applied them, so they are
//! available for as long as those blocks are.

use std::sync::Arc;

use tidewater_connector::LedgerError;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{AccountId, LedgerEvent};
use tidewater_ledger_store::Notice;
use tidewater_net::tonic::Status;
use tidewater_protocol::{Height, Lane, LedgerId, MessageId, Sequence};
use tidewater_server::rpc::{Connection, to_status};

use super::context::{RpcResult, RpcState};
use super::lookup::Subject;

const NOTICES: usize = 256;
/// A reply ends once it exceeds this many bytes, or this many blocks have been read.
const NOTICE_BYTES: usize = 1 << 20;
const NOTICE_BLOCKS: usize = 32;

fn lacks_blocks() -> Status {
    Status::unavailable("this replica lacks some of those blocks; ask another")
}

impl RpcState {
    pub(super) async fn notices(
        self: &Arc<Self>,
        connection: &Connection,
        request: pb::NoticesRequest,
    ) -> RpcResult<pb::NoticesReply> {
        let (tip, destination) = (self.frontend.tip()?.block.height, self.replica.config().ledger);
        let after = request.after.map(|place| {
            let source = LedgerId(place.source.try_into().unwrap_or(u16::MAX));
            let id = MessageId {
                lane: Lane { source, destination },
                sequence: Sequence(place.sequence),
            };
            Notice { height: Height(place.height), id }
        });
        // No ledger has the greatest id, so a cursor with it is past its whole block.
        let first_wanted =
            after.map(|it| it.height.0.saturating_add((it.id.lane.source.0 == u16::MAX).into()));
        let (account, limit) = (AccountId(request.account), NOTICES.min(request.limit as usize));
        let read = self.query(connection, move |rpc| {
            let mut held = rpc.read_store(|store| store.notices(account, after, limit))?;
            // A page must not jump over blocks that this replica lacks. Until the replica is ready
            // it may still be fetching them.
            if held.since.0 > first_wanted.unwrap_or(0).max(1) {
                if !rpc.replica.is_ready() {
                    return Err(lacks_blocks());
                } else if let Some(cursor) = after.zip(first_wanted.map(|it| Height(it.max(1)))) {
                    held.notices = rpc.replica.store().older_notices(account, cursor, limit);
                    if held.notices.is_empty() {
                        return Err(to_status(LedgerError::Pruned));
                    }
                }
            }
            let mut found = held.notices;
            found.retain(|notice| notice.height <= tip);
            Ok(pb::NoticesReply {
                height: tip.0,
                since: held.since.0,
                notices: rpc.bodies(&found)?,
            })
        });
        read.await?
    }

    fn bodies(&self, found: &[Notice]) -> RpcResult<Vec<pb::Notice>> {
        let (mut notices, mut bytes) = (Vec::new(), 0);
        for of_block in found.chunk_by(|a, b| a.height == b.height).take(NOTICE_BLOCKS) {
            let height = of_block[0].height;
            let block = self.read_store(|store| store.or_older(|it| it.block_at(height)))?.found();
            let record = self.read_store(|store| store.or_older(|it| it.record(height)))?.found();
            let (block, record) = block.zip(record).ok_or_else(lacks_blocks)?;
            for MessageId { lane, sequence } in of_block.iter().map(|notice| notice.id) {
                let entry = record
                    .events
                    .iter()
                    .rfind(|entry| Subject::Message(lane.source, sequence).is_in(entry));
                let Some(LedgerEvent::Applied(applied)) = entry else { continue };
                let delivery =
                    block.deliveries().find(|it| applied.is_carried_by(it, lane.destination));
                let message = delivery.and_then(|delivery| {
                    delivery.batch.messages.iter().find(|(at, _)| *at == sequence)
                });
                let Some((_, body)) = message else { continue };
                let place = pb::NoticePlace {
                    height: height.0,
                    source: lane.source.0.into(),
                    sequence: sequence.0,
                };
                let adopted = record.header.adopted.get(lane.source.index()).map_or(0, |it| it.0);
                notices.push(pb::Notice {
                    place: Some(place),
                    body: body.to_vec().into(),
                    adopted,
                });
                bytes += body.len();
                if bytes > NOTICE_BYTES {
                    return Ok(notices);
                }
            }
        }
        Ok(notices)
    }
}
