//! `flood`: besides its honest work, sends its peers the largest frames that they accept, without pause.

use std::{sync::Arc, thread, time::Duration};

use bytes::Bytes;
use tidewater_ledger_node::hooks::message::Frame;
use tidewater_ledger_node::hooks::{IoHooks, Links, fits};
use tidewater_ledger_rpc::{Class, Mesh};
use tidewater_ledger_state::{AccountId, Action, Block, Item, Transaction};
use tidewater_net::MAX_FRAME;
use tidewater_protocol::{Encode, Height, LedgerId, NetworkId, SigningKey};

use crate::Counters;

/// A link's queue keeps only what it has room for, so this is as good as no pause.
const PAUSE: Duration = Duration::from_millis(10);

pub struct Flooder {
    replicas: u16,
    /// Costly to decode, for their size.
    frames: [Bytes; 2],
    counters: Counters,
}

impl Flooder {
    pub fn new(replicas: u16, key: &SigningKey, counters: Counters) -> anyhow::Result<Self> {
        let (network, action) = (NetworkId::default(), Action::Open { key: key.verifying_key() });
        let junk = Transaction::sign(network, LedgerId(0), AccountId(0), 0, action, key)?;
        let copies = (MAX_FRAME - 1024) / (junk.bytes().len() + 1);
        let items = vec![Item::from(junk); copies];
        let block = Block { height: Height(u64::MAX), items, ..Block::default() };
        // The first is the largest frame, and the second the largest block that is not refused at once.
        let mut fitting = block.clone();
        while !fits(&fitting) {
            fitting.items.truncate(fitting.items.len() * 15 / 16);
        }
        let frames = [block, fitting].map(|block| Frame::Block(block.into()));
        Ok(Self { replicas, frames: frames.map(|frame| frame.to_bytes()), counters })
    }
}

impl IoHooks for Flooder {
    fn links(&self, mesh: Mesh) -> Arc<dyn Links> {
        let (replicas, frames, counters) =
            (self.replicas, self.frames.clone(), self.counters.clone());
        let links = Arc::new(mesh);
        let alive = Arc::downgrade(&links);
        thread::spawn(move || {
            for (frame, mesh) in frames.iter().cycle().map_while(|it| Some((it, alive.upgrade()?)))
            {
                (0..replicas).for_each(|peer| mesh.send(peer, Class::Bulk, frame.clone()));
                counters.sent(1);
                thread::sleep(PAUSE);
            }
        });
        links
    }
}
