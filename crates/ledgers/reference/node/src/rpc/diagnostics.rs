//! The `Diagnostics` service: what is wrong with this replica. It answers before the replica has
//! caught up, which is when an operator most needs it.

use tidewater_ledger_rpc::pb::{self, diagnostics_server::Diagnostics};
use tidewater_net::async_trait;
use tidewater_net::tonic::{Request, Response, Status};
use tidewater_protocol::{Encode, VerifiedHeader};

use crate::Replica;

/// Why a replica does not vote, although it has all that its peers have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestartRefusal {
    /// Too few validators have confirmed that its data is current.
    AwaitsValidators,
    /// The ledger once made this header final, and no running replica has it.
    Restored(VerifiedHeader),
}

impl Replica {
    /// Why this replica refuses to restart its ledger, if it does.
    pub fn hold(&self) -> Option<RestartRefusal> {
        self.node.progress.lock().hold.clone()
    }

    /// How far this machine's clock is ahead of the validators', if by more than the allowed skew.
    pub fn clock_error_ms(&self) -> i64 {
        self.node.clock_correction_ms().saturating_neg()
    }
}

#[async_trait]
impl Diagnostics for Replica {
    async fn condition(
        &self,
        _: Request<pb::ConditionRequest>,
    ) -> Result<Response<pb::ConditionReply>, Status> {
        let hold = self.hold();
        let failed_views = self.node.pacemaker.lock().failed_views;
        Ok(Response::new(pb::ConditionReply {
            awaits_validators: hold == Some(RestartRefusal::AwaitsValidators),
            lost: match hold {
                Some(RestartRefusal::Restored(proof)) => Some(proof.proof().to_bytes()),
                _ => None,
            },
            height: self.store().committed().0,
            clock_error_ms: self.clock_error_ms(),
            repairing: self.store().salvageable().is_some(),
            overloaded: self.is_overloaded(),
            leader: self.leader().into(),
            skipped_leaders: self.skipped_leaders().into_iter().map(u32::from).collect(),
            failed_views,
            voting: self.node.is_voting(),
        }))
    }
}
