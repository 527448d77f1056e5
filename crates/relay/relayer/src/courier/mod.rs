//! Decides what to upload to whom, and when.
//!
//! Promises that every certified message reaches its destination once both ledgers can be reached,
//! whatever other relayers do and whatever is lost on the way, in bounded memory.
//! Assumes that its inputs were verified, grants aside. Keeps nothing: it resumes from the cursors.

mod backlog;
mod errand;
mod hedge;
mod herald;
mod pending_certificates;
mod recent;
mod rereads;
mod route;

use std::{collections::BTreeMap, ops::Range, time::Duration};

pub use errand::{CHUNK_BYTES, Errand, Grant, Reading};
use herald::Herald;
use pending_certificates::PendingCertificates;
use route::Route;
use tidewater_net::{CheckpointUpdate, InboundLane, SubmitResult};
use tidewater_protocol::{
    BatchWithProof, Epoch, Era, Genesis, Handover, Lane, LedgerId, Sequence, Submission,
    VerifiedCertificate,
};

/// The longest that [`DeliveryScheduler::poll`] should go uncalled. Only retries depend on it.
pub const TICK: Duration = Duration::from_millis(25);

/// One source, and the lanes that leave it.
#[derive(Debug)]
struct Depot {
    pending: PendingCertificates,
    /// By the era and epoch that each ends.
    handovers: BTreeMap<(Era, Epoch), Handover>,
    routes: BTreeMap<LedgerId, (Route, Herald)>,
}

/// Carries every lane of a network. Tell it what happens, then [`poll`](Self::poll) it.
#[derive(Debug)]
pub struct DeliveryScheduler {
    depots: BTreeMap<LedgerId, Depot>,
    errands: Vec<Errand>,
}

impl DeliveryScheduler {
    /// A courier that knows nothing yet.
    pub fn new(genesis: &Genesis) -> Self {
        let depot = |source| {
            let route = |destination| Route::new(Lane { source, destination });
            let destinations = genesis.ledger_ids().filter(|destination| *destination != source);
            let routes = destinations.map(|id| (id, (route(id), Herald::default()))).collect();
            (
                source,
                Depot {
                    pending: PendingCertificates::default(),
                    handovers: BTreeMap::new(),
                    routes,
                },
            )
        };
        Self { depots: genesis.ledger_ids().map(depot).collect(), errands: Vec::new() }
    }

    /// A source finalized a checkpoint.
    pub fn on_finalized(&mut self, now: Duration, finalized: CheckpointUpdate) {
        let header = finalized.finality.header();
        let Some(depot) = self.depots.get_mut(&header.ledger) else { return };
        depot.pending.on_checkpoint(header.height);
        for excerpt in finalized.excerpts {
            let destination = excerpt.run.lane().destination;
            let head = header.outbound.get(destination.index());
            if let Some(((route, _), head)) = depot.routes.get_mut(&destination).zip(head) {
                route.on_excerpt(now, excerpt, *head);
            }
        }
    }

    /// The committee certified a checkpoint.
    pub fn on_certified(&mut self, now: Duration, certified: VerifiedCertificate) {
        if let Some(depot) = self.depots.get_mut(&certified.checkpoint().source) {
            depot.pending.on_certified(now, certified);
        }
    }

    /// A source handed over to its next committee.
    pub fn on_handover(&mut self, handover: Handover) {
        if let Some(Depot { handovers, .. }) = self.depots.get_mut(&handover.source()) {
            handovers.insert((handover.era(), handover.epoch()), handover);
        }
    }

    /// A source began a new era, so its earlier handovers are of no more use.
    pub fn on_recovery(&mut self, source: LedgerId, era: Era) {
        if let Some(Depot { handovers, .. }) = self.depots.get_mut(&source) {
            handovers.retain(|(of, _), _| *of >= era);
        }
    }

    /// `destination` told where one of its inbound lanes stands.
    pub fn on_inbound(&mut self, destination: LedgerId, standing: InboundLane) {
        if let Some(route) = self.route(Lane { source: standing.source, destination }) {
            route.on_standing(standing);
        }
    }

    /// The answer to an [`Errand::Claim`].
    pub fn on_claim(&mut self, now: Duration, lane: Lane, grant: Grant) {
        if let Some(route) = self.route(lane) {
            route.on_claim(now, grant);
        }
    }

    /// What the destination said to a delivery. Without verdicts a backlog moves, but more slowly.
    pub fn on_verdict(&mut self, lane: Lane, sequences: &Range<Sequence>, verdict: &SubmitResult) {
        if let Some(route) = self.route(lane) {
            route.on_verdict(sequences, verdict);
        }
    }

    /// The answer to an [`Errand::Read`], or `None` if it failed.
    pub fn on_read(&mut self, now: Duration, reading: Reading, excerpt: Option<BatchWithProof>) {
        let route = self.route(reading.lane);
        let delivery = route.and_then(|route| route.on_read(now, reading, excerpt));
        self.errands.extend(delivery);
    }

    /// What is to be done now, in order. Whatever is ready for one destination is in one bundle.
    pub fn poll(&mut self, now: Duration) -> Vec<Errand> {
        let mut errands = std::mem::take(&mut self.errands);
        let mut bundles = BTreeMap::new();
        for Depot { pending, handovers, routes } in self.depots.values_mut() {
            let certified = pending.release(now);
            for (destination, (route, herald)) in routes {
                certified.iter().for_each(|certified| route.on_certified(certified));
                if let Some(delivery) = route.advance(now, &mut errands) {
                    bundles.entry(*destination).or_insert_with(Vec::new).push(delivery);
                }
                let standing = route.standing();
                if let Some(handover) = standing.and_then(|it| herald.next(now, it, handovers)) {
                    let handover = Box::new(Submission::Handover(handover.clone()));
                    errands.push(Errand::Submit(*destination, handover));
                }
            }
        }
        let bundles = bundles
            .into_iter()
            .map(|(destination, deliveries)| Errand::Bundle { destination, deliveries });
        bundles.chain(errands).collect()
    }

    /// How many messages are certified and not yet applied, on all lanes together.
    pub fn awaited(&self) -> u64 {
        let lanes = self.routes().map(Route::awaited);
        lanes.fold(0, |sum, it| sum.saturating_add(it.end.0.saturating_sub(it.start.0)))
    }

    /// Whether every destination has said where its lanes stand.
    pub fn knows_every_cursor(&self) -> bool {
        self.routes().all(|route| route.standing().is_some())
    }

    fn routes(&self) -> impl Iterator<Item = &Route> {
        self.depots.values().flat_map(|depot| depot.routes.values().map(|(route, _)| route))
    }

    fn route(&mut self, lane: Lane) -> Option<&mut Route> {
        Some(&mut self.depots.get_mut(&lane.source)?.routes.get_mut(&lane.destination)?.0)
    }
}
