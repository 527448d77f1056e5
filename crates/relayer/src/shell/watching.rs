//! Runs a [`Watch`] for each source, and makes its inquiries.
//! Works in rounds, so that news on its way to the courier wakes nobody else.

use std::{sync::Arc, time::Duration};

use futures::future::{OptionFuture, join_all};
use tidewater_proof::{Excerpt, Height, LedgerId, Submission};
use tidewater_wire::Unanswered;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{Context, News};
use crate::{CHUNK_BYTES, Exhibits, Inquiry, Watch};

const ROUND: Duration = Duration::from_millis(50);

pub(super) async fn watch(context: Arc<Context>, mut news: mpsc::Receiver<News>) {
    let genesis = &context.genesis;
    let mut watches: Vec<_> = genesis.ledger_ids().map(|_| Watch::new(genesis.clone())).collect();
    let (started, mut inquiries) = (Instant::now(), JoinSet::<(Inquiry, Exhibits)>::new());
    loop {
        let now = started.elapsed();
        for _ in 0..news.len() {
            news.try_recv().ok().and_then(|news| tell(&mut watches, now, news));
        }
        while let Some(Ok((inquiry, exhibits))) = inquiries.try_join_next() {
            let source = inquiry.suspect.checkpoint().source;
            watches[source.index()].on_exhibits(now, &inquiry, exhibits);
        }
        for watch in &mut watches {
            for inquiry in watch.poll(now) {
                inquiries.spawn(inquire(context.clone(), inquiry));
            }
            for (evidence, _) in watch.take_evidence() {
                context.evidence.send(evidence).await.ok();
            }
        }
        sleep(ROUND).await;
    }
}

/// `None` if the news is about no ledger of this network.
fn tell(watches: &mut [Watch], now: Duration, news: News) -> Option<()> {
    match news {
        News::Finalized(it) => {
            watches.get_mut(it.finality.header().ledger.index())?.on_finalized(&it)
        }
        News::Certified(it) => {
            watches.get_mut(it.checkpoint().source.index())?.on_certified(now, it)
        }
        News::Recovery(it) => watches.get_mut(it.recovery.source.index())?.on_recovery(*it),
        News::Handover(it) => watches.get_mut(it.source().index())?.on_handover(*it),
        News::Accepted { certificate, destination, height } => {
            let watch = watches.get_mut(certificate.checkpoint.source.index())?;
            watch.on_accepted(now, *certificate, destination, height);
        }
        News::Lane(..) => {}
    }
    Some(())
}

async fn inquire(context: Arc<Context>, inquiry: Inquiry) -> (Inquiry, Exhibits) {
    let claimed = inquiry.suspect.checkpoint();
    let source = context.source(claimed.source);
    let reads = inquiry.reads.iter().cloned();
    let reads = reads.map(|(to, sequences, head)| source.read(to, sequences, head, CHUNK_BYTES));
    let accepted = inquiry.accepted.map(|(by, height)| accepted(&context, &inquiry, by, height));
    let (finality, read, accepted) = tokio::join!(
        source.final_at(claimed.height),
        join_all(reads),
        OptionFuture::from(accepted)
    );
    let exhibits = Exhibits {
        pruned: finality == Err(Unanswered::Pruned),
        finality: finality.ok(),
        read: read.into_iter().flatten().collect(),
        accepted: accepted.flatten(),
    };
    (inquiry, exhibits)
}

/// The messages that came under the suspect in one block of `destination`.
async fn accepted(
    context: &Context,
    inquiry: &Inquiry,
    destination: LedgerId,
    height: Height,
) -> Option<Vec<Excerpt>> {
    let claimed = inquiry.suspect.checkpoint();
    let submissions = context.destination(destination).submissions(height).await.ok()?;
    let mut excerpts = submissions.into_iter().filter_map(|submission| match submission {
        Submission::Delivery(it) if it.certificate.checkpoint == *claimed => Some(it.excerpt),
        _ => None,
    });
    Some(excerpts.find(|excerpt| excerpt.verify_under(claimed).is_ok()).into_iter().collect())
}
