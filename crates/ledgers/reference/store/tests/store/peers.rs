//! Three state sync peers for replica 0, any of which may be Byzantine.

use std::cell::Cell;

use tidewater_ledger_state::{Item, LedgerEvent};
use tidewater_ledger_store::Store;
use tidewater_ledger_store::state_sync::{Peers, Request, Response, serve};
use tidewater_protocol::{Decode, Digest, Encode, Height, MessageBatch, Submission};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behaviour {
    Honest,
    Silent,
    /// Offers a snapshot of the maximum height and length, and returns empty lists.
    InflatesClaims,
    /// Flips one bit of each response, at a different position each time.
    FlipsBits(usize),
    /// Serves valid messages, but only one at a time.
    SendsOneAtATime,
    /// Sends the history one block at a time. The whole test chain fits in one response.
    SendsOneBlock,
    /// Changes the bodies in deliveries, which a block's digest does not cover.
    AltersBodies,
    /// Omits the events of applied messages.
    OmitsEvents,
    /// Calls each chunk of the archive ancient.
    AgesTheArchive,
}

pub struct ThreePeers<'a> {
    pub peers: [(&'a Store, Behaviour); 3],
    pub asked: Cell<usize>,
}

impl<'a> ThreePeers<'a> {
    pub fn new(store: &'a Store, conduct: [Behaviour; 3]) -> Self {
        Self { peers: conduct.map(|conduct| (store, conduct)), asked: Cell::new(0) }
    }
}

impl Peers for ThreePeers<'_> {
    fn now(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    async fn ask(&self, peer: u16, request: Request) -> Option<Response> {
        self.asked.set(self.asked.get() + 1);
        let (store, conduct) = self.peers[usize::from(peer) - 1];
        let request = Request::from_bytes(request.to_bytes()).unwrap();
        let mut response = serve(store, &request).unwrap();
        match (conduct, &mut response, request) {
            (Behaviour::Silent, ..) => return None,
            (Behaviour::InflatesClaims, Response::Manifests(manifests), _) => {
                manifests.truncate(1);
                (manifests[0].height, manifests[0].length) = (Height(u64::MAX), u64::MAX);
                manifests[0].chunks = vec![Digest::default(); 100_000];
                manifests.push(manifests[0].clone());
            }
            (Behaviour::InflatesClaims, ..) => response = Response::History(Vec::new()),
            (Behaviour::SendsOneBlock, Response::History(blocks), _) => blocks.truncate(1),
            (
                Behaviour::SendsOneAtATime,
                Response::Messages(proven),
                Request::Messages { destination, range },
            ) => {
                *proven = store
                    .read_messages(destination, range.clone(), range.end.0, 1)
                    .unwrap()
                    .found()?;
            }
            (Behaviour::AltersBodies, Response::History(heights), _) => {
                heights.iter_mut().flat_map(|past| &mut past.block.items).for_each(alter_bodies);
            }
            (Behaviour::OmitsEvents, Response::History(heights), _) => {
                let is_shown = |event: &LedgerEvent| !matches!(event, LedgerEvent::Applied(_));
                heights.iter_mut().for_each(|past| past.events.retain(is_shown));
            }
            (Behaviour::AgesTheArchive, Response::ArchiveAge(pruned_ms), _) => *pruned_ms = 0,
            (Behaviour::AgesTheArchive, Response::Archive(chunk), _) => {
                // The age is the chunk's last field.
                let mut bytes = chunk.to_bytes().to_vec();
                bytes.iter_mut().rev().take(8).for_each(|byte| *byte = 0);
                *chunk = Decode::from_bytes(bytes.into()).unwrap();
            }
            _ => {}
        }
        let mut bytes = response.to_bytes().to_vec();
        if let Behaviour::FlipsBits(seed) = conduct {
            let at = (seed * 7919 + self.asked.get() * 131) % bytes.len();
            bytes[at] ^= 1 << (seed % 8);
        }
        Response::from_bytes(bytes.into()).ok()
    }
}

fn alter_bodies(item: &mut Item) {
    if let Item::Submission(submission) = item
        && let Submission::Delivery(delivery) = &mut **submission
    {
        let batch = &mut delivery.batch.messages;
        let mut packed = batch.packed().to_vec();
        packed[4] ^= 1;
        *batch = MessageBatch::from_packed(batch.lane(), batch.first(), packed.into()).unwrap();
    }
}
