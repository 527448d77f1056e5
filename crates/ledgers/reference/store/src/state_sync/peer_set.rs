//! The peers that one transfer still listens to.
//!
//! Each question goes to the peer that has taken the least time so far, so a slow one gets few and
//! does not set the pace. One that fails a question, by silence,
//! ignorance or a lie, is not asked again until the next transfer, unless it says that it is damaged.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_protocol::{Genesis, faults};

use super::{Manifest, Request, Response, serve_quarantined};
use crate::Store;
use crate::snapshots::KEPT;

/// The way to a ledger's other replicas.
pub trait Peers {
    /// The answer of the replica with this index, or `None` if it sends none in good time.
    fn ask(&self, peer: u16, request: Request) -> impl Future<Output = Option<Response>>;

    /// The time since any fixed moment.
    fn now(&self) -> Duration;
}

pub(super) struct PeerSet<'a, P> {
    store: &'a Store,
    peers: &'a P,
    turns: Mutex<VecDeque<u16>>,
    /// By peer, how long its answers have taken together.
    taken: Mutex<BTreeMap<u16, Duration>>,
    liars: usize,
}

impl<'a, P: Peers> PeerSet<'a, P> {
    pub fn new(store: &'a Store, peers: &'a P, genesis: &Genesis, me: u16) -> Self {
        let replicas = genesis.ledger(store.options.ledger).map_or(1, |keys| keys.replicas.len());
        let turns = Mutex::new((0..replicas as u16).filter(|&peer| peer != me).collect());
        Self { store, peers, turns, taken: Mutex::default(), liars: faults(replicas) }
    }

    /// The newest manifest that more peers offer than can be lying, or that a quarantined store
    /// holds. From then on only peers that answered are asked.
    pub async fn vouched_manifest(&mut self) -> Option<Manifest> {
        let asked = std::mem::take(self.turns.get_mut());
        let answers = join_all(asked.iter().map(|&peer| self.peers.ask(peer, Request::Manifests)));
        let mut offers = Vec::new();
        for (answer, peer) in answers.await.into_iter().zip(asked) {
            if let Some(Response::Manifests(manifests)) = answer
                && manifests.len() <= KEPT + 1
            {
                self.turns.get_mut().push_back(peer);
                offers.push(manifests);
            }
        }
        let is_vouched = |manifest: &&Manifest| {
            offers.iter().filter(|offer| offer.contains(manifest)).count() > self.liars
        };
        let own = match serve_quarantined(self.store, &Request::Manifests) {
            Response::Manifests(own) => own,
            _ => Vec::new(),
        };
        offers
            .iter()
            .flatten()
            .filter(is_vouched)
            .chain(&own)
            .max_by_key(|manifest| manifest.height)
            .cloned()
    }

    /// The first answer that `verify` accepts, or `None` once every peer has been asked.
    /// Calls that overlap begin with different peers.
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
            let peer = self.next_turn(&asked)?;
            asked.push(peer);
            let asked_at = self.peers.now();
            let response = self.peers.ask(peer, request.clone()).await;
            *self.taken.lock().entry(peer).or_default() +=
                self.peers.now().saturating_sub(asked_at);
            if matches!(response, Some(Response::Damaged)) {
                continue;
            } else if let Some(verified) = response.and_then(&verify) {
                return Some(verified);
            }
            self.turns.lock().retain(|&other| other != peer);
        }
    }

    /// The peer that has taken least, of those not `asked`. Equals take turns.
    fn next_turn(&self, asked: &[u16]) -> Option<u16> {
        let (mut turns, taken) = (self.turns.lock(), self.taken.lock());
        let unasked = turns.iter().enumerate().filter(|(_, peer)| !asked.contains(peer));
        let (place, _) =
            unasked.min_by_key(|(_, peer)| taken.get(peer).copied().unwrap_or_default())?;
        turns.remove(place).inspect(|&peer| turns.push_back(peer))
    }
}
