//! The archive's gRPC service. It follows the ledger's own rule of who may read (docs/operating/privacy.md).

use std::sync::Arc;

use tidewater_net::{Caller, Network, ReadPolicy, Scope, async_trait};
use tidewater_protocol::{Bytes, Decode, DecodeError, Encode, Lane, MessageId};
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status};

use crate::condition::Monitor;
use crate::context::Archive;
use crate::freshness::Freshness;
use crate::pb::{self, payments_server::Payments};
use crate::store::{Reader, Store};
use crate::{Archives, Error, Query};

/// The most requests that read the store at once. The others wait, so that its writer keeps up.
const READERS: usize = 4;

pub struct Service {
    network: Network,
    policy: ReadPolicy,
    store: Store,
    freshness: Arc<Freshness>,
    monitor: Arc<Monitor>,
    readers: Arc<Semaphore>,
}

impl Service {
    pub fn new(Archive { network, store, freshness, monitor, .. }: &Archive) -> Self {
        let (policy, readers) = (network.read_policy(), Semaphore::new(READERS).into());
        Self {
            network: network.clone(),
            policy,
            store: store.clone(),
            freshness: freshness.clone(),
            monitor: monitor.clone(),
            readers,
        }
    }

    fn authorize<T>(&self, request: &Request<T>, scope: Scope) -> Result<(), Status> {
        let key = Caller::of(request).and_then(|it| it.identity);
        let (genesis, ledger) = (self.network.latest_genesis(), self.store.ledger());
        let refusal = || Status::permission_denied(scope.refusal(&genesis.register, ledger, key));
        self.policy.rights(&genesis, ledger, key).allow(scope).then_some(()).ok_or_else(refusal)
    }

    fn authorize_lane<T>(
        &self,
        request: &Request<T>,
        Lane { source, destination }: Lane,
    ) -> Result<(), Status> {
        let own = self.store.ledger();
        if (source == own) == (destination == own) {
            return Err(Status::invalid_argument("that is no lane of this archive's ledger"));
        }
        self.authorize(request, Scope::LanesWith(if source == own { destination } else { source }))
    }

    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Reader) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Status> {
        // The permit moves into the worker, so a caller that hangs up does not release it early.
        let permit = self.readers.clone().acquire_owned().await;
        let read = self.store.blocking(move |store| {
            let _permit = permit;
            read(&store.reader())
        });
        read.await.map_err(internal)
    }
}

fn internal(error: Error) -> Status {
    tracing::error!(%error, "cannot read the archive");
    Status::internal(error.to_string())
}

fn decode<T: Decode>(bytes: &Bytes) -> Result<T, Status> {
    T::from_bytes(bytes.clone()).map_err(malformed)
}

fn malformed(error: DecodeError) -> Status {
    Status::invalid_argument(error.to_string())
}

#[async_trait]
impl Payments for Service {
    async fn prove(
        &self,
        request: Request<pb::ProveRequest>,
    ) -> Result<Response<pb::ProveReply>, Status> {
        let id: MessageId = decode(&request.get_ref().message)?;
        self.authorize_lane(&request, id.lane)?;
        let (proof, receipt) =
            self.read(move |it| Ok((it.proof(id)?, it.source_receipt(id)?))).await?;
        let source_receipt = receipt.map(|it| it.to_bytes()).unwrap_or_default();
        Ok(Response::new(pb::ProveReply { proof: proof.to_bytes(), source_receipt }))
    }

    async fn runs(
        &self,
        request: Request<pb::RunsRequest>,
    ) -> Result<Response<pb::RunsReply>, Status> {
        let (lane, wanted) = decode(&request.get_ref().messages)?;
        self.authorize_lane(&request, lane)?;
        let runs = self.read(move |it| it.applied_runs(lane, wanted)).await?.to_bytes();
        Ok(Response::new(pb::RunsReply { runs }))
    }

    async fn condition(
        &self,
        _: Request<pb::ConditionRequest>,
    ) -> Result<Response<pb::ConditionReply>, Status> {
        let condition = self.monitor.condition(self.freshness.lag()).to_bytes();
        Ok(Response::new(pb::ConditionReply { condition }))
    }

    async fn search(
        &self,
        request: Request<pb::SearchRequest>,
    ) -> Result<Response<pb::SearchReply>, Status> {
        self.authorize(&request, Scope::Ledger)?;
        let query = Query::try_from(request.get_ref()).map_err(malformed)?;
        match self.freshness.has_place(&self.store, query.start).await.map_err(internal)? {
            Some(true) => {}
            Some(false) => return Err(Status::failed_precondition(Archives::STALE_BOOKMARK)),
            None => return Err(Status::unavailable("it has not read as far as that cursor yet")),
        }
        let search = |query: Query| self.read(move |it| it.search(&query));
        let mut page = search(query.clone()).await?;
        if !page.has_more && !page.is_current && self.freshness.catch_up().await {
            page = search(query.clone()).await?;
            page.is_current |= query.period.end == u64::MAX;
        }
        page.assets = self.network.latest_genesis().register.assets().into();
        Ok(Response::new(page.into()))
    }
}
