//! A ledger's limits, on which f + 1 replicas agree.

use tidewater_ledger_state::limits::LaneSummary;
use tidewater_net::pb;
use tidewater_protocol::{Decode, Height, LedgerId};

use crate::replicas::Stub;
use crate::{Client, Error};

impl Client {
    /// The positions, caps and suspense accounts of each lane into `ledger`.
    pub async fn limits(&self, ledger: LedgerId) -> Result<Vec<LaneSummary>, Error> {
        let question = |mut stub: Stub| async move {
            let reply = stub.limits(pb::LimitsRequest {}).await?.into_inner();
            Ok((Height(reply.height), Vec::from_bytes(reply.answer)?))
        };
        Ok(self.ledger(ledger)?.agree(question).await?)
    }
}
