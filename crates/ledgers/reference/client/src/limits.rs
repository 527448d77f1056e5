//! A ledger's limits, on which f + 1 replicas agree.

use tidewater_connector::{pb, replicas::Stub};
use tidewater_ledger_state::limits::LaneSummary;
use tidewater_protocol::{Decode, Height, LedgerId};

use crate::{Client, Error};

impl Client {
    /// The positions, caps and suspense accounts of each lane into `ledger`.
    pub async fn limits(&self, ledger: LedgerId) -> Result<Vec<LaneSummary>, Error> {
        let question = |stub: Stub| async move {
            let reply = stub.relay().limits(pb::LimitsRequest {}).await?.into_inner();
            Ok((Height(reply.height), Vec::from_bytes(reply.answer)?))
        };
        Ok(self.ledger(ledger)?.agree(question).await?)
    }
}
