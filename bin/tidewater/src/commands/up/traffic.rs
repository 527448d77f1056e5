//! `--load`: a scenario's default traffic at one rate, unrecorded, for as long as the network is up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tidewater_deploy::NetworkDir;
use tidewater_harness::load::{Load, NextNonces, Options};
use tidewater_harness::scenario::Scenario;
use tidewater_harness::seed::Seed;

const A_YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
const HEAD_START: Duration = Duration::from_secs(1);

pub async fn start(site: &NetworkDir, rate: u32) -> Result<Load> {
    let ledgers = &site.network().description().ledgers;
    let accounts: u64 = ledgers.iter().map(|ledger| ledger.accounts).sum();
    let mut scenario: Scenario = format!(
        "network.ledgers = {}
         traffic.accounts = {accounts}
         phase = [{{ name = 'up', seconds = 1, rate = {rate} }}]",
        ledgers.len(),
    )
    .parse()?;
    scenario.phases[0].length = A_YEAR;

    let faucet = site.faucet()?;
    let keyring = Arc::new(move |ledger, account| faucet.seed(ledger, account));
    let options = Options { record: false, ..Options::new(Seed::fresh()) };
    let nonces = NextNonces::read(site).await?;
    Load::resume(site, keyring, &scenario, options, Instant::now() + HEAD_START, nonces)
}
