//! Reads a ledger's limits, as f + 1 replicas report them.

use tidewater_connector::{pb, replicas::Stub};
use tidewater_ledger_state::limits::LaneSummary;
use tidewater_protocol::{Decode, Height, LedgerId};

use crate::{Client, Error};

impl Client {
    /// Returns the positions, caps and suspense accounts of each lane into `ledger`.
    pub async fn limits(&self, ledger: LedgerId) -> Result<Vec<LaneSummary>, Error> {
        let request_fn = |stub: Stub| async move {
            let reply = stub.relay().limits(pb::LimitsRequest {}).await?.into_inner();
            Ok((Height(reply.height), Vec::from_bytes(reply.answer)?))
        };
        Ok(self.ledger(ledger)?.agree(request_fn).await?)
    }
}
