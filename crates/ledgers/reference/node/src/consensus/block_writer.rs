//! Writes proposed blocks to disk in the background, while the replicas vote on them.
//!
//! All blocks that arrive during one sync share the next one (group commit). A slow disk therefore
//! delays its replica by a few syncs, however many blocks the ledger produces.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::execution::candidate::Candidate;
use crate::ledger::Ledger;
use crate::progress::Wakeups;
use crate::runtime::workers::Workers;

pub struct BlockWriter {
    ledger: Arc<Ledger>,
    wakeups: Arc<Wakeups>,
    /// Held during a write. At most one other thread waits for it.
    writing: Mutex<()>,
    queued: Mutex<Vec<Arc<Candidate>>>,
}

impl BlockWriter {
    pub fn new(ledger: Arc<Ledger>, wakeups: Arc<Wakeups>) -> Self {
        Self { ledger, wakeups, writing: Mutex::default(), queued: Mutex::default() }
    }

    /// Queues a block and returns at once. The consensus driver is woken when the block is durable.
    pub fn write(self: &Arc<Self>, workers: &Workers, candidate: Arc<Candidate>) {
        let mut queued = self.queued.lock();
        queued.push(candidate);
        if queued.len() == 1 {
            let writer = self.clone();
            workers.start(move || writer.write_queued());
        }
    }

    fn write_queued(&self) {
        let _writing = self.writing.lock();
        let batch = std::mem::take(&mut *self.queued.lock());
        match Candidate::persist_all(&batch, &self.ledger) {
            Ok(()) => self.wakeups.work.notify_one(),
            Err(error) => self.ledger.fail(error),
        }
    }
}
