//! Three state sync peers for replica 0, any of which may be Byzantine.

use std::cell::Cell;

use tidewater_ledger_state::{Item, LedgerEvent};
use tidewater_ledger_store::Store;
use tidewater_ledger_store::state_sync::{Peers, Request, Response, serve};
use tidewater_protocol::{Decode, Digest, Encode, Height, MessageBatch, Submission};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    Silent,
    /// Offers a snapshot of the maximum height and length, and returns empty lists.
    Boaster,
    /// Flips one bit of each response, at a different position each time.
    Tamperer(usize),
    /// Serves valid messages, but only one at a time.
    Nibbler,
    /// Changes the bodies in deliveries, which a block's digest does not cover.
    BodySnatcher,
    /// Omits the events of applied messages.
    Censor,
}

pub struct Three<'a> {
    pub peers: [(&'a Store, Conduct); 3],
    pub asked: Cell<usize>,
}

impl<'a> Three<'a> {
    pub fn new(store: &'a Store, conduct: [Conduct; 3]) -> Self {
        Self { peers: conduct.map(|conduct| (store, conduct)), asked: Cell::new(0) }
    }
}

impl Peers for Three<'_> {
    fn now(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    async fn ask(&self, peer: u16, request: Request) -> Option<Response> {
        self.asked.set(self.asked.get() + 1);
        let (store, conduct) = self.peers[usize::from(peer) - 1];
        let request = Request::from_bytes(request.to_bytes()).unwrap();
        let mut response = serve(store, &request).unwrap();
        match (conduct, &mut response, request) {
            (Conduct::Silent, ..) => return None,
            (Conduct::Boaster, Response::Manifests(manifests), _) => {
                manifests.truncate(1);
                (manifests[0].height, manifests[0].length) = (Height(u64::MAX), u64::MAX);
                manifests[0].chunks = vec![Digest::default(); 100_000];
                manifests.push(manifests[0].clone());
            }
            (Conduct::Boaster, ..) => response = Response::History(Vec::new()),
            (
                Conduct::Nibbler,
                Response::Excerpt(excerpt),
                Request::Excerpt { destination, range },
            ) => {
                *excerpt =
                    store.excerpt(destination, range.clone(), range.end.0, 1).unwrap().here()?;
            }
            (Conduct::BodySnatcher, Response::History(heights), _) => {
                heights.iter_mut().flat_map(|past| &mut past.block.items).for_each(snatch);
            }
            (Conduct::Censor, Response::History(heights), _) => {
                let is_shown = |entry: &LedgerEvent| !matches!(entry, LedgerEvent::Applied(_));
                heights.iter_mut().for_each(|past| past.entries.retain(is_shown));
            }
            _ => {}
        }
        let mut bytes = response.to_bytes().to_vec();
        if let Conduct::Tamperer(seed) = conduct {
            let at = (seed * 7919 + self.asked.get() * 131) % bytes.len();
            bytes[at] ^= 1 << (seed % 8);
        }
        Response::from_bytes(bytes.into()).ok()
    }
}

fn snatch(item: &mut Item) {
    if let Item::Submission(submission) = item
        && let Submission::Delivery(delivery) = &mut **submission
    {
        let run = &mut delivery.batch.messages;
        let mut packed = run.packed().to_vec();
        packed[4] ^= 1;
        *run = MessageBatch::from_packed(run.lane(), run.first(), packed.into()).unwrap();
    }
}
