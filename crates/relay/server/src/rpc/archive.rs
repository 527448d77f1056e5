//! [`ArchiveService`]: the `Archive` service of `relay.proto`.

use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use tidewater_connector::pb::{self, archive_server::Archive};
use tidewater_net::tonic::{Request, Response, Status};
use tidewater_net::{Scope, async_trait};
use tidewater_protocol::{Decode, Digest, Encode, Height};

use super::checkpoint_history::CheckpointHistory;
use super::frontend::Frontend;
use super::subscription::final_blocks;
use crate::ledger::{FinalBlock, FinalChain};

/// The `Archive` service of one replica.
pub struct ArchiveService<L: FinalChain> {
    frontend: Arc<Frontend<L>>,
    history: Arc<Mutex<CheckpointHistory>>,
}

impl<L: FinalChain> ArchiveService<L> {
    /// Creates the service, and spawns the task that feeds it on the current tokio runtime.
    pub fn start(frontend: Arc<Frontend<L>>) -> pb::archive_server::ArchiveServer<Self> {
        let history = Arc::<Mutex<CheckpointHistory>>::default();
        let (ledger, fed) = (frontend.ledger.clone(), history.clone());
        tokio::spawn(async move {
            let mut blocks = final_blocks(&ledger).await;
            while let Some(block) = blocks.next().await {
                fed.lock().on_final(block.header());
            }
        });
        pb::archive_server::ArchiveServer::new(Self { frontend, history })
    }
}

#[async_trait]
impl<L: FinalChain> Archive for ArchiveService<L> {
    async fn revisions(
        &self,
        request: Request<pb::RevisionsRequest>,
    ) -> Result<Response<pb::RevisionsReply>, Status> {
        let ledger = &self.frontend.ledger;
        let revisions = if request.get_ref().dispute.is_empty() {
            ledger.genesis().ring.revisions(ledger.id()).to_bytes()
        } else {
            let (connection, request) = self.frontend.accept(Scope::Public, request)?;
            let id = Digest::from_bytes(request.dispute)
                .map_err(|_| Status::invalid_argument("the id of a dispute has 32 bytes"))?;
            let read = self.frontend.query_host(&connection, move |host| {
                host.relay_state().revisions_of_dispute(&id).to_bytes()
            });
            read.await?.1
        };
        Ok(Response::new(pb::RevisionsReply { revisions }))
    }

    async fn checkpoint_history(
        &self,
        request: Request<pb::CheckpointHistoryRequest>,
    ) -> Result<Response<pb::CheckpointHistoryReply>, Status> {
        let (connection, request) = self.frontend.accept(Scope::Public, request)?;
        let history = self.history.clone();
        let read = connection.query(move || {
            let (digests, proof) = history.lock().since(Height(request.from_height));
            pb::CheckpointHistoryReply {
                digests: digests.to_bytes(),
                proof: proof.map(|it| it.to_bytes()),
            }
        });
        read.await.map(Response::new)
    }
}
