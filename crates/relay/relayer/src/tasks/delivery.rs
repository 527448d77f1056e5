//! Runs the [`DeliveryScheduler`]: tells it the news, and does its errands.
//! Takes in all that is ready before it polls, and never waits for an errand.

use std::{ops::Range, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_connector::{Destination, SubmitResult};
use tidewater_protocol::{BatchWithProof, Lane, LedgerId, Sequence, Submission};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval},
};

use super::{Context, Event};
use crate::{Action, CHUNK_BYTES, ClaimResponse, DeliveryScheduler, ReadRequest, TICK};

enum Response {
    Read(ReadRequest, Option<BatchWithProof>),
    Claim(Lane, ClaimResponse),
}

pub(super) async fn carry(context: Arc<Context>, mut event: mpsc::Receiver<Event>) {
    let Context { genesis, metrics, .. } = &*context;
    let mut scheduler = DeliveryScheduler::new(genesis);
    // Uploads are polled here, so they leave in order. Reads are hashed, so they get tasks.
    let (mut uploads, mut calls) = (FuturesUnordered::new(), JoinSet::new());
    let (started, mut ticks, mut batch) = (Instant::now(), interval(TICK), Vec::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(answered) = uploads.next() => {
                let (Some((lane, sequences)), result) = answered else { continue };
                scheduler.on_submit_result(lane, &sequences, &result);
            }
            Some(Ok(answer)) = calls.join_next() => match answer {
                Response::Read(read_request, excerpt) => scheduler.on_read(started.elapsed(), read_request, excerpt),
                Response::Claim(lane, response) => scheduler.on_claim(started.elapsed(), lane, response),
            },
            _ = ticks.tick() => {
                metrics.awaited.set(scheduler.awaited().try_into().unwrap_or(i64::MAX));
                metrics.all.set_ready(scheduler.knows_every_cursor());
            }
            1.. = event.recv_many(&mut batch, 256) => {}
        }
        let now = started.elapsed();
        for event in batch.drain(..) {
            match event {
                Event::Finalized(finalized) => scheduler.on_finalized(now, finalized),
                Event::Certified(certified) => scheduler.on_certified(now, certified),
                Event::Handover(handover) => scheduler.on_handover(*handover),
                Event::Lane(destination, inbound) => scheduler.on_inbound(destination, inbound),
                Event::Recovery(it) => scheduler.on_recovery(it.recovery.source, it.recovery.era),
                Event::Accepted { .. } => {}
            }
        }
        for action in scheduler.poll(now) {
            match action {
                Action::Bundle { destination, deliveries } => {
                    metrics.count_bundle(&deliveries);
                    context.destination(destination).send_bundle(deliveries);
                }
                Action::Submit(ledger, submission) => {
                    if let Submission::Delivery(delivery) = &*submission {
                        metrics.count(delivery);
                    }
                    uploads.push(upload(&context, ledger, *submission));
                }
                Action::Read(read_request) => {
                    drop(calls.spawn(read(context.clone(), read_request)))
                }
                Action::Claim { lane, size } => {
                    calls.spawn(claim(context.destination(lane.destination).clone(), lane, size));
                }
            }
        }
    }
}

/// The verdict, and the messages that it is about, if any.
async fn upload(
    context: &Context,
    ledger: LedgerId,
    submission: Submission,
) -> (Option<(Lane, Range<Sequence>)>, SubmitResult) {
    let messages = match &submission {
        Submission::Delivery(delivery) => Some((delivery.lane(), delivery.range())),
        _ => None,
    };
    let result = context.destination(ledger).submit(submission).await;
    if let SubmitResult::Invalid(reason) = &result {
        context.metrics.refused.inc();
        tracing::debug!(%ledger, reason, "an upload was refused");
    }
    (messages, result)
}

async fn read(context: Arc<Context>, read_request: ReadRequest) -> Response {
    let ReadRequest { lane, sequences, head, .. } = &read_request;
    context.metrics.reads.inc();
    let source = context.source(lane.source);
    let excerpt = source.read(lane.destination, sequences.clone(), *head, CHUNK_BYTES).await;
    let excerpt = excerpt.inspect_err(|error| tracing::debug!(%lane, %error, "a read failed"));
    Response::Read(read_request, excerpt.ok())
}

async fn claim(destination: Arc<dyn Destination>, lane: Lane, size: u64) -> Response {
    let response = match destination.claim(lane.source, size).await {
        Ok(Some(chunk)) => ClaimResponse::Chunk(chunk),
        Ok(None) => ClaimResponse::Nothing,
        Err(_) => ClaimResponse::Unanswered,
    };
    Response::Claim(lane, response)
}
