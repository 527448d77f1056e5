//! Unauthenticated clients who flood every replica of a small network, which must go on delivering.
#![allow(clippy::unwrap_used)]

mod driver;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use driver::{SMALL, Workspace, eventually};
use futures::stream;
use tidewater_connector::replicas::Stub;
use tidewater_ledger_rpc::LedgerStub;
use tidewater_ledger_rpc::pb::{self, lookup_request::Subject};
use tidewater_net::{Dialer, MAX_ITEMS};
use tidewater_protocol::Bytes;
use tokio::runtime::Builder;

/// Has `flood` repeated on so many connections to each replica, while payments must go through.
fn withstands<F>(connections: usize, flood: impl Fn(Stub) -> F + Copy + Send + Sync + 'static)
where
    F: Future<Output = ()> + Send + 'static,
{
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let pay = || workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01");
    pay();
    let network = workspace.network_dir().network().clone();
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let rounds = Arc::new(AtomicUsize::new(0));
    for contact in network.ledgers().flat_map(|ledger| network.replica_contacts(ledger)) {
        for _ in 0..connections {
            let (contact, rounds) = (contact.clone(), rounds.clone());
            runtime.spawn(async move {
                let client = Stub::new(Dialer::anonymous().channel(&contact));
                loop {
                    flood(client.clone()).await;
                    rounds.fetch_add(1, Relaxed);
                }
            });
        }
    }
    for _ in 0..3 {
        let before = rounds.load(Relaxed);
        eventually(|| rounds.load(Relaxed) > before + 8 * connections);
        pay();
    }
}

#[test]
fn upi_a_storm_of_status_queries_and_reads_stops_no_delivery() {
    withstands(16, async |client: Stub| {
        let subject = Some(Subject::Inbound(pb::LanePlace { ledger: 0, sequence: 0 }));
        let sequences = Some(pb::Span { start: 0, end: 1 });
        _ = client
            .ledger()
            .lookup(pb::LookupRequest { subject, with_certificate: true, ..Default::default() })
            .await;
        _ = client
            .relay()
            .read_messages(pb::ReadMessagesRequest {
                destination: 1,
                sequences,
                size: 1,
                max_bytes: u32::MAX,
            })
            .await;
        _ = client.relay().status(pb::StatusRequest {}).await;
    });
}

#[test]
fn batches_of_empty_transactions_stop_no_delivery() {
    withstands(2, async |client: Stub| {
        for count in [MAX_ITEMS, 4 * MAX_ITEMS] {
            let batch = pb::Transactions { transactions: vec![Bytes::new(); count] };
            if let Ok(answers) = client.ledger().submit_transactions(stream::iter([batch])).await {
                _ = answers.into_inner().message().await;
            }
        }
    });
}
