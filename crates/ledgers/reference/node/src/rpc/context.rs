//! The state that the RPC handlers share, and their access to the ledger state and the store.
//!
//! Each read runs within its caller's [`Quota`](tidewater_net::Quota), and no two listed keys share
//! a queue.

use std::sync::Arc;

use futures::stream::BoxStream;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::LedgerState;
use tidewater_ledger_store::{Lookup, Store};
use tidewater_protocol::Height;
use tidewater_server::rpc::{Connection, Frontend, to_status};

use tidewater_net::tonic::Status;
use tokio::sync::broadcast;

use super::receipt_cache::{EventTreeCache, ProverCache};
use crate::replica::Replica;

pub type RpcResult<T> = Result<T, Status>;
pub type ReplyStream<T> = BoxStream<'static, RpcResult<T>>;

pub struct RpcState {
    pub replica: Replica,
    pub frontend: Arc<Frontend<Replica>>,
    pub trees: EventTreeCache,
    pub provers: ProverCache,
    /// The encoded frame of each new block, for the `Follow` streams.
    pub blocks: broadcast::Sender<(Height, Option<Arc<pb::FinalBlock>>)>,
}

impl RpcState {
    /// Turns a missing value into a status code, for replies that have no `Held` field.
    pub(super) fn found<T>(&self, lookup: Lookup<T>) -> RpcResult<T> {
        self.replica.found(lookup).map_err(to_status)
    }

    /// Runs `work` on a blocking thread, and charges it to the caller's quota.
    pub(super) async fn query<T: Send + 'static>(
        self: &Arc<Self>,
        connection: &Connection,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> RpcResult<T> {
        let rpc = self.clone();
        connection.query(move || work(&rpc)).await
    }

    /// Reads the store. Corruption that the read finds stops the replica.
    pub(super) fn read_store<T>(
        &self,
        ask: impl FnOnce(&Store) -> tidewater_ledger_store::Result<T>,
    ) -> RpcResult<T> {
        self.replica.read_store(ask).map_err(to_status)
    }

    /// Reads the ledger state, and delays the result until the state's height is sealed.
    pub(super) async fn read_sealed_state<T: Send + 'static>(
        self: &Arc<Self>,
        connection: &Connection,
        ask: impl FnOnce(&LedgerState) -> T + Send + 'static,
    ) -> RpcResult<(Height, T)> {
        let asked = self.query(connection, |rpc| {
            let state = rpc.replica.state();
            (state.header().height, ask(&state))
        });
        let (height, answer) = asked.await?;
        self.frontend.wait_until_final(height).await?;
        Ok((height, answer))
    }
}
