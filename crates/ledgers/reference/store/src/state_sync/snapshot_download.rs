//! The download of a snapshot's chunks, which a later attempt can resume.

use std::time::Duration;

use futures::{StreamExt, stream};
use tidewater_protocol::Digest;

use super::peer_set::{IN_PARALLEL, PeerSet};
use super::{Manifest, Peers, Request, Response};
use crate::snapshots::SnapshotDownload;

const LOG_INTERVAL: Duration = Duration::from_secs(10);

impl SnapshotDownload {
    pub(super) fn new(manifest: Manifest) -> Self {
        Self { manifest, state: Vec::new(), chunks: 0 }
    }

    /// Fetches the missing chunks. Returns `None` once no peer supplies the next.
    pub(super) async fn complete(&mut self, sources: &PeerSet<'_, impl Peers>) -> Option<()> {
        let (height, length) = (self.manifest.height, self.manifest.length);
        let missing = self.manifest.chunks.iter().zip(0..).skip(self.chunks);
        let fetches = Vec::from_iter(missing.map(|(digest, index)| {
            let verify = move |response| match response {
                Response::Chunk(chunk) if Digest::of(&chunk) == *digest => Some(chunk),
                _ => None,
            };
            sources.fetch(Request::Chunk { height, index }, verify)
        }));
        let (mut chunks, mut log_at) =
            (stream::iter(fetches).buffered(IN_PARALLEL), Duration::ZERO);
        while let Some(chunk) = chunks.next().await {
            self.state.extend_from_slice(&chunk?);
            self.chunks += 1;
            if sources.peers.now() >= log_at {
                log_at = sources.peers.now() + LOG_INTERVAL;
                let fetched = self.state.len();
                tracing::info!(%height, fetched, length, "fetching the peers' snapshot");
            }
        }
        Some(())
    }
}
