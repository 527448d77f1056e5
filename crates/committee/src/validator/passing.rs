//! Passes the collectors' certificates on, for as long as a reader who cannot reach them asks for it.
//!
//! Whatever readers do, this costs one stream from each seat that may be collecting, and about one
//! check a second for each source. It never makes this validator collect.

use std::collections::BTreeMap;

use futures::future::join_all;
use tidewater_proof::{Certificate, Checkpoint, Decode, Encode, LedgerId};
use tidewater_wire::{
    Channel, Dialer,
    pb::{self, validator_client::ValidatorClient},
};
use tokio::{
    sync::Mutex,
    task::spawn_blocking,
    time::{Instant, sleep, timeout_at},
};

use super::{Node, turns::first_in_line};
use crate::follower::{FRAME_ITEMS, largest_frame};
use crate::timing::TIMERS;

pub(super) async fn pass_on(node: &Node, dialer: &Dialer) {
    let dialer = dialer.clone().with_window(1 << 18);
    let needed = || {
        let line = || node.voter.with_signer(|signer| Some(first_in_line(signer)));
        (node.second_hand.receiver_count() > 0).then(line).flatten()
    };
    loop {
        sleep(TIMERS.paced_interval).await;
        let Some(collectors) = needed() else { continue };
        let channels = collectors.iter().map(|member| dialer.channel(&member.contact()));
        let rounds = Rounds { began: Instant::now(), turn: Mutex::new(()) };
        let unchanged = async {
            sleep(TIMERS.collector_failover).await;
            while needed().as_ref() == Some(&collectors) {
                sleep(TIMERS.collector_failover).await;
            }
        };
        tokio::select! {
            _ = join_all(channels.map(|collector| keep_hearing(node, collector, &rounds))) => {}
            () = unchanged => {}
        }
    }
}

async fn keep_hearing(node: &Node, collector: Channel, rounds: &Rounds) {
    loop {
        hear(node, collector.clone(), rounds).await;
        sleep(TIMERS.collector_failover).await;
    }
}

/// Ends when the collector lies.
async fn hear(node: &Node, collector: Channel, rounds: &Rounds) -> Option<()> {
    let largest = largest_frame(node.sources.len());
    let mut client = ValidatorClient::new(collector).max_decoding_message_size(largest);
    let mut frames =
        client.certificates(pb::CertificatesRequest::default()).await.ok()?.into_inner();
    loop {
        let (mut newest, end) = (BTreeMap::new(), rounds.next_end());
        while Instant::now() < end
            && let Ok(frame) = timeout_at(end, frames.message()).await
        {
            for bytes in frame.ok()??.certificates.into_iter().take(FRAME_ITEMS) {
                let certificate = Certificate::from_bytes(bytes).ok()?;
                let Checkpoint { network, source, .. } = certificate.checkpoint;
                (network == node.genesis.network && source.index() < node.sources.len())
                    .then_some(())?;
                keep_highest(&mut newest, certificate);
            }
            // Reads a flood no faster than an honest collector sends: one frame a beat for each source.
            sleep(TIMERS.paced_interval / (2 * node.sources.len() as u32)).await;
        }
        let _turn = rounds.turn.lock().await;
        for certificate in newest.into_values() {
            post(node, certificate).await?;
        }
    }
}

/// A handover's certificate can come after a higher one of the next epoch.
fn keep_highest(newest: &mut BTreeMap<LedgerId, Certificate>, certificate: Certificate) {
    let (source, position) = (certificate.checkpoint.source, certificate.checkpoint.position());
    if newest.get(&source).is_none_or(|kept| kept.checkpoint.position() < position) {
        newest.insert(source, certificate);
    }
}

async fn post(node: &Node, certificate: Certificate) -> Option<()> {
    let Checkpoint { source, era, height, epoch, .. } = certificate.checkpoint;
    if node.certificates.position(source) < Some((era, height)) {
        let committee = node.voter.with_roster(source, |it| it.committee(epoch).cloned())??;
        let certified = spawn_blocking(move || certificate.verify(&committee)).await.ok()?.ok()?;
        node.certificates.post([(certified.checkpoint(), certified.certificate().to_bytes())]);
    }
    Some(())
}

/// The collectors' newest certificates are looked at together, one after another, so that most of
/// the second collector's are known by then.
struct Rounds {
    began: Instant,
    turn: Mutex<()>,
}

impl Rounds {
    fn next_end(&self) -> Instant {
        self.began
            + TIMERS.forwarding_interval
                * (self.began.elapsed().div_duration_f32(TIMERS.forwarding_interval) as u32 + 1)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_proof::testing::Testnet;

    use super::*;

    #[test]
    fn a_late_certificate_hides_no_higher_one() {
        let network = Testnet::new(4, 2);
        let (mut source, mut newest) = (network.source(LedgerId(0)), BTreeMap::new());
        let (low, high) = (source.cut().checkpoint(), source.cut().checkpoint());
        for checkpoint in [&high, &low] {
            keep_highest(&mut newest, source.certify(checkpoint));
        }
        assert_eq!(newest[&LedgerId(0)].checkpoint, high);
    }
}
