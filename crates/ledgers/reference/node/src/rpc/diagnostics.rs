//! The `Diagnostics` service, which reports a replica's health. It answers even before the replica
//! has caught up.

use tidewater_ledger_rpc::pb::{self, diagnostics_server::Diagnostics};
use tidewater_ledger_store::state_sync::Backfill;
use tidewater_net::async_trait;
use tidewater_net::tonic::{Request, Response, Status};
use tidewater_server::{report_loss, testify};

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
        let (lost, silent) = match &refusal {
            Some(RestartRefusal::Restored(lost)) => (Some(lost), [].as_slice()),
            Some(RestartRefusal::AwaitsLedgers(silent)) => (None, silent.as_slice()),
            _ => Default::default(),
        };
        Ok(Response::new(pb::ConditionReply {
            awaits_validators: refusal == Some(RestartRefusal::AwaitsValidators)
                || !silent.is_empty(),
            awaits_operator: refusal == Some(RestartRefusal::LostVotes),
            lacks_voted_block: self.progress.lacks_voted_block(),
            awaits_ledgers: silent.iter().map(|it| it.0.into()).collect(),
            height: self.store().committed().0,
            era: self.progress.position().0.0,
            clock_error_ms: self.clock_error_ms(),
            repairing: self.store().salvageable().is_some(),
            backfilling: self.tip().borrow().is_some() && backfill == Backfill::Unfinished,
            history_gap: backfill == Backfill::Gap,
            overloaded: self.is_overloaded(),
            leader: self.leader().into(),
            skipped_leaders: self.skipped_leaders().into_iter().map(u32::from).collect(),
            failed_views,
            has_current_store: self.progress.has_current_store(),
            unproven: refusal.as_ref().is_some_and(RestartRefusal::is_for_want_of_proof),
            word_is_barred: refusal == Some(RestartRefusal::Unprovable),
            is_vouched_for: self.progress.vouched_height().is_some(),
            voting: self.progress.is_voting(),
            single_copy: self.single_copy,
            awaits_peer: self.store().awaits_peer(),
            has_mirror: self.store().has_mirror(),
            ..report_loss(self, lost)
        }))
    }

    async fn witness(
        &self,
        request: Request<pb::WitnessRequest>,
    ) -> Result<Response<pb::WitnessReply>, Status> {
        Ok(Response::new(testify(self, self.progress.may_testify(), request.into_inner())))
    }
}
