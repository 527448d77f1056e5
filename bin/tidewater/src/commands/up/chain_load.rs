//! The traffic of `tidewater up --load` from one EVM ledger: transactions of its first few accounts.

use std::time::Duration;

use anyhow::Result;
use tidewater_deploy::NetworkDir;
use tidewater_evm::{Account, Node, calls};
use tidewater_ledger_state::SendRequest;
use tidewater_protocol::LedgerId;
use tokio::time::{MissedTickBehavior, interval};

const SENDERS: u64 = 8;
/// A hundred sends a second leave most of a local chain's gas for deliveries.
const SHORTEST_PERIOD: Duration = Duration::from_millis(10);

/// Sends one request from `draw` in each `period`, until the process ends.
pub fn start(
    dir: &NetworkDir,
    ledger: LedgerId,
    period: Duration,
    draw: impl Fn() -> SendRequest + Send + 'static,
) -> Result<()> {
    let (node, faucet) = (Node::new(dir.chain_file(ledger)?)?, dir.faucet()?);
    let (gateway, funded) = (node.file().deployed()?.gateway, dir.genesis_accounts(ledger)?.len());
    let keys = (0..SENDERS).take(funded).map(|number| faucet.evm_key(ledger, number));
    let accounts = Vec::from_iter(keys.map(|key| Account::start(node.clone(), key)));
    tokio::spawn(async move {
        let mut ticks = interval(period.max(SHORTEST_PERIOD));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        for account in accounts.iter().cycle() {
            ticks.tick().await;
            // A send that the chain turns down is dropped.
            let transaction = calls::send(gateway, &draw());
            _ = account.submit(transaction).await;
        }
    });
    Ok(())
}
