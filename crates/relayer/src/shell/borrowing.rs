//! Takes certificates from validators' own collectors while this relayer's makes none, as when it
//! cannot reach a quorum. They come a few times a second, so this is slower than collecting.
//! Listens to every member, since only a few collect at a time. If those are out of reach, it asks the
//! others to pass theirs on. Believes none: each certificate is verified.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use tidewater_proof::{Certificate, Decode, Height};
use tidewater_wire::{
    Channel, Contact, Dialer,
    pb::{CertificatesRequest, validator_client::ValidatorClient},
};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{Context, News, Progress};

/// How long a final checkpoint may lack a certificate, and how long a bad lender is shunned.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) async fn borrow(context: Arc<Context>, dialer: Dialer) {
    loop {
        if is_starved(&context).await {
            tracing::info!("too few votes arrive: asking validators for their certificates");
            let committee = context.sitting();
            let dial = |member| dialer.channel(&Contact::of_member(member));
            let lenders: Vec<_> = committee.members().iter().map(dial).collect();
            let hear_all = |second_hand| {
                let request = CertificatesRequest { second_hand };
                let context = &*context;
                join_all(lenders.iter().map(move |lender| keep_hearing(context, lender, request)))
            };
            let hearing = async {
                tokio::select! {
                    _ = hear_all(false) => {}
                    () = async { while !lags(&context, |it| *it.borrowed.borrow()).await {} } => {}
                }
                hear_all(true).await
            };
            tokio::select! {
                _ = hearing => {}
                () = async { while is_starved(&context).await && context.sitting() == committee {} } => {}
            }
        }
    }
}

async fn is_starved(context: &Context) -> bool {
    lags(context, |it| *it.collected.borrow()).await
}

/// Whether some checkpoint that is final now is still above what is `certified` after a while.
async fn lags(context: &Context, certified: fn(&Progress) -> Height) -> bool {
    let finalized: Vec<_> = context.progress.iter().map(|it| *it.finalized.borrow()).collect();
    sleep(PATIENCE).await;
    context.progress.iter().zip(finalized).any(|(it, then)| certified(it) < then)
}

async fn keep_hearing(context: &Context, lender: &Channel, request: CertificatesRequest) {
    loop {
        hear(context, lender.clone(), request).await;
        sleep(PATIENCE).await;
    }
}

/// Ends when the lender repeats itself or lies.
async fn hear(context: &Context, lender: Channel, request: CertificatesRequest) -> Option<()> {
    let mut validator = ValidatorClient::new(lender);
    let opening = timeout(PATIENCE, validator.certificates(request));
    let mut batches = opening.await.ok()?.ok()?.into_inner();
    let mut heard = BTreeMap::new();
    loop {
        let batch = batches.message().await.ok()??;
        (!batch.certificates.is_empty()).then_some(())?;
        for bytes in batch.certificates {
            let certificate = Certificate::from_bytes(bytes).ok()?;
            let (source, epoch) = (certificate.checkpoint.source, certificate.checkpoint.epoch);
            let height = Some(certificate.checkpoint.height);
            (std::mem::replace(heard.entry((source, epoch)).or_default(), height) < height)
                .then_some(())?;
            let Progress { roster, borrowed, .. } = context.progress.get(source.index())?;
            if Some(*borrowed.borrow()) >= height {
                continue;
            }
            let committee = roster.borrow().committee(epoch)?.clone();
            let certified =
                spawn_blocking(move || certificate.verify(&committee)).await.ok()?.ok()?;
            (certified.checkpoint().network == context.genesis.network).then_some(())?;
            borrowed.send_modify(|newest| *newest = certified.checkpoint().height.max(*newest));
            context.tell_both(News::Certified(certified)).await;
        }
    }
}
