//! `starve`: gives replies that are valid but as small and late as is tolerated. It attaches
//! nothing to its checkpoints, answers each read with one message, and grants claims on a backlog
//! just fast enough that a relayer does not time out.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewater_connector::pb;
use tidewater_ledger_node::Replica;
use tidewater_ledger_node::hooks::IoHooks;
use tidewater_net::tonic::service::Routes;
use tokio::time::{Instant, sleep};

use super::ledger_service::ServiceBehaviour;
use crate::Counters;

/// Short enough to overtake an honest replica on another continent.
const READ_DELAY: Duration = Duration::from_millis(25);
/// It grants so many messages of a lane in each [`GRANT_INTERVAL`].
const GRANT: u64 = 300;
const GRANT_INTERVAL: Duration = Duration::from_millis(100);

pub struct Starve(pub Counters);

impl IoHooks for Starve {
    fn routes(&self, replica: Replica) -> Routes {
        let (counters, grants) = (self.0.clone(), Arc::default());
        ServiceBehaviour::Starver(Starver { replica: replica.clone(), counters, grants })
            .serving(replica)
    }
}

#[derive(Clone)]
pub struct Starver {
    replica: Replica,
    counters: Counters,
    /// By source: where the last grant ended, and when the next is due.
    grants: Arc<Mutex<BTreeMap<u32, (u64, Instant)>>>,
}

impl Starver {
    pub async fn narrow(&self, request: &mut pb::ReadMessagesRequest) {
        request.max_bytes = 0;
        self.counters.sent(1);
        sleep(READ_DELAY).await;
    }

    pub fn strip(&self, checkpoint: pb::CheckpointUpdate) -> pb::CheckpointUpdate {
        self.counters.withheld(1);
        let (consistency_proofs, appended, frontiers, batches) = Default::default();
        pb::CheckpointUpdate { consistency_proofs, appended, frontiers, batches, ..checkpoint }
    }

    pub fn grant(&self, pb::ClaimRequest { source, size, .. }: pb::ClaimRequest) -> pb::ClaimReply {
        let cursor = self.replica.state().header().cursors().nth(source as usize);
        let (now, mut grants) = (Instant::now(), self.grants.lock());
        let (granted, due) = grants.entry(source).or_insert((0, now));
        let start = cursor.unwrap_or(size).max(*granted);
        let end = size.min(start + GRANT);
        if now < *due || start >= end {
            self.counters.withheld(1);
            return pb::ClaimReply { granted: None };
        }
        (*granted, *due) = (end, (*due).max(now - GRANT_INTERVAL) + GRANT_INTERVAL);
        self.counters.sent(1);
        pb::ClaimReply { granted: Some(pb::Span { start, end }) }
    }
}
