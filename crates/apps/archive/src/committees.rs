//! Verifies certificates, and stores once the chain that leads from genesis to each of their committees.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_aggregator::anchored_genesis;
use tidewater_ledger_client::Client;
use tidewater_net::Network;
use tidewater_protocol::{Certificate, Chain, Checkpoint, EpochState};

use crate::Error;
use crate::store::{CommitteeId, Store};

/// How long after a failed search for a committee's chain the next one begins. Just after a change, a
/// search fails only because it has not reached this process or a replica yet.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

/// The committees whose certificates this process has met.
pub struct Committees {
    network: Network,
    client: Client,
    store: Store,
    /// Each with its verified state, or else with the time at which no ledger showed its chain.
    known: Mutex<BTreeMap<CommitteeId, Result<EpochState, Instant>>>,
}

impl Committees {
    pub fn new(network: &Network, client: &Client, store: &Store) -> Self {
        let (network, client, store) = (network.clone(), client.clone(), store.clone());
        Self { network, client, store, known: Mutex::default() }
    }

    /// Whether `certificate` is valid. `None` if no ledger shows the committee that it names.
    pub async fn is_valid(&self, certificate: &Certificate) -> Result<Option<bool>, Error> {
        let (checkpoint, id) = (&certificate.checkpoint, CommitteeId::of(&certificate.checkpoint));
        let known = self.known.lock().get(&id).cloned();
        let state = match known {
            Some(Err(searched)) if searched.elapsed() < SEARCH_INTERVAL => Err(searched),
            Some(Ok(state)) => Ok(state),
            _ => {
                let found = self.find(checkpoint).await?.ok_or_else(Instant::now);
                let mut known = self.known.lock();
                // A Byzantine replica can name any number of committees.
                known.retain(|_, it| !it.as_ref().is_err_and(|at| at.elapsed() >= SEARCH_INTERVAL));
                known.insert(id, found.clone());
                found
            }
        };
        Ok(state.ok().map(|it| it.verify_certificate(certificate).is_ok()))
    }

    /// Has [`find_missing`](Self::find_missing) look for the committee of a `certificate` that is stored
    /// without its chain. On a quiet lane no later certificate would.
    pub async fn find_later(&self, certificate: &Certificate) -> Result<(), Error> {
        let certificate = certificate.clone();
        let write = move |store: &Store| {
            let mut writer = store.writer();
            writer.add_unchained(&certificate);
            writer.commit()
        };
        self.store.blocking(write).await
    }

    /// Looks for the chains that stored certificates still lack.
    pub async fn find_missing(&self) -> Result<(), Error> {
        for certificate in self.store.blocking(|it| it.reader().unchained()).await? {
            self.is_valid(&certificate).await?;
        }
        Ok(())
    }

    /// Looks in the store, then asks the checkpoint's source, and then this ledger, which has followed it.
    async fn find(&self, checkpoint: &Checkpoint) -> Result<Option<EpochState>, Error> {
        let id = CommitteeId::of(checkpoint);
        let verified = |known: Chain| {
            let (chain, genesis) =
                (known.leading_to(checkpoint)?, anchored_genesis(&self.network.latest()));
            let state = EpochState::from_chain(&genesis, checkpoint.source, &chain).ok()?;
            (state.committee().digest() == checkpoint.committee).then_some((state, chain))
        };
        let stored = self.store.blocking(move |it| it.reader().chain(id)).await?;
        if let Some((state, _)) = stored.and_then(verified) {
            return Ok(Some(state));
        }
        let mut found = self.client.chain_to(checkpoint).await.ok().and_then(verified);
        if found.is_none() && checkpoint.source != self.store.ledger() {
            found = verified(self.client.followed_chain(self.store.ledger(), checkpoint).await?);
        }
        let Some((state, chain)) = found else {
            let Checkpoint { source, epoch, .. } = checkpoint;
            tracing::warn!(%source, %epoch, "no ledger shows the handovers to this committee, so its messages cannot be proved yet");
            return Ok(None);
        };
        let write = move |store: &Store| {
            let mut writer = store.writer();
            writer.add_chain(id, &chain);
            writer.commit()
        };
        self.store.blocking(write).await.map(|()| Some(state))
    }
}
