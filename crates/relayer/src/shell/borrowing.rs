//! Takes certificates from validators' own collectors while this relayer's makes none, as when it
//! cannot reach a quorum. They come a few times a second, so this is slower than collecting.
//! Believes no lender: each certificate is verified, and a lender is soon changed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use tidewater_proof::{Certificate, Decode, Member};
use tidewater_wire::{
    Contact, Dialer,
    pb::{CertificatesRequest, validator_client::ValidatorClient},
};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{Context, News};

/// How long a final checkpoint may lack a certificate, and a lender may be silent.
const PATIENCE: Duration = Duration::from_secs(1);
/// The longest that one lender is heard, since it may be serving some sources and not others.
const TENURE: Duration = Duration::from_secs(4);
/// They start evenly spread over the seats, so that no one block of seats holds them all.
const LENDERS: usize = 3;

pub(super) async fn borrow(context: Arc<Context>, dialer: Dialer) {
    loop {
        if is_starved(&context).await {
            tracing::info!("too few votes arrive: asking validators for their certificates");
            let lenders = (0..LENDERS).map(|place| hear_in_turn(&context, &dialer, place));
            tokio::select! {
                _ = join_all(lenders) => {}
                () = async { while is_starved(&context).await {} } => {}
            }
        }
    }
}

/// Whether some checkpoint that is final now is still without our own certificate after a while.
async fn is_starved(context: &Context) -> bool {
    let finalized: Vec<_> = context.progress.iter().map(|it| *it.finalized.borrow()).collect();
    sleep(PATIENCE).await;
    context.progress.iter().zip(finalized).any(|(it, then)| *it.collected.borrow() < then)
}

async fn hear_in_turn(context: &Context, dialer: &Dialer, place: usize) {
    for turn in 0.. {
        let committee = context.sitting();
        let lender =
            &committee.members()[(turn + place * committee.len() / LENDERS) % committee.len()];
        let earliest_next = Instant::now() + PATIENCE / 10;
        timeout(TENURE, hear(context, dialer, lender)).await.ok();
        sleep_until(earliest_next).await;
    }
}

/// Ends when the lender falls silent, repeats itself or lies.
async fn hear(context: &Context, dialer: &Dialer, lender: &Member) -> Option<()> {
    let mut validator = ValidatorClient::new(dialer.channel(&Contact::of_member(lender)));
    let opening = timeout(PATIENCE, validator.certificates(CertificatesRequest {}));
    let mut batches = opening.await.ok()?.ok()?.into_inner();
    let mut heard = BTreeMap::new();
    loop {
        let batch = timeout(PATIENCE, batches.message()).await.ok()?.ok()??;
        (!batch.certificates.is_empty()).then_some(())?;
        for bytes in batch.certificates {
            let certificate = Certificate::from_bytes(bytes).ok()?;
            let (source, epoch) = (certificate.checkpoint.source, certificate.checkpoint.epoch);
            let height = Some(certificate.checkpoint.height);
            (std::mem::replace(heard.entry((source, epoch)).or_default(), height) < height)
                .then_some(())?;
            let roster = &context.progress.get(source.index())?.roster;
            let committee = roster.borrow().committee(epoch)?.clone();
            let certified =
                spawn_blocking(move || certificate.verify(&committee)).await.ok()?.ok()?;
            (certified.checkpoint().network == context.genesis.network).then_some(())?;
            context.tell_both(News::Certified(certified)).await;
        }
    }
}
