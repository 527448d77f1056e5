//! The peers that one transfer still listens to.
//!
//! They take turns, so a slow one sets no one else's pace. One that fails a question, by silence,
//! ignorance or a lie, is not asked again until the next transfer, unless it says that it is damaged.

use std::collections::VecDeque;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_proof::{Genesis, faults};

use super::{Manifest, Request, Response, serve_quarantined};
use crate::Store;
use crate::snapshots::KEPT;

/// The way to a ledger's other replicas.
pub trait Peers {
    /// The answer of the replica with this index, or `None` if it sends none in good time.
    fn ask(&self, peer: u16, request: Request) -> impl Future<Output = Option<Response>>;
}

pub(super) struct Suppliers<'a, P> {
    store: &'a Store,
    peers: &'a P,
    turns: Mutex<VecDeque<u16>>,
    liars: usize,
}

impl<'a, P: Peers> Suppliers<'a, P> {
    pub fn new(store: &'a Store, peers: &'a P, genesis: &Genesis, me: u16) -> Self {
        let replicas = genesis.ledger(store.options.ledger).map_or(1, |keys| keys.replicas.len());
        let turns = Mutex::new((0..replicas as u16).filter(|&peer| peer != me).collect());
        Self { store, peers, turns, liars: faults(replicas) }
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
            let response = self.peers.ask(peer, request.clone()).await;
            if matches!(response, Some(Response::Damaged)) {
                continue;
            } else if let Some(verified) = response.and_then(&verify) {
                return Some(verified);
            }
            self.turns.lock().retain(|&other| other != peer);
        }
    }

    /// The first in line of the peers that were not `asked`. It goes to the back.
    fn next_turn(&self, asked: &[u16]) -> Option<u16> {
        let mut turns = self.turns.lock();
        let place = turns.iter().position(|peer| !asked.contains(peer))?;
        turns.remove(place).inspect(|&peer| turns.push_back(peer))
    }
}
