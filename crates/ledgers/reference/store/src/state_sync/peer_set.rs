//! Peer selection for one state sync.
//!
//! Each request goes to the peer that has used the least time so far, so a slow peer gets few
//! requests. A peer that times out, lacks the data or sends invalid data is not asked again during
//! during this sync, unless it reports that it is under repair. A backfill can last for hours, so
//! it asks every peer again for each piece.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_protocol::{Genesis, Header, VerifyingKey, faults};

use super::{Backfill, Manifest, Request, Response, serve_quarantined};
use crate::Store;
use crate::snapshots::SNAPSHOTS_KEPT;

/// The number of chunks or lanes fetched in parallel. It is below the number of requests that one
/// peer serves at once.
pub(super) const IN_PARALLEL: usize = 5;

/// The numbers of requests that a peer did not answer, and that it answered without valid data.
#[derive(Default)]
pub(super) struct Failures {
    pub timeouts: usize,
    pub refusals: usize,
}

/// The transport to a ledger's other replicas.
pub trait Peers {
    /// Sends a request to the replica with index `peer`. Returns `None` on a timeout.
    fn ask(&self, peer: u16, request: Request) -> impl Future<Output = Option<Response>>;

    /// The time on a monotonic clock.
    fn now(&self) -> Duration;

    /// Whether a final header belongs to a history that the ledger's governors have given up.
    fn is_abandoned(&self, _header: &Header) -> bool {
        false
    }
}

pub(super) struct PeerSet<'a, P> {
    store: &'a Store,
    pub peers: &'a P,
    replicas: Vec<VerifyingKey>,
    pub others: Vec<u16>,
    rotation: Mutex<VecDeque<u16>>,
    /// The total response time of each peer.
    time_used: Mutex<BTreeMap<u16, Duration>>,
    failures: Mutex<Failures>,
    pub faults: usize,
}

impl<'a, P: Peers> PeerSet<'a, P> {
    pub fn new(store: &'a Store, peers: &'a P, genesis: &Genesis, me: u16) -> Self {
        let keys = genesis.keys(store.options.ledger).map(|it| it.replicas.clone());
        let keys = keys.unwrap_or_default();
        let replicas = keys.len().max(1);
        let others = Vec::from_iter((0..replicas as u16).filter(|&peer| peer != me));
        let rotation = Mutex::new(others.iter().copied().collect());
        Self {
            store,
            peers,
            replicas: keys,
            others,
            rotation,
            time_used: Mutex::default(),
            failures: Mutex::default(),
            faults: faults(replicas),
        }
    }

    /// The manifests above the store's height that f + 1 peers offer or that a quarantined store
    /// holds, or else those with a certificate, newest first. Peers that do not respond are dropped
    /// from the set.
    pub async fn trusted_manifests(&mut self) -> Vec<Manifest> {
        let asked = std::mem::take(self.rotation.get_mut());
        let answers = join_all(asked.iter().map(|&peer| self.peers.ask(peer, Request::Manifests)));
        let mut offers = Vec::new();
        for (answer, peer) in answers.await.into_iter().zip(asked) {
            if let Some(Response::Manifests(manifests)) = answer
                && manifests.len() <= SNAPSHOTS_KEPT + 1
            {
                self.rotation.get_mut().push_back(peer);
                offers.push((peer, manifests));
            }
        }
        let is_confirmed = |manifest: &&Manifest| {
            offers.iter().filter(|(_, offer)| offer.contains(manifest)).count() > self.faults
        };
        let own = match serve_quarantined(self.store, &Request::Manifests) {
            Response::Manifests(own) => own,
            _ => Vec::new(),
        };
        let is_newer = |manifest: &&Manifest| manifest.height > self.store.committed();
        let offered = offers.iter().flat_map(|(_, offer)| offer);
        let mut trusted = Vec::from_iter(offered.filter(is_confirmed).chain(&own).filter(is_newer));
        if trusted.is_empty() {
            let mut checks = Vec::new();
            for (peer, offer) in &offers {
                checks.extend(offer.iter().filter(is_newer).map(|it| self.certified(*peer, it)));
            }
            trusted.extend(join_all(checks).await.into_iter().flatten());
        }
        trusted.sort_by_key(|manifest| Reverse(manifest.height));
        trusted.dedup();
        trusted.into_iter().cloned().collect()
    }

    /// Returns `manifest` if `peer` has a valid certificate of it.
    async fn certified<'m>(&self, peer: u16, manifest: &'m Manifest) -> Option<&'m Manifest> {
        let request = Request::Certificate { height: manifest.height };
        let Response::Certificate(signatures) = self.peers.ask(peer, request).await? else {
            return None;
        };
        manifest.certificate(&self.replicas, &signatures).map(|_| manifest)
    }

    /// The first response that `verify` accepts, or `None` once every peer has been asked.
    /// Concurrent calls begin with different peers.
    pub async fn fetch<T>(
        &self,
        request: Request,
        verify: impl Fn(Response) -> Option<T>,
    ) -> Option<T> {
        self.ask_in_turn(request, verify).await.ok()
    }

    /// Like [`Self::fetch`], but also asks the peers that failed before. It fails with
    /// [`Backfill::Gap`] only if every peer has answered that it lacks the data.
    pub async fn fetch_older<T>(
        &self,
        request: Request,
        verify: impl Fn(Response) -> Option<T>,
    ) -> Result<T, Backfill> {
        *self.rotation.lock() = self.others.iter().copied().collect();
        self.ask_in_turn(request, verify).await.map_err(|lacking| {
            if lacking == self.others.len() { Backfill::Gap } else { Backfill::Unfinished }
        })
    }

    /// Like [`Self::fetch_older`], for data that may never have been kept. It fails with
    /// [`Backfill::Complete`] once all but f peers have answered that they lack it.
    pub async fn fetch_if_kept<T>(
        &self,
        request: Request,
        verify: impl Fn(Response) -> Option<T>,
    ) -> Result<T, Backfill> {
        *self.rotation.lock() = self.others.iter().copied().collect();
        self.ask_in_turn(request, verify).await.map_err(|lacking| {
            let is_lacked = lacking + self.faults >= self.others.len();
            if is_lacked { Backfill::Complete } else { Backfill::Unfinished }
        })
    }

    /// The requests that have failed since the last call.
    pub fn take_failures(&self) -> Failures {
        std::mem::take(&mut self.failures.lock())
    }

    /// Whether every peer has been dropped from the set.
    pub fn is_exhausted(&self) -> bool {
        self.rotation.lock().is_empty()
    }

    /// Asks every peer at once, and yields the responses as they come, with `None` for a timeout.
    pub fn ask_all(
        &self,
        request: Request,
    ) -> FuturesUnordered<impl Future<Output = Option<Response>>> {
        self.others.iter().map(|&peer| self.peers.ask(peer, request.clone())).collect()
    }

    /// How many peers return messages for `request`, without verifying them, and how many do not
    /// answer. The quarantined stores are trusted, and count for all.
    pub async fn count_holders(&self, request: Request) -> (usize, usize) {
        let holds = |response: &Response| matches!(response, Response::Messages(_));
        if holds(&serve_quarantined(self.store, &request)) {
            return (self.others.len() + 1, 0);
        }
        let answers: Vec<_> = self.ask_all(request).collect().await;
        let silent = answers.iter().filter(|it| it.is_none()).count();
        (answers.into_iter().flatten().filter(holds).count(), silent)
    }

    /// Fails with the number of peers that lack the data. An invalid response counts too, since its
    /// sender could as well have said so. A timeout does not, nor does a peer that is still behind.
    async fn ask_in_turn<T>(
        &self,
        request: Request,
        verify: impl Fn(Response) -> Option<T>,
    ) -> Result<T, usize> {
        if let Some(verified) = verify(serve_quarantined(self.store, &request)) {
            return Ok(verified);
        }
        let (mut asked, mut lacking) = (Vec::new(), 0);
        loop {
            let peer = self.next_peer(&asked).ok_or(lacking)?;
            asked.push(peer);
            let asked_at = self.peers.now();
            let response = self.peers.ask(peer, request.clone()).await;
            *self.time_used.lock().entry(peer).or_default() +=
                self.peers.now().saturating_sub(asked_at);
            let is_timeout = response.is_none();
            lacking += usize::from(!matches!(response, None | Some(Response::NotYet)));
            let is_damaged = matches!(response, Some(Response::Damaged));
            if let Some(verified) = response.filter(|_| !is_damaged).and_then(&verify) {
                return Ok(verified);
            }
            match is_timeout {
                true => self.failures.lock().timeouts += 1,
                false => self.failures.lock().refusals += 1,
            }
            if is_damaged {
                continue;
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
