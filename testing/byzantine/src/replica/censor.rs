//! `censor`: takes whatever is submitted to it, says that all is well, and drops it.

use futures::{TryStreamExt, future::ready};
use tidewater_ledger_node::{IoHooks, Replica};
use tidewater_ledger_rpc::pb;
use tidewater_net::tonic::{Streaming, service::Routes};

use super::booth::{Clerk, Frames};
use crate::Tally;

#[derive(Clone)]
pub struct Censor(pub Tally);

impl IoHooks for Censor {
    fn routes(&self, replica: Replica) -> Routes {
        Clerk::Censor(self.clone()).serving(replica)
    }
}

impl Censor {
    /// An honest replica is silent about the transactions that it takes, too.
    pub fn swallow_transactions(
        &self,
        batches: Streaming<pb::Transactions>,
    ) -> Frames<pb::Declines> {
        let tally = self.0.clone();
        Box::pin(batches.try_filter_map(move |batch| {
            tally.withheld(batch.transactions.len() as u64);
            ready(Ok(None))
        }))
    }

    pub fn swallow_submissions(
        &self,
        requests: Streaming<pb::SubmitRequest>,
    ) -> Frames<pb::SubmitReply> {
        let tally = self.0.clone();
        Box::pin(requests.map_ok(move |pb::SubmitRequest { tag, .. }| {
            tally.withheld(1);
            pb::SubmitReply { tag, relayed: pb::SubmitResult::Taken.into(), detail: String::new() }
        }))
    }
}
