//! Takes certificates from validators' own collectors while this relayer's makes none, as when it
//! cannot reach a quorum. They come about twice a second, so this is slower than collecting.
//! Listens to every member, since only a few collect at a time. If those are out of reach, it asks the
//! others to pass theirs on. Believes none: each certificate is verified.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use tidewater_committee::Roster;
use tidewater_proof::{Certificate, Checkpoint, Committee, Decode, Epoch, Era, Height, LedgerId};
use tidewater_wire::{
    Channel, Dialer,
    pb::{CertificatesRequest, validator_client::ValidatorClient},
};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{Context, News, Progress};
use crate::timing::TIMERS;

pub(super) async fn borrow(context: Arc<Context>, dialer: Dialer) {
    loop {
        if is_starved(&context).await {
            tracing::info!("too few votes arrive: asking validators for their certificates");
            let committee = context.sitting();
            let lenders: Vec<_> = committee.iter().map(|it| dialer.channel(it)).collect();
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
async fn lags(context: &Context, certified: fn(&Progress) -> (Era, Height)) -> bool {
    let finalized: Vec<_> = context.progress.iter().map(|it| *it.finalized.borrow()).collect();
    sleep(TIMERS.certificate_timeout).await;
    context.progress.iter().zip(finalized).any(|(it, then)| certified(it) < then)
}

async fn keep_hearing(context: &Context, lender: &Channel, request: CertificatesRequest) {
    loop {
        hear(context, lender.clone(), request).await;
        sleep(TIMERS.certificate_timeout).await;
    }
}

/// The last height that one lender sent, for each source and epoch.
#[derive(Default)]
struct Heard(BTreeMap<(LedgerId, Epoch), (Era, Height)>);

impl Heard {
    /// The committee that must have signed `checkpoint`, unless there is none or this is no news.
    fn admit(&mut self, checkpoint: &Checkpoint, roster: &Roster) -> Option<Committee> {
        let &Checkpoint { source, era, epoch, height, .. } = checkpoint;
        let committee = roster.committee(epoch)?;
        (self.0.insert((source, epoch), (era, height)) < Some((era, height)))
            .then(|| committee.clone())
    }
}

/// Ends when the lender repeats itself or lies.
async fn hear(context: &Context, lender: Channel, request: CertificatesRequest) -> Option<()> {
    let mut validator = ValidatorClient::new(lender);
    let opening = timeout(TIMERS.certificate_timeout, validator.certificates(request));
    let mut batches = opening.await.ok()?.ok()?.into_inner();
    let mut heard = Heard::default();
    loop {
        let batch = batches.message().await.ok()??;
        (!batch.certificates.is_empty()).then_some(())?;
        for bytes in batch.certificates {
            let certificate = Certificate::from_bytes(bytes).ok()?;
            let checkpoint = &certificate.checkpoint;
            let Progress { roster, borrowed, .. } =
                context.progress.get(checkpoint.source.index())?;
            let committee = heard.admit(checkpoint, &roster.borrow())?;
            if *borrowed.borrow() >= checkpoint.position() {
                continue;
            }
            let certified =
                spawn_blocking(move || certificate.verify(&committee)).await.ok()?.ok()?;
            (certified.checkpoint().network == context.genesis.network).then_some(())?;
            borrowed.send_modify(|newest| *newest = certified.checkpoint().position().max(*newest));
            context.tell_both(News::Certified(certified)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_proof::testing::Testnet;

    use super::*;

    #[test]
    fn a_lender_that_invents_epochs_fills_no_memory() {
        let (network, mut heard) = (Testnet::new(4, 2), Heard::default());
        let checkpoint = network.source(LedgerId(0)).cut().checkpoint();
        let roster = Roster::new(network.genesis.into(), LedgerId(0));
        for epoch in (0..100).map(Epoch) {
            let admitted = heard.admit(&Checkpoint { epoch, ..checkpoint.clone() }, &roster);
            assert_eq!(admitted.is_some(), epoch == Epoch(0));
        }
        assert!(heard.admit(&checkpoint, &roster).is_none());
        assert_eq!(heard.0.len(), 1);
    }
}
