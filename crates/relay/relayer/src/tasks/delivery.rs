//! The task that drives the [`DeliveryScheduler`]: it passes events in, and performs the actions.
//!
//! It takes all ready events before it polls, and never waits for an action. Each read and upload
//! runs in a debug-level `delivery` span with its lane and sequence numbers.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_connector::{Destination, LedgerError, SubmitResult};
use tidewater_protocol::{BatchWithProof, Lane, LedgerId, Sequence, Submission};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval},
};
use tracing::{Instrument, Span, debug, debug_span};

use super::context::{Context, Event};
use crate::scheduler::{Action, CHUNK_BYTES, ClaimResponse, DeliveryScheduler, ReadRequest, TICK};
use crate::timing::TIMERS;

enum Response {
    Read(ReadRequest, Result<BatchWithProof, LedgerError>),
    Claim(Lane, ClaimResponse),
}

pub(super) async fn run(context: Arc<Context>, mut events: mpsc::Receiver<Event>) {
    let Context { genesis, metrics, .. } = &*context;
    let mut scheduler = DeliveryScheduler::new(genesis);
    // Uploads are polled here, so that they leave in order. Reads need hashing, so they get their
    // own tasks.
    let (mut uploads, mut calls) = (FuturesUnordered::new(), JoinSet::new());
    let (started, mut ticks, mut batch) = (Instant::now(), interval(TICK), Vec::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    // When each lane's source last refused a read. A claim there would only delay other relayers.
    let mut refused = BTreeMap::<Lane, Instant>::new();
    loop {
        tokio::select! {
            biased;
            Some(answered) = uploads.next() => {
                let (Some((lane, sequences)), result) = answered else { continue };
                scheduler.on_submit_result(lane, &sequences, &result);
            }
            Some(Ok(answer)) = calls.join_next() => match answer {
                Response::Read(request, batch) => {
                    if let Err(LedgerError::Refused(why)) = &batch
                        && refused.insert(request.lane, Instant::now()).is_none()
                    {
                        tracing::warn!(lane = %request.lane, "cannot relay this lane: {why}");
                    }
                    scheduler.on_read(started.elapsed(), request, batch.ok());
                }
                Response::Claim(lane, response) => scheduler.on_claim(started.elapsed(), lane, response),
            },
            _ = ticks.tick() => {
                refused.retain(|_, since| since.elapsed() < TIMERS.refused_lane_pause);
                metrics.pending_messages.set(scheduler.pending_messages().try_into().unwrap_or(i64::MAX));
                metrics.all.set_ready(scheduler.knows_every_cursor());
            }
            1.. = events.recv_many(&mut batch, 256) => {}
        }
        let now = started.elapsed();
        for event in batch.drain(..) {
            match event {
                Event::Finalized(finalized) => scheduler.on_finalized(now, finalized),
                Event::Certified(certified) => scheduler.on_certified(now, certified),
                Event::Handover(handover) => scheduler.on_handover(*handover),
                Event::Lane(destination, inbound) => {
                    let lane = Lane { source: inbound.source, destination };
                    debug!(%lane, cursor = inbound.cursor.0, "the destination reported its cursor");
                    scheduler.on_inbound(destination, inbound);
                }
                Event::Time(destination, time_ms) => scheduler.on_time(now, destination, time_ms),
                Event::Recovery(it) => scheduler.on_recovery(it.recovery.source, it.recovery.era),
                Event::Accepted { .. } => {}
            }
        }
        for action in scheduler.poll(now) {
            match action {
                Action::Bundle { destination, deliveries } => {
                    metrics.count_bundle(&deliveries);
                    for delivery in &deliveries {
                        debug!(parent: &span(delivery.lane(), &delivery.range()), "sent in a bundle");
                    }
                    context.destination(destination).send_bundle(deliveries);
                }
                Action::Submit(ledger, submission) => {
                    if let Submission::Delivery(delivery) = &*submission {
                        metrics.count(delivery);
                    }
                    uploads.push(upload(&context, ledger, *submission));
                }
                Action::Read(request) if refused.contains_key(&request.lane) => {
                    scheduler.on_read(now, request, None);
                }
                Action::Claim { lane, .. } if refused.contains_key(&lane) => {
                    scheduler.on_claim(now, lane, ClaimResponse::Unanswered);
                }
                Action::Read(request) => {
                    let span = span(request.lane, &request.sequences);
                    calls.spawn(read(context.clone(), request).instrument(span));
                }
                Action::Claim { lane, size, max_messages } => {
                    calls.spawn(claim(
                        context.destination(lane.destination).clone(),
                        lane,
                        size,
                        max_messages,
                    ));
                }
            }
        }
    }
}

/// The span of the work on one range of a lane's messages.
fn span(lane: Lane, sequences: &Range<Sequence>) -> Span {
    debug_span!("delivery", %lane, start = sequences.start.0, end = sequences.end.0)
}

/// Uploads a submission. Returns its lane and range if it is a delivery, and the ledger's result.
async fn upload(
    context: &Context,
    ledger: LedgerId,
    submission: Submission,
) -> (Option<(Lane, Range<Sequence>)>, SubmitResult) {
    let messages = match &submission {
        Submission::Delivery(delivery) => Some((delivery.lane(), delivery.range())),
        _ => None,
    };
    let span = messages.as_ref().map_or(Span::none(), |(lane, sequences)| span(*lane, sequences));
    let result = context.destination(ledger).submit(submission).instrument(span.clone()).await;
    debug!(parent: &span, %ledger, ?result, "uploaded");
    if let SubmitResult::Invalid(_) = result {
        context.metrics.invalid.inc();
    }
    (messages, result)
}

async fn read(context: Arc<Context>, request: ReadRequest) -> Response {
    let ReadRequest { lane, sequences, head, .. } = &request;
    context.metrics.reads.inc();
    let source = context.source(lane.source);
    let batch = source.read_backlog(lane.destination, sequences.clone(), *head, CHUNK_BYTES).await;
    debug!(result = ?batch.as_ref().map(|it| it.messages.len()), "read from the source");
    Response::Read(request, batch)
}

async fn claim(
    destination: Arc<dyn Destination>,
    lane: Lane,
    size: u64,
    max_messages: Option<u64>,
) -> Response {
    let response = match destination.claim(lane.source, size, max_messages).await {
        Ok(Some(chunk)) => ClaimResponse::Chunk(chunk),
        Ok(None) => ClaimResponse::Nothing,
        Err(_) => ClaimResponse::Unanswered,
    };
    Response::Claim(lane, response)
}
