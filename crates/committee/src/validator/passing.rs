//! Passes the collectors' certificates on, for as long as a reader who cannot reach them asks for it.
//!
//! Whatever readers do, this costs one stream from each seat that may be collecting, and one check for
//! each certificate that is new here. It never makes this validator collect.

use futures::future::join_all;
use tidewater_proof::{Certificate, Decode};
use tidewater_wire::{
    Channel, Contact, Dialer,
    pb::{self, validator_client::ValidatorClient},
};
use tokio::{task::spawn_blocking, time::sleep};

use super::{
    Node,
    turns::{TIMEOUT, first_in_line},
};
use crate::{
    Roster,
    follower::{BEAT, FRAME_ITEMS, largest_frame},
};

pub(super) async fn pass_on(node: &Node, dialer: &Dialer) {
    let dialer = dialer.clone().with_window(1 << 18);
    let needed = || {
        let line = || node.voter.with_signer(|signer| first_in_line(signer, node.genesis.ordering));
        (node.second_hand.receiver_count() > 0).then(line).flatten()
    };
    loop {
        sleep(BEAT).await;
        let Some(collectors) = needed() else { continue };
        let channels = collectors.iter().map(|member| dialer.channel(&Contact::of_member(member)));
        let unchanged = async {
            sleep(TIMEOUT).await;
            while needed().as_ref() == Some(&collectors) {
                sleep(TIMEOUT).await;
            }
        };
        tokio::select! {
            _ = join_all(channels.map(|collector| keep_hearing(node, collector))) => {}
            () = unchanged => {}
        }
    }
}

async fn keep_hearing(node: &Node, collector: Channel) {
    loop {
        hear(node, collector.clone()).await;
        sleep(TIMEOUT).await;
    }
}

/// Ends when the collector lies.
async fn hear(node: &Node, collector: Channel) -> Option<()> {
    let largest = largest_frame(node.sources.len());
    let mut client = ValidatorClient::new(collector).max_decoding_message_size(largest);
    let mut frames =
        client.certificates(pb::CertificatesRequest::default()).await.ok()?.into_inner();
    loop {
        for bytes in frames.message().await.ok()??.certificates.into_iter().take(FRAME_ITEMS) {
            let certificate = Certificate::from_bytes(bytes.clone()).ok()?;
            let claimed = &certificate.checkpoint;
            (claimed.network == node.genesis.network).then_some(())?;
            if node.certificates.height(claimed.source) < Some(claimed.height) {
                let committee = |it: &Roster| it.committee(claimed.epoch).cloned();
                let committee = node.voter.with_roster(claimed.source, committee)??;
                let certified =
                    spawn_blocking(move || certificate.verify(&committee)).await.ok()?.ok()?;
                let checkpoint = certified.checkpoint();
                // Another collector's may have been posted meanwhile.
                if node.certificates.height(checkpoint.source) < Some(checkpoint.height) {
                    node.certificates.post([(checkpoint, bytes)]);
                }
            }
        }
        // Reads a flood no faster than an honest collector sends: one frame a beat for each source.
        sleep(BEAT / (2 * node.sources.len() as u32)).await;
    }
}
