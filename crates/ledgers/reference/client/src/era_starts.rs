//! Reads where each era of a ledger began on one of its lanes.

use tidewater_connector::replicas::{Replicas, Stub};
use tidewater_connector::{LedgerError, pb};
use tidewater_protocol::{Decode, Era, Height, LedgerId, TreeHead};

/// The head of the lane to `destination` at the start of each era but the first, as f + 1 `replicas` report it.
pub async fn era_starts(
    replicas: &Replicas,
    destination: LedgerId,
) -> Result<Vec<(Era, TreeHead)>, LedgerError> {
    let era_starts_of = Some(destination.0.into());
    let request_fn = |stub: Stub| async move {
        let request = pb::LimitsRequest { era_starts_of, ..Default::default() };
        let reply = stub.relay().limits(request).await?.into_inner();
        Ok((Height(reply.height), Vec::from_bytes(reply.answer)?))
    };
    replicas.agree(request_fn).await
}
