//! Lets a search wait for a reading of the ledger that began after it was asked for.
//!
//! Without that, "no message matches" could be said of a payment whose receipt the caller already has.

use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::store::Store;
use crate::{Bookmark, Error};

/// How long a search waits for the archive to catch up.
const PATIENCE: Duration = Duration::from_secs(3);

/// How recent the archive's rows are.
pub struct Freshness {
    /// The newest moment at which the ledger had no block that the archive lacks now.
    complete_at: watch::Sender<Option<Instant>>,
    started: Instant,
    /// Tells the service that the first attempt to read the ledger has ended.
    pub first_attempt: Notify,
    /// Ends the pause between two readings.
    pub wake: Notify,
}

impl Default for Freshness {
    fn default() -> Self {
        let (complete_at, first_attempt, wake) = Default::default();
        Self { complete_at, started: Instant::now(), first_attempt, wake }
    }
}

impl Freshness {
    /// How long ago the archive last had every block, or else was started.
    pub fn lag(&self) -> Duration {
        self.complete_at.borrow().unwrap_or(self.started).elapsed()
    }

    /// Records that the archive has every block that was final at `moment`.
    pub fn reach(&self, moment: Instant) {
        self.complete_at.send_replace(Some(moment));
    }

    /// Waits until the archive has every block that is final now. Returns false if that takes too long.
    pub async fn catch_up(&self) -> bool {
        let (asked, mut complete_at) = (Instant::now(), self.complete_at.subscribe());
        self.wake.notify_one();
        timeout(PATIENCE, complete_at.wait_for(|it| *it >= Some(asked))).await.is_ok()
    }

    /// Whether `bookmark` is a place in the rows of `store`. `None` while that is too far behind to tell.
    pub async fn has_place(
        &self,
        store: &Store,
        bookmark: Bookmark,
    ) -> Result<Option<bool>, Error> {
        let check = || store.blocking(move |it| it.reader().has_place(bookmark));
        match check().await? {
            None if self.catch_up().await => Ok(check().await?.or(Some(false))),
            found => Ok(found),
        }
    }
}
