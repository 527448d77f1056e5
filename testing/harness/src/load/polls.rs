//! Status queries on top of the load's own tracking, as impatient senders make them.
//!
//! They use connections of their own, and go to the destination's replicas, or to the gateways, in turn. Their answers
//! are counted and not read. A query that finds too many others in flight, or gets a 503, is counted as unanswered.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use hyper::Method;
use tidewater_ledger_rpc::pb::{self, ledger_client::LedgerClient, lookup_request::Subject};
use tidewater_net::{Channel, Dialer, Network};
use tidewater_protocol::{LedgerId, LedgerKind, MessageId};
use tokio::{sync::Semaphore, time::timeout};

use super::{Share, http::Pool};

pub(super) const IN_FLIGHT: usize = 4096;
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Polls {
    /// By ledger. A database has none.
    replicas: Vec<Vec<LedgerClient<Channel>>>,
    gateways: Option<Pool>,
    slots: Arc<Semaphore>,
    /// Queries that are due, short of a whole one.
    owed: f64,
    /// The number of all queries, which picks the replica.
    turn: usize,
    pub(super) asked: u64,
    pub(super) answered: Arc<AtomicU64>,
}

impl Polls {
    pub(super) fn new(
        network: &Network,
        dialer: &Dialer,
        gateways: Option<&[SocketAddr]>,
        share: Share,
    ) -> Self {
        let clients = |ledger| {
            let mut contacts = network.replica_contacts(ledger);
            contacts.retain(|_| {
                network.ledger(ledger).is_some_and(|it| it.kind == LedgerKind::Reference)
            });
            contacts.iter().map(|contact| LedgerClient::new(dialer.channel(contact))).collect()
        };
        Self {
            replicas: network.ledgers().map(clients).collect(),
            gateways: gateways.map(|it| Pool::new(it, share.part_of(IN_FLIGHT))),
            slots: Arc::new(Semaphore::new(IN_FLIGHT)),
            owed: 0.0,
            turn: 0,
            asked: 0,
            answered: Arc::default(),
        }
    }

    /// Asks about `message`, `times` times on average.
    pub(super) fn ask(&mut self, message: MessageId, times: f64) {
        self.owed += times;
        while self.owed >= 1.0 {
            self.owed -= 1.0;
            self.asked += 1;
            self.turn += 1;
            if let Some(gateways) = &self.gateways {
                let Some(lease) = gateways.try_lease() else { continue };
                let path = format!("/v1/messages/{message}/receipt?any_bytes=true");
                let answered = self.answered.clone();
                tokio::spawn(async move {
                    let read = timeout(PATIENCE, lease.request(Method::GET, &path, Vec::new()));
                    if matches!(read.await, Ok(Ok(it)) if !it.status().is_server_error()) {
                        answered.fetch_add(1, Relaxed);
                    }
                });
                continue;
            }
            let Ok(slot) = self.slots.clone().try_acquire_owned() else { continue };
            // A database has no such query, so the source is asked instead.
            let (lane, sequence) = (message.lane, message.sequence.0);
            let place = |ledger: LedgerId| pb::LanePlace { ledger: ledger.0.into(), sequence };
            let (replicas, subject) = match &self.replicas[lane.destination.index()][..] {
                [] => (
                    &self.replicas[lane.source.index()][..],
                    Subject::Outbound(place(lane.destination)),
                ),
                replicas => (replicas, Subject::Inbound(place(lane.source))),
            };
            let mut replica = replicas[self.turn % replicas.len()].clone();
            let request = pb::LookupRequest { subject: Some(subject), ..Default::default() };
            let answered = self.answered.clone();
            tokio::spawn(async move {
                if let Ok(Ok(_)) = timeout(PATIENCE, replica.lookup(request)).await {
                    answered.fetch_add(1, Relaxed);
                }
                drop(slot);
            });
        }
    }
}
