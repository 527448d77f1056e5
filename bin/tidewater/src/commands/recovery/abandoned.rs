//! Detects a restore from a backup that an earlier restore had abandoned (protocol.md, section 6,
//! "After a restore").

use anyhow::{Result, ensure};
use tidewater_ledger_client::Client;
use tidewater_protocol::Lane;

use super::SigningArgs;
use crate::connection::retry;
use crate::names;
use crate::sender::is_transient;

/// Fails if the source of `lane` waits for a reconciliation, and its backup has messages whose numbers
/// a later era used again. If that is overridden, it returns a warning to show.
pub async fn check(lane: Lane, signing: &SigningArgs, client: &Client) -> Result<String> {
    let read = async || {
        let loss = client.lane_limits(lane.reverse()).await?.and_then(|it| it.loss);
        let Some(loss) = loss else { return Ok(None) };
        Ok(client.era_log(lane).await?.abandoned_by(&loss))
    };
    let Some(era) = retry(signing.wait.timeout, is_transient, read).await? else {
        return Ok(String::new());
    };
    let [source, destination] = [lane.source, lane.destination].map(names::ledger);
    let why = format!(
        "ledger {source}'s backup has messages that its era {era} had abandoned. Ledger {destination} could credit them a second time, and payments of that era would be debited from nobody"
    );
    ensure!(
        signing.overriding.is_given,
        "{why}. Restore ledger {source} again, from a backup of era {era} or later, or from the one with which that era began. If none is left, add --override, and settle the difference that `tidewater positions` then shows"
    );
    Ok(format!("Overridden: {why}.\n"))
}
