//! Reads what a restored ledger has recorded of its lost transfers.

use tidewater_connector::{
    LedgerError, pb,
    replicas::{Replicas, Stub},
};
use tidewater_ledger_state::LostTransfersPage;
use tidewater_net::MAX_FRAME;
use tidewater_protocol::{Decode, Height, LedgerId};

/// Returns a page of the transfers with `other` that a restore has lost, as f + 1 replicas report it.
pub async fn lost_transfers(
    replicas: &Replicas,
    other: LedgerId,
    first_transfer: u64,
) -> Result<LostTransfersPage, LedgerError> {
    let lost_transfers_of = Some(other.0.into());
    let request_fn = |stub: Stub| async move {
        let request = pb::LimitsRequest { lost_transfers_of, first_transfer, ..Default::default() };
        let mut stub = stub.max_decoding_message_size(MAX_FRAME).relay();
        let reply = stub.limits(request).await?.into_inner();
        Ok((Height(reply.height), LostTransfersPage::from_bytes(reply.answer)?))
    };
    replicas.agree(request_fn).await
}
