//! The proof that a pay-out needs if a closing made its claim (docs/operating/leaving.md).

use std::time::Duration;

use anyhow::{Context, Result, bail};
use tidewater_connector::LedgerError;
use tidewater_deploy::NetworkDir;
use tidewater_ledger_client::{Client, ClosedTransfer, Error};
use tidewater_ledger_state::limits::Cause;
use tidewater_protocol::{Bytes, Encode, Lane, LimitChange, MessageId};

use super::claims;
use crate::connection::retry;
use crate::governance::GovernanceClient;
use crate::names;
use crate::sender::is_transient;

/// How long the other ledger has to answer. It is usually dead.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

/// The proof for an order that makes `change` on `lane`, which is empty if it needs none.
pub(super) async fn proof(
    dir: &NetworkDir,
    client: &Client,
    lane: Lane,
    change: &LimitChange,
    timeout: Duration,
) -> Result<Bytes> {
    let LimitChange::PayOut { claim, .. } = *change else { return Ok(Bytes::new()) };
    let Cause::Closed(sequence) = claims::find(client, lane, claim, timeout).await?.cause else {
        return Ok(Bytes::new());
    };
    let [peer, own] = [lane.source, lane.destination].map(names::ledger);
    let chain = GovernanceClient::of(dir).chain().await?;
    if chain.current().is_gone(lane.source) {
        // The mark counts once the claim's ledger has handed over to a committee that has it.
        let has_mark = async || {
            let epoch = client.newest(lane.destination).await?.header().epoch.min(chain.epoch());
            let is_marked = chain.committee(epoch).is_some_and(|it| it.is_gone(lane.source));
            is_marked.then_some(()).ok_or(Error::Ledger(LedgerError::NotYet))
        };
        return retry(timeout, is_transient, has_mark).await.map(|()| Bytes::new()).with_context(
            || format!("ledger {own} has yet to learn that {peer} is gone, so nothing was signed"),
        );
    }
    let transfer = MessageId { lane: lane.reverse(), sequence };
    match retry(ANSWER_TIMEOUT, is_transient, async || client.closed_transfer(transfer).await).await
    {
        Ok(ClosedTransfer::Undelivered(proof)) => Ok(proof.to_bytes()),
        Ok(ClosedTransfer::Delivered) => bail!(
            "ledger {peer} has credited that transfer, so nothing was signed. Dismiss claim {claim}"
        ),
        Ok(ClosedTransfer::Pending) => bail!(
            "ledger {peer} can still credit that transfer, so nothing was signed. First its governors run `tidewater limits close {own}/{peer}`, or the committee marks it as gone"
        ),
        Ok(ClosedTransfer::Unclear) => bail!(
            "cannot tell whether ledger {peer} has credited that transfer, so nothing was signed. After a recovery or a forgery on the lane, or once {peer} has pruned its messages, the claim can be paid only once {peer} is marked as gone"
        ),
        Err(error) => bail!(
            "ledger {peer} may credit that transfer if it runs again, so nothing was signed. If it is dead, first have it marked as gone, with `tidewater committee propose gone.toml --gone {peer}`. It was asked, and: {error}"
        ),
    }
}
