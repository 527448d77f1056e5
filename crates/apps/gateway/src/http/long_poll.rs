//! Wakes the long polls that wait for a ledger to apply a message.
//!
//! While anybody waits, one task for each ledger polls its newest header, and wakes only the
//! requests whose sequence number has been applied. So a waiting client costs the network nothing,
//! and the gateway one map entry.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewater_protocol::{Header, LedgerId, MessageId, Sequence};
use tokio::{
    sync::oneshot,
    time::{interval, sleep},
};

use super::{Gateway, messages::POLL};

/// The interval at which cancelled requests are removed.
const SWEEP: Duration = Duration::from_secs(1);

/// The requests that wait on one destination, by source and sequence number.
type Waiting = BTreeMap<(LedgerId, Sequence), Vec<oneshot::Sender<()>>>;

/// The waiting requests, by destination. A ledger has an entry exactly while its polling task runs.
#[derive(Default)]
pub struct Waiters(Mutex<BTreeMap<LedgerId, Waiting>>);

impl Waiters {
    fn wake(&self, tip: &Header) {
        let mut ledgers = self.0.lock();
        let Some(waiting) = ledgers.get_mut(&tip.ledger) else { return };
        for (source, applied) in (0..).map(LedgerId).zip(&Vec::from_iter(tip.cursors())) {
            let due = (source, Sequence(0))..(source, Sequence(*applied));
            let woken = waiting.extract_if(due, |_, _| true).flat_map(|(_, senders)| senders);
            woken.for_each(|sender| _ = sender.send(()));
        }
    }

    /// Removes cancelled requests, and returns whether any request still waits.
    fn sweep(&self, ledger: LedgerId) -> bool {
        let mut ledgers = self.0.lock();
        let waiting = ledgers.entry(ledger).or_default();
        waiting.retain(|_, senders| {
            senders.retain(|sender| !sender.is_closed());
            !senders.is_empty()
        });
        let is_awaited = !waiting.is_empty();
        if !is_awaited {
            ledgers.remove(&ledger);
        }
        is_awaited
    }
}

impl Gateway {
    /// Waits until the destination has applied a number.
    pub async fn number_applied(self: &Arc<Self>, MessageId { lane, sequence }: MessageId) {
        let (sender, woken) = oneshot::channel();
        let start_task = || {
            tokio::spawn(self.clone().watch(lane.destination));
            Waiting::new()
        };
        (self.waiters.0.lock().entry(lane.destination).or_insert_with(start_task))
            .entry((lane.source, sequence))
            .or_default()
            .push(sender);
        woken.await.ok();
    }

    async fn watch(self: Arc<Self>, ledger: LedgerId) {
        let waking = async {
            loop {
                if let Ok(tip) = self.observer.tip(ledger).await {
                    self.waiters.wake(&tip);
                }
                sleep(POLL).await;
            }
        };
        let sweeping = async {
            let mut sweeps = interval(SWEEP);
            sweeps.reset();
            loop {
                sweeps.tick().await;
                if !self.waiters.sweep(ledger) {
                    return;
                }
            }
        };
        tokio::select! {
            () = waking => {}
            () = sweeping => {}
        }
    }
}
