//! The ledger's limits. The answers carry no proof, only their height.

use std::sync::Arc;

use tidewater_ledger_rpc::pb;
use tidewater_protocol::Encode;

use super::{Answer, Connection, RpcState};

impl RpcState {
    pub(super) async fn limits(self: &Arc<Self>, visitor: &Connection) -> Answer<pb::LimitsReply> {
        let asked = self.settled(visitor, |books| books.limit_summaries().to_bytes());
        let (height, answer) = asked.await?;
        Ok(pb::LimitsReply { height: height.0, answer })
    }
}
