//! Peer selection for one state sync.
//!
//! Each request goes to the peer that has used the least time so far, so a slow peer gets few
//! requests. A peer that times out, lacks the data or sends invalid data is not asked again during
//! this sync, unless it reports that it is under repair.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_protocol::{Genesis, faults};

use super::{Manifest, Request, Response, serve_quarantined};
use crate::Store;
use crate::snapshots::SNAPSHOTS_KEPT;

/// The transport to a ledger's other replicas.
pub trait Peers {
    /// Sends a request to the replica with index `peer`. Returns `None` on a timeout.
    fn ask(&self, peer: u16, request: Request) -> impl Future<Output = Option<Response>>;

    /// The time on a monotonic clock.
    fn now(&self) -> Duration;
}

pub(super) struct PeerSet<'a, P> {
    store: &'a Store,
    peers: &'a P,
    rotation: Mutex<VecDeque<u16>>,
    /// The total response time of each peer.
    time_used: Mutex<BTreeMap<u16, Duration>>,
    faults: usize,
}

impl<'a, P: Peers> PeerSet<'a, P> {
    pub fn new(store: &'a Store, peers: &'a P, genesis: &Genesis, me: u16) -> Self {
        let replicas = genesis.ledger(store.options.ledger).map_or(1, |keys| keys.replicas.len());
        let rotation = Mutex::new((0..replicas as u16).filter(|&peer| peer != me).collect());
        Self { store, peers, rotation, time_used: Mutex::default(), faults: faults(replicas) }
    }

    /// The newest manifest that f + 1 peers offer, or that a quarantined store holds. Peers that do
    /// not respond are dropped from the set.
    pub async fn trusted_manifest(&mut self) -> Option<Manifest> {
        let asked = std::mem::take(self.rotation.get_mut());
        let answers = join_all(asked.iter().map(|&peer| self.peers.ask(peer, Request::Manifests)));
        let mut offers = Vec::new();
        for (answer, peer) in answers.await.into_iter().zip(asked) {
            if let Some(Response::Manifests(manifests)) = answer
                && manifests.len() <= SNAPSHOTS_KEPT + 1
            {
                self.rotation.get_mut().push_back(peer);
                offers.push(manifests);
            }
        }
        let is_confirmed = |manifest: &&Manifest| {
            offers.iter().filter(|offer| offer.contains(manifest)).count() > self.faults
        };
        let own = match serve_quarantined(self.store, &Request::Manifests) {
            Response::Manifests(own) => own,
            _ => Vec::new(),
        };
        offers
            .iter()
            .flatten()
            .filter(is_confirmed)
            .chain(&own)
            .max_by_key(|manifest| manifest.height)
            .cloned()
    }

    /// The first response that `verify` accepts, or `None` once every peer has been asked.
    /// Concurrent calls begin with different peers.
    pub async fn fetch<T>(
        &self,
        request: Request,
        verify: impl Fn(Response) -> Option<T>,
    ) -> Option<T> {
        if let Some(verified) = verify(serve_quarantined(self.store, &request)) {
            return Some(verified);
        }
        let mut asked = Vec::new();
        loop {
            let peer = self.next_peer(&asked)?;
            asked.push(peer);
            let asked_at = self.peers.now();
            let response = self.peers.ask(peer, request.clone()).await;
            *self.time_used.lock().entry(peer).or_default() +=
                self.peers.now().saturating_sub(asked_at);
            let is_timeout = response.is_none();
            if matches!(response, Some(Response::Damaged)) {
                continue;
            } else if let Some(verified) = response.and_then(&verify) {
                return Some(verified);
            }
            tracing::debug!(peer, ?request, is_timeout, "a peer gave no valid state sync response");
            self.rotation.lock().retain(|&other| other != peer);
        }
    }

    /// The peer that has used the least time, among those not in `asked`. Ties rotate.
    fn next_peer(&self, asked: &[u16]) -> Option<u16> {
        let (mut rotation, time_used) = (self.rotation.lock(), self.time_used.lock());
        let unasked = rotation.iter().enumerate().filter(|(_, peer)| !asked.contains(peer));
        let (place, _) =
            unasked.min_by_key(|(_, peer)| time_used.get(peer).copied().unwrap_or_default())?;
        rotation.remove(place).inspect(|&peer| rotation.push_back(peer))
    }
}
