//! Reads a ledger's era from a quorum, once for all who have asked since the last reading began.
//!
//! It also reads when nobody asks, so that [`Client::era`] is fresh and holds up no block's receipts.

use std::{sync::Arc, time::Duration};

use tidewater_ledger_client::Client;
use tidewater_protocol::{Era, LedgerId};
use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

/// The time between two readings, which bounds what any number of askers cost the replicas.
const PAUSE: Duration = Duration::from_millis(20);
/// The longest wait for an asker. It is half of the time for which [`Client::era`] keeps a reading.
const REFRESH: Duration = Duration::from_millis(500);

pub struct EraReader {
    wanted: Arc<Notify>,
    /// The newest reading, and when it began.
    read: watch::Sender<Option<(Instant, Era)>>,
    _task: JoinSet<()>,
}

impl EraReader {
    pub fn start(client: Client, ledger: LedgerId) -> Self {
        let (wanted, read) = (Arc::new(Notify::new()), watch::Sender::new(None));
        let (mut task, asks, tell) = (JoinSet::new(), wanted.clone(), read.clone());
        task.spawn(async move {
            loop {
                timeout(REFRESH, asks.notified()).await.ok();
                let began = Instant::now();
                match client.newest(ledger).await {
                    Ok(newest) => _ = tell.send_replace(Some((began, newest.header().era))),
                    Err(_) if tell.receiver_count() > 0 => asks.notify_one(),
                    Err(_) => {}
                }
                sleep(PAUSE).await;
            }
        });
        Self { wanted, read, _task: task }
    }

    /// Waits for a reading that began after this call. Without a quorum it waits for ever.
    pub async fn current(&self) -> Option<Era> {
        let (asked, mut read) = (Instant::now(), self.read.subscribe());
        self.wanted.notify_one();
        let fresh = read.wait_for(|it| it.is_some_and(|(began, _)| began >= asked)).await;
        fresh.ok()?.map(|(_, era)| era)
    }
}
