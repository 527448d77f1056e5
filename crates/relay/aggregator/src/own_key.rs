//! Chooses the key with which a replica, an agent or a sealer runs (docs/operating/keys.md).
//!
//! Its operator puts the next key beside the current one, before a revision names it. The node runs with
//! whichever of the two is in its ring.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::FutureExt;
use tidewater_net::keyfile::{self, KeyError};
use tidewater_net::{Dialer, Network};
use tidewater_protocol::{LedgerId, SigningKey};
use tokio::time::sleep;

use crate::discovery::search_keys;

/// The pause between two searches of a node that waits for the revision of its key.
const SEARCH_PAUSE: Duration = Duration::from_secs(1);

/// Why a node has no key to run with.
#[derive(Debug, thiserror::Error)]
pub enum OwnKeyError {
    /// A key file is unusable.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// The file of revisions is unusable.
    #[error("cannot use {}: {}", .0.display(), .1)]
    Ring(PathBuf, io::Error),
    /// The key is retired, and there is no next one.
    #[error(
        "the key in {file} has been retired: put the key that replaced it in {file}.next",
        file = .0.display()
    )]
    Retired(PathBuf),
}

/// Returns the key at `key_file`, or the next one, whichever is a replica's of `ledger`. While only a next
/// key could become that, it waits. `None` if the only key has never been the ledger's.
///
/// It keeps the node's ring in `ring_file`, and makes `network` search for revisions through `dialer`.
pub async fn await_own_key(
    network: &Network,
    dialer: &Dialer,
    ledger: LedgerId,
    key_file: &Path,
    ring_file: &Path,
) -> Result<Option<SigningKey>, OwnKeyError> {
    let (dialer, file) = (dialer.clone(), key_file.to_owned());
    // A node that serves no strangers lists the next key as soon as it has the revision.
    let search = move |network| {
        let keys = keyfile::read_node_keys(&file).unwrap_or_default();
        search_keys(network, keys.last().into_iter().fold(dialer.clone(), Dialer::calling_as))
            .boxed()
    };
    network.search_keys_with(search.clone());
    for searches in 0.. {
        network.save_ring(ring_file).map_err(|error| OwnKeyError::Ring(ring_file.into(), error))?;
        let (keys, genesis) = (keyfile::read_node_keys(key_file)?, network.latest_genesis());
        let is_current = |key: &&SigningKey| {
            genesis.keys(ledger).is_ok_and(|it| it.replicas.contains(&key.verifying_key()))
        };
        let next = keys.last().filter(|_| keyfile::next_key_path(key_file).exists());
        if let Some(key) = keys.iter().find(is_current) {
            if next.as_ref().is_some_and(is_current)
                && let Err(error) = keyfile::promote_next_key(key_file)
            {
                tracing::warn!(%error, "the next key is in use, but stays in its own file");
            }
            return Ok(Some(key.clone()));
        }
        match (searches, next.map(SigningKey::verifying_key)) {
            (0, _) => {}
            (1, Some(key)) => {
                tracing::warn!(%key, "waiting for a revision that names the next key")
            }
            (_, Some(_)) => sleep(SEARCH_PAUSE).await,
            (_, None) if keys.iter().any(|it| genesis.has_retired(ledger, &it.verifying_key())) => {
                return Err(OwnKeyError::Retired(key_file.into()));
            }
            (_, None) => break,
        }
        search(network.clone()).await;
    }
    Ok(None)
}
