//! Follows the blocks of a destination while callers use lanes into it, and keeps those lanes' receipts.
//!
//! It needs a key that may read whole blocks. With any other, only lookups fill the ring.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::StreamExt;
use tidewater_ledger_client::FinalBlock;
use tidewater_ledger_state::LedgerEvent;
use tidewater_protocol::{Header, Lane, LedgerId};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{Feed, Sighting};

/// How long a lane is followed after its last use, at least.
const LINGER: Duration = Duration::from_secs(5);
/// The pause before a ledger that has ended or refused the stream is asked again.
const RETRY: Duration = Duration::from_secs(5);

/// The header of the last block whose receipts are in the ring. `None` while no blocks come.
pub type LastBlock = Option<Arc<Header>>;

#[derive(Default)]
pub struct Following {
    /// When the lane from each source was last used. It has entries exactly while the task runs.
    used: BTreeMap<LedgerId, Instant>,
    last: watch::Sender<LastBlock>,
}

impl Feed {
    /// Notes that a caller uses `lane`.
    pub fn follow(self: &Arc<Self>, lane: Lane) {
        let mut ledgers = self.following.lock();
        let following = ledgers.entry(lane.destination).or_default();
        if following.used.is_empty() {
            tokio::spawn(self.clone().run(lane.destination, following.last.clone()));
        }
        following.used.insert(lane.source, Instant::now());
    }

    pub fn last_block(&self, ledger: LedgerId) -> watch::Receiver<LastBlock> {
        self.following.lock().entry(ledger).or_default().last.subscribe()
    }

    async fn run(self: Arc<Self>, ledger: LedgerId, last: watch::Sender<LastBlock>) {
        let reading = async {
            loop {
                if self.client.check_readable(ledger).await.is_ok()
                    && let Ok(mut blocks) = self.client.blocks(ledger, None)
                {
                    while let Some(block) = blocks.next().await {
                        self.keep_receipts(&block);
                        last.send_replace(Some(Arc::new(block.finality.header().clone())));
                    }
                    last.send_replace(None);
                }
                sleep(RETRY).await;
            }
        };
        let sweeping = async {
            while self.sweep(ledger) {
                sleep(LINGER).await;
            }
        };
        tokio::select! {
            () = reading => {}
            () = sweeping => {}
        }
    }

    /// Forgets the lanes that nobody uses, and returns whether any is left.
    fn sweep(&self, ledger: LedgerId) -> bool {
        let mut ledgers = self.following.lock();
        let following = ledgers.entry(ledger).or_default();
        following.used.retain(|_, at| at.elapsed() < LINGER);
        if following.used.is_empty() {
            following.last.send_replace(None);
        }
        !following.used.is_empty()
    }

    fn keep_receipts(&self, block: &FinalBlock) {
        let header = block.finality.header();
        let used = self.following.lock().entry(header.ledger).or_default().used.clone();
        let is_wanted = |event: &LedgerEvent| matches!(event, LedgerEvent::Applied(it) if used.contains_key(&it.source));
        let sighting = Sighting { at: Instant::now(), revision: block.finality.revision() };
        for receipt in block.receipts(is_wanted) {
            self.keep(receipt, sighting);
        }
    }
}
