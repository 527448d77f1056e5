//! Wakes the long polls and streams that wait for a ledger to apply a message.
//!
//! While anybody waits, one task for each ledger watches the blocks that the feed follows, and wakes
//! only the requests whose sequence number has been applied. It also polls the ledger's newest header,
//! since the feed may lag or be refused. So a waiting client costs the network nothing, and the gateway
//! one map entry.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_protocol::{Header, Lane, LedgerId, MessageId, Sequence};
use tokio::{
    sync::oneshot,
    time::{interval, sleep, timeout},
};

use super::{Gateway, messages::POLL};

/// The interval at which cancelled requests are removed.
const SWEEP: Duration = Duration::from_secs(1);
/// How long a polled header waits for the feed to reach it. Whoever is woken sooner makes a lookup.
const FEED_GRACE: Duration = Duration::from_millis(100);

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

    /// Removes cancelled requests, and returns the sources for which any request still waits.
    fn sweep(&self, ledger: LedgerId) -> BTreeSet<LedgerId> {
        let mut ledgers = self.0.lock();
        let waiting = ledgers.entry(ledger).or_default();
        waiting.retain(|_, senders| {
            senders.retain(|sender| !sender.is_closed());
            !senders.is_empty()
        });
        let sources = BTreeSet::from_iter(waiting.keys().map(|(source, _)| *source));
        if sources.is_empty() {
            ledgers.remove(&ledger);
        }
        sources
    }
}

impl Gateway {
    /// Waits until the destination has applied a number.
    pub async fn number_applied(self: &Arc<Self>, MessageId { lane, sequence }: MessageId) {
        let tip = self.observer.last_tip(lane.destination);
        if tip.is_some_and(|it| it.cursor(lane.source) > sequence.0) {
            return;
        }
        self.observer.feed.follow(lane);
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
        let feed = &self.observer.feed;
        let following = async {
            let mut blocks = feed.last_block(ledger);
            while blocks.changed().await.is_ok() {
                let last = blocks.borrow_and_update().clone();
                last.inspect(|it| self.waiters.wake(it));
            }
            std::future::pending().await
        };
        let polling = async {
            let mut blocks = feed.last_block(ledger);
            loop {
                if let Ok(tip) = self.observer.tip(ledger).await {
                    let has_reached =
                        |it: &Header| it.cursors().zip(tip.cursors()).all(|(own, due)| own >= due);
                    let reached = blocks.wait_for(|it| it.as_deref().is_none_or(has_reached));
                    timeout(FEED_GRACE, reached).await.ok();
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
                let sources = self.waiters.sweep(ledger);
                if sources.is_empty() {
                    return;
                }
                for source in sources {
                    feed.follow(Lane { source, destination: ledger });
                }
            }
        };
        tokio::select! {
            () = following => {}
            () = polling => {}
            () = sweeping => {}
        }
    }
}
