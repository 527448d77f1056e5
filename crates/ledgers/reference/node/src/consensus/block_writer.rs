//! Writes blocks to disk while they are voted on.
//!
//! All blocks that arrive during one sync share the next (group commit), so a slow disk makes its
//! replica late by a few syncs, however many blocks its ledger makes.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::consensus::candidate::Candidate;
use crate::node::Node;

#[derive(Default)]
pub struct Writer {
    /// Held during a write. At most one other thread waits for it.
    writing: Mutex<()>,
    queued: Mutex<Vec<Arc<Candidate>>>,
}

impl Writer {
    /// Returns at once, and stirs the orderer when the block is durable.
    pub fn write(self: &Arc<Self>, node: &Arc<Node>, candidate: Arc<Candidate>) {
        let mut queued = self.queued.lock();
        queued.push(candidate);
        if queued.len() == 1 {
            let (writer, its_node) = (self.clone(), node.clone());
            node.workers.start(move || writer.write_queued(&its_node));
        }
    }

    fn write_queued(&self, node: &Node) {
        let _writing = self.writing.lock();
        let batch = std::mem::take(&mut *self.queued.lock());
        match Candidate::keep_all(&batch, node) {
            Ok(()) => node.wake_consensus.notify_one(),
            Err(error) => node.fail(error),
        }
    }
}
