//! `flood`: holds many connections to every replica, and fills them with status queries and with
//! deliveries that only a signature check can tell from valid ones. Half of the connections send
//! those in bundles. It reconnects often, to reset its reputation.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use tidewater_connector::Source;
use tidewater_connector::replicas::Stub;
use tidewater_ledger_rpc::LedgerStub;
use tidewater_ledger_rpc::pb::{self, lookup_request::Subject};
use tidewater_net::Contact;
use tidewater_protocol::{
    Certificate, Checkpoint, Committee, Delivery, Digest, Encode, LedgerId, Submission,
};
use tokio::{sync::watch, task::yield_now, time::timeout};

use super::{ByzantineRelayer, forge::unsigned};
use crate::forgery;

const CONNECTIONS_PER_REPLICA: usize = 16;
const LIFETIME_MS: std::ops::Range<u64> = 1000..4000;

/// A false certificate's ingredients: a source's newest checkpoint, and a well-formed signature.
type FloodRequests = watch::Sender<Option<(Checkpoint, Certificate)>>;

pub(super) async fn attack(relayer: &ByzantineRelayer) {
    let ammunition: Vec<_> = relayer.sources.iter().map(|_| FloodRequests::new(None)).collect();
    let committee = &relayer.network.genesis().committee;
    let loading =
        relayer.sources.iter().zip(&ammunition).map(|(it, to)| load(&**it, committee, to));
    let floods = relayer.replicas().flat_map(|(ledger, replica)| {
        let ammunition = &ammunition;
        (0..CONNECTIONS_PER_REPLICA).map(move |number| {
            let source =
                (ledger.index() + 1 + number % (ammunition.len() - 1).max(1)) % ammunition.len();
            flood(relayer, ledger, replica.clone(), &ammunition[source])
        })
    });
    tokio::join!(join_all(loading), join_all(floods));
}

async fn load(source: &dyn Source, committee: &Committee, ammunition: &FloodRequests) {
    let (mut checkpoints, mut certificate) = (source.checkpoints(false), None);
    while let Some(finalized) = checkpoints.next().await {
        let truth = finalized.finality.header().checkpoint();
        let certificate = certificate.get_or_insert_with(|| unsigned(truth.clone(), committee));
        committee.indices().for_each(|seat| _ = certificate.signers.insert(seat));
        ammunition.send_replace(Some((truth, certificate.clone())));
    }
}

async fn flood(
    relayer: &ByzantineRelayer,
    ledger: LedgerId,
    replica: Contact,
    ammunition: &FloodRequests,
) {
    loop {
        let client = Stub::new(relayer.dialer.channel(&replica));
        let relaying = relay(relayer, client.clone(), ledger, ammunition.subscribe());
        let both = async { tokio::join!(query(relayer, client), relaying) };
        timeout(Duration::from_millis(rand::random_range(LIFETIME_MS)), both).await.ok();
    }
}

async fn query(relayer: &ByzantineRelayer, client: Stub) {
    loop {
        let answered = if rand::random() {
            client.relay().status(pb::StatusRequest {}).await.is_ok()
        } else {
            let subject = Some(Subject::TransactionId(rand::random::<[u8; 32]>().to_vec().into()));
            client
                .ledger()
                .lookup(pb::LookupRequest { subject, with_certificate: true, ..Default::default() })
                .await
                .is_ok()
        };
        relayer.counters.sent(1);
        relayer.counters.refused((!answered).into());
        yield_now().await;
    }
}

async fn relay(
    relayer: &ByzantineRelayer,
    client: Stub,
    ledger: LedgerId,
    ammunition: watch::Receiver<Option<(Checkpoint, Certificate)>>,
) -> Option<()> {
    let (counters, in_bundles) = (relayer.counters.clone(), rand::random());
    let requests = stream::repeat(()).then(|()| yield_now()).filter_map(move |()| {
        let request = ammunition.borrow().clone().map(|(truth, mut certificate)| {
            certificate.checkpoint = forgery::checkpoint(&truth);
            // No two alike, so that no cache can answer for the check.
            certificate.checkpoint.block = Digest(rand::random());
            let delivery = Delivery { certificate, batch: forgery::excerpt(&truth, ledger) };
            counters.sent(1);
            if in_bundles {
                return pb::SubmitRequest {
                    bundle: vec![delivery.to_bytes()],
                    ..Default::default()
                };
            }
            let submission = Submission::Delivery(delivery).to_bytes();
            pb::SubmitRequest { submission, ..Default::default() }
        });
        std::future::ready(request)
    });
    let mut verdicts = client.relay().submit(requests).await.ok()?.into_inner();
    loop {
        let verdict = verdicts.message().await.ok()??;
        relayer.counters.refused((verdict.result() != pb::SubmitResult::Accepted).into());
    }
}
