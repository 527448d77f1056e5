//! Runs the [`DeliveryScheduler`]: tells it the news, and does its errands.
//! Takes in all that is ready before it polls, and never waits for an errand.

use std::{ops::Range, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_net::{Destination, SubmitResult};
use tidewater_protocol::{BatchWithProof, Lane, LedgerId, Sequence, Submission};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval},
};

use super::{Context, News};
use crate::{CHUNK_BYTES, DeliveryScheduler, Errand, Grant, Reading, TICK};

enum Answer {
    Read(Reading, Option<BatchWithProof>),
    Claim(Lane, Grant),
}

pub(super) async fn carry(context: Arc<Context>, mut news: mpsc::Receiver<News>) {
    let Context { genesis, meters, .. } = &*context;
    let mut courier = DeliveryScheduler::new(genesis);
    // Uploads are polled here, so they leave in order. Reads are hashed, so they get tasks.
    let (mut uploads, mut calls) = (FuturesUnordered::new(), JoinSet::new());
    let (started, mut ticks, mut batch) = (Instant::now(), interval(TICK), Vec::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(answered) = uploads.next() => {
                let (Some((lane, sequences)), verdict) = answered else { continue };
                courier.on_verdict(lane, &sequences, &verdict);
            }
            Some(Ok(answer)) = calls.join_next() => match answer {
                Answer::Read(reading, excerpt) => courier.on_read(started.elapsed(), reading, excerpt),
                Answer::Claim(lane, grant) => courier.on_claim(started.elapsed(), lane, grant),
            },
            _ = ticks.tick() => {
                meters.awaited.set(courier.awaited().try_into().unwrap_or(i64::MAX));
                meters.all.set_ready(courier.knows_every_cursor());
            }
            1.. = news.recv_many(&mut batch, 256) => {}
        }
        let now = started.elapsed();
        for news in batch.drain(..) {
            match news {
                News::Finalized(finalized) => courier.on_finalized(now, finalized),
                News::Certified(certified) => courier.on_certified(now, certified),
                News::Handover(handover) => courier.on_handover(*handover),
                News::Lane(destination, standing) => courier.on_inbound(destination, standing),
                News::Recovery(it) => courier.on_recovery(it.recovery.source, it.recovery.era),
                News::Accepted { .. } => {}
            }
        }
        for errand in courier.poll(now) {
            match errand {
                Errand::Bundle { destination, deliveries } => {
                    meters.count_bundle(&deliveries);
                    context.destination(destination).send_bundle(deliveries);
                }
                Errand::Submit(ledger, submission) => {
                    if let Submission::Delivery(delivery) = &*submission {
                        meters.count(delivery);
                    }
                    uploads.push(upload(&context, ledger, *submission));
                }
                Errand::Read(reading) => drop(calls.spawn(read(context.clone(), reading))),
                Errand::Claim { lane, size } => {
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
    let verdict = context.destination(ledger).submit(submission).await;
    if let SubmitResult::Refused(reason) = &verdict {
        context.meters.refused.inc();
        tracing::debug!(%ledger, reason, "an upload was refused");
    }
    (messages, verdict)
}

async fn read(context: Arc<Context>, reading: Reading) -> Answer {
    let Reading { lane, sequences, head, .. } = &reading;
    context.meters.reads.inc();
    let source = context.source(lane.source);
    let excerpt = source.read(lane.destination, sequences.clone(), *head, CHUNK_BYTES).await;
    let excerpt = excerpt.inspect_err(|error| tracing::debug!(%lane, %error, "a read failed"));
    Answer::Read(reading, excerpt.ok())
}

async fn claim(destination: Arc<dyn Destination>, lane: Lane, size: u64) -> Answer {
    let grant = match destination.claim(lane.source, size).await {
        Ok(Some(chunk)) => Grant::Chunk(chunk),
        Ok(None) => Grant::Nothing,
        Err(_) => Grant::Unanswered,
    };
    Answer::Claim(lane, grant)
}
