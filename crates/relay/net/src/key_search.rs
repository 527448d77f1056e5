//! How a process finds revisions of a ledger's keys that it has missed, and keeps those that it knows.
//!
//! A connection that meets an unknown key, or a header of a later revision, is only a hint. It starts a
//! search, which verifies whatever it finds. Anybody can give such hints, so searches back off.
//! A replica that has also moved gives no hint, since its address is announced under its new key.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, Shared};
use tidewater_protocol::KeyRing;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

use crate::{Network, checksummed_file, durable_file};

const FILE_VERSION: u16 = 1;
/// The pause after a search begins at this, and doubles while searches follow each other.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// The pause before a search for a replica that was never reached begins at this, and doubles.
const FIRST_SILENCE: Duration = Duration::from_secs(8);
const LONGEST_SILENCE: Duration = Duration::from_secs(64);
/// How long a call waits for a search before it fails.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

impl Network {
    /// Sets how this process searches for revisions: `search` passes those that it has verified to
    /// [`revise`](Self::revise).
    pub fn search_keys_with(
        &self,
        search: impl Fn(Self) -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) {
        self.key_search.lock().search = Some(Box::new(search));
    }

    /// Starts a search for revisions, unless one runs or has ended a short while ago.
    pub fn doubt_keys(&self) {
        let (now, state) = (Instant::now(), &mut *self.key_search.lock());
        let (Some(search), Ok(runtime)) = (&state.search, Handle::try_current()) else { return };
        if state.running.is_some() || state.ended.is_some_and(|then| now < then + state.pause) {
            return;
        }
        let is_repeated = state.ended.is_some_and(|then| now < then + 2 * LONGEST_PAUSE);
        state.pause = if is_repeated { LONGEST_PAUSE.min(2 * state.pause) } else { FIRST_PAUSE };
        let end = SearchEnd { network: self.clone(), ring: self.latest_genesis().ring.clone() };
        let task = runtime.spawn(search(self.clone()).map(move |()| drop(end)));
        state.running = Some(task.map(drop).boxed().shared());
    }

    /// Records that a replica which was never reached has failed to answer again, and searches now and
    /// then. It is usually just down, so these searches do not add to the back-off of true hints.
    pub(crate) fn on_unreached_replica(&self) {
        let (now, state) = (Instant::now(), &mut *self.key_search.lock());
        let (Some(search), Ok(runtime)) = (&state.search, Handle::try_current()) else { return };
        let (due, pause) = state.after_silence.get_or_insert((now + FIRST_SILENCE, FIRST_SILENCE));
        if now >= *due {
            *pause = LONGEST_SILENCE.min(2 * *pause);
            *due = now + *pause;
            runtime.spawn(timeout(*pause, search(self.clone())));
        }
    }

    /// Waits briefly, if a search runs, until it has found something or has ended.
    pub async fn await_key_search(&self) {
        let running: Option<Shared<_>> = self.key_search.lock().running.clone();
        let Some(running) = running else { return };
        let known = self.latest();
        let grown = std::pin::pin!(known.await_growth());
        _ = timeout(LONGEST_WAIT, futures::future::select(running, grown)).await;
    }

    /// Where commands keep the revisions that they have verified, beside the network file.
    pub fn ring_path(&self) -> Option<PathBuf> {
        Some(self.anchor_path()?.with_extension("revisions"))
    }

    /// Takes the revisions that [`save_ring`](Self::save_ring) has kept in `file`. Returns them all, even
    /// those of ledgers that this process does not know yet.
    pub fn load_ring(&self, file: &Path) -> io::Result<KeyRing> {
        let ring = checksummed_file::read(file, FILE_VERSION)?.unwrap_or_default();
        self.revise(&ring);
        Ok(ring)
    }

    /// Keeps this process's revisions in `file`, if that lacks any.
    pub fn save_ring(&self, file: &Path) -> io::Result<()> {
        let (kept, ring) = (self.load_ring(file)?, &self.latest_genesis().ring);
        if ring.lists().all(|(ledger, _)| ring.number(ledger) <= kept.number(ledger)) {
            return Ok(());
        }
        // A replica that has lost its disk finds its keys before it has a folder.
        file.parent()
            .filter(|it| *it != Path::new(""))
            .map(durable_file::create_folder)
            .transpose()?;
        durable_file::create_public(file, &checksummed_file::encode(FILE_VERSION, ring))
    }
}

/// Records the end of a search when it is dropped, which a runtime that shuts down does too.
struct SearchEnd {
    network: Network,
    /// The ring before the search.
    ring: KeyRing,
}

impl Drop for SearchEnd {
    fn drop(&mut self) {
        let was_in_vain = self.network.latest_genesis().ring == self.ring;
        let mut state = self.network.key_search.lock();
        (state.running, state.ended) = (None, was_in_vain.then(Instant::now));
    }
}
