//! Stops a store at its first failure, and tells the next start which copy to repair.

use std::path::{Path, PathBuf};

use tidewater_net::durable_file;
use tokio::sync::watch;

use super::StoreError;

/// The empty files that mark a copy as damaged. Each goes with its folder, when that is replaced.
pub const INDEX_DAMAGED: &str = "index/damaged";
pub const LOG_DAMAGED: &str = "log/damaged";

pub struct Alarm {
    store: PathBuf,
    first_failure: watch::Sender<Option<String>>,
}

impl Alarm {
    pub fn new(store: &Path) -> Self {
        Self { store: store.into(), first_failure: watch::Sender::new(None) }
    }

    /// Stops the store because of `error`, which it returns.
    pub fn raise(&self, error: StoreError) -> StoreError {
        mark(&self.store, &error);
        self.first_failure.send_modify(|it| _ = it.get_or_insert_with(|| error.to_string()));
        error
    }

    pub fn raise_for_read(&self, error: lsm_tree::Error) -> StoreError {
        self.raise(StoreError::of_index(&self.store)(error))
    }

    pub fn check(&self) -> Result<(), StoreError> {
        self.first_failure.borrow().clone().map_or(Ok(()), |it| Err(StoreError::Stopped(it)))
    }

    pub async fn raised(&self) -> StoreError {
        let mut failure = self.first_failure.subscribe();
        let text = failure.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        StoreError::Stopped(text.unwrap_or_default())
    }
}

/// Marks the copy that `error` has shown to be damaged, if any.
pub fn mark(store: &Path, error: &StoreError) {
    let marker = match error {
        StoreError::IndexDamaged(_) => INDEX_DAMAGED,
        StoreError::LogDamaged(_) => LOG_DAMAGED,
        _ => return,
    };
    if let Err(error) = durable_file::create(&store.join(marker), b"") {
        tracing::error!(%error, marker, "cannot mark the damage for the next start");
    }
}
