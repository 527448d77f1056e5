//! `censor`: accepts whatever is submitted to it, and drops it.

use futures::{TryStreamExt, future::ready};
use tidewater_ledger_node::Replica;
use tidewater_ledger_node::hooks::IoHooks;
use tidewater_ledger_rpc::pb;
use tidewater_net::tonic::{Streaming, service::Routes};

use super::ledger_service::{Frames, ServiceBehaviour};
use crate::Counters;

#[derive(Clone)]
pub struct Censor(pub Counters);

impl IoHooks for Censor {
    fn routes(&self, replica: Replica) -> Routes {
        ServiceBehaviour::Censor(self.clone()).serving(replica)
    }
}

impl Censor {
    /// An honest replica is silent about the transactions that it takes, too.
    pub fn swallow_transactions(
        &self,
        batches: Streaming<pb::Transactions>,
    ) -> Frames<pb::Declines> {
        let counters = self.0.clone();
        Box::pin(batches.try_filter_map(move |batch| {
            counters.withheld(batch.transactions.len() as u64);
            ready(Ok(None))
        }))
    }

    pub fn swallow_submissions(
        &self,
        requests: Streaming<pb::SubmitRequest>,
    ) -> Frames<pb::SubmitReply> {
        let counters = self.0.clone();
        Box::pin(requests.map_ok(move |pb::SubmitRequest { tag, .. }| {
            counters.withheld(1);
            pb::SubmitReply {
                tag,
                result: pb::SubmitResult::Accepted.into(),
                detail: String::new(),
            }
        }))
    }
}
