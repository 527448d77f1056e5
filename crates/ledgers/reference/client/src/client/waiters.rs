//! Bounds the streams that one client's waiting calls hold on a ledger, so that its other calls find
//! one free. A replica gives each connection only a few.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use tidewater_connector::{GrpcLedger, Source};
use tidewater_protocol::VerifiedHeader;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, timeout_at};

/// How many deferred transactions have a session at once. The others take turns with them.
const DEFERRED_SESSIONS: usize = 8;
const TURN: Duration = Duration::from_secs(1);

/// What the calls that wait for one ledger share.
pub(crate) struct Waiters {
    sessions: Semaphore,
    /// Held by the one call that streams the ledger's headers for all.
    reader: Mutex<()>,
    newest: watch::Sender<Option<VerifiedHeader>>,
}

impl Default for Waiters {
    fn default() -> Self {
        Self {
            sessions: Semaphore::new(DEFERRED_SESSIONS),
            reader: Mutex::default(),
            newest: watch::Sender::new(None),
        }
    }
}

impl Waiters {
    /// Waits until `ledger` has shown a header that `is_wanted`.
    pub async fn await_header(
        &self,
        ledger: GrpcLedger,
        is_wanted: impl Fn(&VerifiedHeader) -> bool,
    ) {
        let read = async {
            let _reader = self.reader.lock().await;
            let mut checkpoints = ledger.checkpoints(false);
            while let Some(next) = checkpoints.next().await {
                self.newest.send_replace(Some(next.finality));
            }
        };
        let mut newest = self.newest.subscribe();
        tokio::select! {
            biased;
            _ = newest.wait_for(|it| it.as_ref().is_some_and(&is_wanted)) => {}
            () = read => {}
        }
    }

    /// A new transaction's turn, which begins at once and has no end unless it is deferred.
    pub fn turn(&self) -> Turn<'_> {
        Turn { sessions: &self.sessions, permit: None, end: None }
    }
}

/// One transaction's right to a session, in a round robin.
pub(crate) struct Turn<'a> {
    sessions: &'a Semaphore,
    permit: Option<SemaphorePermit<'a>>,
    /// When it gives way if no permit is free. Only a deferral sets it, so a slow link loses no turn.
    end: Option<Instant>,
}

impl Turn<'_> {
    pub fn on_deferred(&mut self) {
        self.permit = self.permit.take().or_else(|| self.sessions.try_acquire().ok());
        let length = if self.permit.is_some() { TURN } else { Duration::ZERO };
        self.end.get_or_insert(Instant::now() + length);
    }

    /// Runs `work`, or returns `None` if the turn ends first.
    pub async fn run<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        while let Some(end) = self.end {
            match timeout_at(end, &mut work).await {
                Ok(result) => return Some(result),
                Err(_) if self.permit.is_none() || self.sessions.available_permits() == 0 => {
                    return None;
                }
                Err(_) => self.end = Some(Instant::now() + TURN),
            }
        }
        Some(work.await)
    }

    /// Gives way to the transactions that have waited longer.
    pub async fn await_next(&mut self) {
        (self.permit, self.end) = (None, None);
        self.permit = self.sessions.acquire().await.ok();
    }
}
