//! The `Diagnostics` service, which reports a replica's health. It answers even before the replica
//! has caught up.

use tidewater_ledger_rpc::pb::{self, diagnostics_server::Diagnostics};
use tidewater_ledger_store::state_sync::Backfill;
use tidewater_net::async_trait;
use tidewater_net::tonic::{Request, Response, Status};
use tidewater_protocol::Encode;

use crate::progress::RestartRefusal;
use crate::replica::Replica;

#[async_trait]
impl Diagnostics for Replica {
    async fn condition(
        &self,
        _: Request<pb::ConditionRequest>,
    ) -> Result<Response<pb::ConditionReply>, Status> {
        let refusal = self.restart_refusal();
        let failed_views = self.pacemaker.lock().failed_views;
        let backfill = self.store().backfill();
        Ok(Response::new(pb::ConditionReply {
            awaits_validators: refusal == Some(RestartRefusal::AwaitsValidators),
            awaits_operator: refusal == Some(RestartRefusal::LostVotes),
            lost: match refusal {
                Some(RestartRefusal::Restored(proof)) => Some(proof.proof().to_bytes()),
                _ => None,
            },
            height: self.store().committed().0,
            clock_error_ms: self.clock_error_ms(),
            repairing: self.store().salvageable().is_some(),
            backfilling: self.tip().borrow().is_some() && backfill == Backfill::Unfinished,
            history_gap: backfill == Backfill::Gap,
            overloaded: self.is_overloaded(),
            leader: self.leader().into(),
            skipped_leaders: self.skipped_leaders().into_iter().map(u32::from).collect(),
            failed_views,
            voting: self.progress.is_voting(),
        }))
    }
}
