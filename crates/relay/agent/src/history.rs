//! The `History` service of `relay.proto`: the agent's blocks, and the receipts of inbound messages.
//!
//! The agent finds a receipt by binary search over its headers, which count what
//! each lane has applied. Every read of the store is charged to the caller's quota.

use std::{cell::LazyCell, mem::replace, sync::Arc};

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tidewater_connector::LedgerError;
use tidewater_connector::pb::{self, history_server::History};
use tidewater_host::{BlockEvents, Event, LaneExcerpt};
use tidewater_net::tonic::{Request, Response, Status};
use tidewater_net::{Scope, async_trait};
use tidewater_protocol::{
    Delivery, Encode, Era, Header, Height, InclusionProver, LedgerId, MemoryTree, RangeProof,
    Sequence, SignedHeader,
};
use tidewater_server::rpc::{Connection, Frontend, to_status};
use tidewater_server::{FinalBlock, FinalChain, LiveState, first_header_within};

use crate::effects::NoEvent;
use crate::ledger::AgentLedger;
use crate::records::Log;
use crate::state::deliveries_of;

/// How many of a source's earlier eras are searched for a receipt.
const EARLIER_ERAS: u64 = 8;
/// The bounds on the receipts that follow one: their number, their bytes, and the blocks that are
/// read for them.
const MAX_FOLLOWING: usize = 32;
const FOLLOWING_BYTES: usize = 256 << 10;
const FOLLOWING_BLOCKS: usize = 128;

pub struct HistoryService(pub Arc<Frontend<AgentLedger>>);

#[async_trait]
impl History for HistoryService {
    type BlocksStream = BoxStream<'static, Result<pb::BlockReply, Status>>;

    async fn receipt(
        &self,
        request: Request<pb::ReceiptRequest>,
    ) -> Result<Response<pb::ReceiptReply>, Status> {
        let source = self.0.peer(request.get_ref().source)?;
        let (connection, request) = self.0.accept(Scope::LanesWith(source), request)?;
        // "Not yet" must not be said of a step whose header this agent, or its successor, has shown.
        if self.0.tip()?.header().header().cursor(source) <= request.sequence {
            self.0.confirm_lease().await?;
            self.0.read_chain().await?;
        }
        self.0.wait_until_final(self.0.ledger.signed_height()).await?;
        let (ledger, tip) = (self.0.ledger.clone(), self.0.tip()?);
        let read = move || receipt(&ledger, tip.header().header(), source, request);
        connection.query(read).await?.map(Response::new).map_err(to_status)
    }

    async fn header(
        &self,
        request: Request<pb::HeaderAtRequest>,
    ) -> Result<Response<pb::HeaderReply>, Status> {
        let (connection, request) = self.0.accept(Scope::Public, request)?;
        let ledger = self.0.ledger.clone();
        let read = connection.query(move || ledger.block_from(Some(Height(request.height.max(1)))));
        let (signed, _) = read.await?.map_err(to_status)?;
        Ok(Response::new(pb::HeaderReply { finality: signed.to_bytes() }))
    }

    async fn block(
        &self,
        request: Request<pb::BlockRequest>,
    ) -> Result<Response<pb::BlockReply>, Status> {
        let (connection, request, source) =
            self.0.accept_for_blocks(request.get_ref().or_lane_from, request)?;
        Ok(Response::new(block(&self.0.ledger, &connection, request, source).await?.1))
    }

    async fn blocks(
        &self,
        request: Request<pb::BlockRequest>,
    ) -> Result<Response<Self::BlocksStream>, Status> {
        let (connection, request, source) =
            self.0.accept_for_blocks(request.get_ref().or_lane_from, request)?;
        let held = (self.0.ledger.clone(), connection.stream_permit()?, connection);
        let blocks = stream::try_unfold((held, request), move |(held, request)| async move {
            let (ledger, _, connection) = &held;
            let mut tip = ledger.tip();
            let height = |block: &Arc<crate::ledger::Block>| block.header().header().height.0;
            _ = tip.wait_for(|it| it.as_ref().map(height) >= Some(request.from_height)).await;
            let (Height(height), reply) = block(ledger, connection, request, source).await?;
            Ok(Some((reply, (held, pb::BlockRequest { from_height: height + 1, ..request }))))
        });
        Ok(Response::new(blocks.boxed()))
    }
}

/// Reads a whole block, or with a `source` only what it applied from that.
async fn block(
    ledger: &AgentLedger,
    connection: &Connection,
    pb::BlockRequest { from_height, with_deliveries, .. }: pb::BlockRequest,
    source: Option<LedgerId>,
) -> Result<(Height, pb::BlockReply), Status> {
    let ledger = ledger.clone();
    let read = move || {
        let (signed, events) =
            ledger.block_from((from_height > 0).then_some(Height(from_height)))?;
        let height = signed.header.height;
        let deliveries = with_deliveries.then(|| deliveries(&ledger, height)).transpose()?;
        let (finality, kept_from) = (signed.to_bytes(), Some(ledger.kept_from()));
        let mut reply = pb::BlockReply { finality, kept_from, ..Default::default() };
        if let Some(source) = source {
            let excerpt = LaneExcerpt::build(source, &events, deliveries.iter().flatten());
            reply.lane = Some(excerpt.to_bytes());
        } else {
            reply.events = events.salted().map(|it| it.to_bytes()).collect();
            reply.deliveries = deliveries.map(|it| it.to_bytes()).unwrap_or_default();
        }
        Ok((height, reply))
    };
    connection.query(read).await?.map_err(to_status)
}

/// Reads a step's deliveries. There are none if they had no message, or have been pruned.
fn deliveries(ledger: &AgentLedger, height: Height) -> Result<Vec<Delivery>, LedgerError> {
    Ok(deliveries_of(height.0, ledger.record_from(Log::Deliveries, height.0)?))
}

fn receipt(
    ledger: &AgentLedger,
    tip: &Header,
    source: LedgerId,
    request: pb::ReceiptRequest,
) -> Result<pb::ReceiptReply, LedgerError> {
    let sequence = Sequence(request.sequence);
    let (signed, events, index) = find_applied(ledger, tip, source, sequence)?;
    let (tree, event) = (MemoryTree::from_iter(events.leaves()), &events[index as usize]);
    let path = RangeProof::build(&tree, index..index + 1, tree.size());
    let (finality, path) = (signed.to_bytes(), path.expect("the event is in the tree").to_bytes());
    let mut reply = pb::ReceiptReply {
        finality,
        event: (events.salt(index), event).to_bytes(),
        index,
        path,
        ..Default::default()
    };
    if let (Event::Applied(applied), true) = (event, request.with_message) {
        // The server has verified every delivery, so any that carries the messages will do.
        let deliveries = deliveries(ledger, signed.header.height)?;
        let delivery = deliveries.iter().find(|it| applied.is_carried_by(it, ledger.id()));
        let delivery = delivery.ok_or(LedgerError::Pruned)?;
        let prover = InclusionProver::new(&delivery.batch, applied.head);
        reply.batch =
            prover.and_then(|it| it.prove(sequence)).ok_or(LedgerError::Pruned)?.to_bytes();
        reply.certificate = delivery.certificate.to_bytes();
    }
    // An adoption may have applied the next numbers again.
    let adopted = |it: &Header| it.adopted.get(source.index()).copied();
    if request.with_following && adopted(&signed.header) == adopted(tip) {
        reply.following = following(ledger, tip, source, sequence, (signed, events));
    }
    Ok(reply)
}

/// Returns some of the receipts after that of `sequence`, which is in `block`. They end at the first
/// that is not found.
fn following(
    ledger: &AgentLedger,
    tip: &Header,
    source: LedgerId,
    sequence: Sequence,
    block: (SignedHeader, BlockEvents<NoEvent>),
) -> Vec<pb::NextReceipt> {
    let (mut receipts, mut bytes, mut next) = (Vec::new(), 0, sequence);
    let mut block = Some(block);
    for _ in 0..FOLLOWING_BLOCKS {
        let Some((signed, events)) = block.filter(|it| it.0.header.height <= tip.height) else {
            break;
        };
        let tree = LazyCell::new(|| MemoryTree::from_iter(events.leaves()));
        for (index, event) in (0..).zip(&events) {
            let Event::Applied(applied) = event else { continue };
            if applied.source != source || !applied.sequences.contains(&next) {
                continue;
            }
            if receipts.len() == MAX_FOLLOWING || bytes >= FOLLOWING_BYTES {
                return receipts;
            }
            if replace(&mut next, applied.sequences.end) != sequence {
                let path = RangeProof::build(&*tree, index..index + 1, tree.size());
                let path = path.expect("the event is in the tree").to_bytes();
                let (finality, event) = (signed.to_bytes(), (events.salt(index), event).to_bytes());
                bytes += event.len();
                receipts.push(pb::NextReceipt { finality, event, index, path });
            }
        }
        let has_more = signed.header.cursor(source) == next.0 && next.0 < tip.cursor(source);
        let height = signed.header.height.next();
        block = has_more.then(|| ledger.block_from(Some(height)).ok()).flatten();
    }
    receipts
}

/// Finds the block that last applied a sequence number, and the index of the event that says so.
/// An adoption can move the cursor back, so each of the source's eras is searched by itself.
fn find_applied(
    ledger: &AgentLedger,
    tip: &Header,
    source: LedgerId,
    sequence: Sequence,
) -> Result<(SignedHeader, BlockEvents<NoEvent>, u64), LedgerError> {
    let position = |it: &Header| (it.adopted.get(source.index()).copied(), it.cursor(source));
    let (era, cursor) = position(tip);
    let Era(newest) = era.filter(|_| sequence.0 < cursor).ok_or(LedgerError::NotYet)?;
    for era in (newest.saturating_sub(EARLIER_ERAS)..=newest).rev() {
        let wanted = (Some(Era(era)), sequence.0);
        let heights = ledger.cursor_index.lock().heights(source, wanted, tip.height);
        let signed = first_header_within(ledger, heights, |it| {
            ledger.cursor_index.lock().insert(source, position(it), it.height);
            position(it) > wanted
        })?;
        let events = ledger.events_at(signed.header.height)?;
        let covers = |event: &Event<_>| matches!(event, Event::Applied(it) if it.source == source && it.sequences.contains(&sequence));
        if let Some(index) = events.iter().rposition(covers) {
            return Ok((signed, events, index as u64));
        }
    }
    Err(LedgerError::Pruned)
}
