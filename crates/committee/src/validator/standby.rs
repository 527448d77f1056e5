//! Watches the collectors whose turn comes before this validator's.
//!
//! Believes that they work only on a valid certificate as high as its own last BLS vote, so a
//! collector cannot lull it. Checks one source at a time, and one certificate from each collector at most.

use std::collections::BTreeMap;

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_proof::{Certificate, Decode, Era, Height, LedgerId, VerifyingKey};
use tidewater_wire::{
    Channel, Dialer,
    pb::{self, validator_client::ValidatorClient},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout_at},
};

use super::{Node, turns::ahead_of};
use crate::follower::{FRAME_ITEMS, largest_frame};
use crate::timing::TIMERS;

/// Counts in `missed` the timeouts in a row during which nobody ahead served a certificate.
pub(super) async fn stand_by(node: &Node, dialer: &Dialer, missed: &watch::Sender<u32>) {
    let dialer = dialer.clone().with_window(1 << 18);
    let mut channels = BTreeMap::<VerifyingKey, Channel>::new();
    for source in node.sources.iter().map(|source| source.ledger()).cycle() {
        let deadline = Instant::now() + TIMERS.collector_failover;
        let ahead = node.voter.with_signer(|signer| ahead_of(signer));
        let ahead = ahead.unwrap_or_default();
        channels.retain(|identity, _| ahead.iter().any(|it| it.member.identity == *identity));
        for member in &ahead {
            channels
                .entry(member.member.identity)
                .or_insert_with(|| dialer.channel(&member.contact()));
        }
        if let Some(voted) = node.voter.bls_votes.position(source) {
            let checks =
                channels.values().map(|channel| serves(node, channel.clone(), source, voted));
            let any = FuturesUnordered::from_iter(checks).any(async |served| served.is_some());
            let covered = ahead.is_empty() || timeout_at(deadline, any).await == Ok(true);
            sleep_until(deadline).await;
            missed
                .send_modify(|missed| *missed = if covered { 0 } else { missed.saturating_add(1) });
        }
        sleep_until(deadline).await;
    }
}

async fn serves(
    node: &Node,
    channel: Channel,
    source: LedgerId,
    voted: (Era, Height),
) -> Option<()> {
    let mut client =
        ValidatorClient::new(channel).max_decoding_message_size(largest_frame(node.sources.len()));
    let stream = client.certificates(pb::CertificatesRequest::default()).await;
    // Far more than an honest collector sends in one timeout.
    let mut frames = stream.ok()?.into_inner().take(64 * node.sources.len());
    loop {
        let certificates = frames.next().await?.ok()?.certificates.into_iter();
        let mut certificates =
            certificates.take(FRAME_ITEMS).map_while(|it| Certificate::from_bytes(it).ok());
        let is_fresh =
            |it: &Certificate| it.checkpoint.source == source && it.checkpoint.position() >= voted;
        if let Some(certificate) = certificates.find(is_fresh) {
            let epoch = certificate.checkpoint.epoch;
            let committee = node.voter.with_roster(source, |it| it.committee(epoch).cloned())??;
            let verified = tokio::task::spawn_blocking(move || certificate.verify(&committee));
            return verified.await.ok()?.ok().map(drop);
        }
    }
}
