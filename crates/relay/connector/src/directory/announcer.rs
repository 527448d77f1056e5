//! The task with which a node tells every other one its address.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidewater_net::{Contact, Endpoint};
use tidewater_protocol::{AddressRecord, Encode, SigningKey, VerifyingKey};
use tokio::time::{sleep, timeout};
use tonic::Code;

use super::book::{AddressBook, now_ms};
use crate::pb::{AnnounceRequest, directory_client::DirectoryClient};

const CONCURRENT_CALLS: usize = 64;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause between two rounds begins at the first, and doubles up to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(4));

impl AddressBook {
    /// Announces `endpoint` under `key` to each of the `nodes` until that one has taken it, and so also
    /// to those that join later. It returns only if there is no endpoint.
    pub async fn announce(
        self,
        key: SigningKey,
        endpoint: Option<Endpoint>,
        nodes: impl Fn() -> Vec<Contact>,
    ) {
        let Some(endpoint) = endpoint else { return };
        tracing::info!(endpoint = endpoint.as_str(), "announcing this node's address");
        let (mut told, mut pause) = (BTreeSet::from([key.verifying_key()]), PAUSES.0);
        loop {
            // Each round signs anew, so that a clock which was wrong does no lasting harm.
            let (network, endpoint) = (self.0.network.id(), endpoint.as_str().into());
            let record = AddressRecord::sign(network, &key, now_ms(), endpoint).to_bytes();
            let untold = nodes().into_iter().filter(|it| !told.contains(&it.identity));
            let request = AnnounceRequest { record };
            let calls = Vec::from_iter(untold.map(|node| self.tell(node, request.clone())));
            let results = stream::iter(calls).buffer_unordered(CONCURRENT_CALLS);
            told.extend(results.collect::<Vec<_>>().await.into_iter().flatten());
            sleep(pause).await;
            pause = PAUSES.1.min(2 * pause);
        }
    }

    /// Returns the key of `node` if it has taken the record.
    async fn tell(&self, node: Contact, request: AnnounceRequest) -> Option<VerifyingKey> {
        let mut client = DirectoryClient::new(self.dialer().channel(&node));
        let result = timeout(CALL_TIMEOUT, client.announce(request)).await.ok()?;
        if let Err(status) = &result
            && status.code() == Code::FailedPrecondition
        {
            let why = format!("{:.200}", status.message());
            tracing::warn!(node = node.name, why, "this node's address record was refused");
        }
        result.ok().map(|_| node.identity)
    }
}
