//! Signs a transaction for an account, sends it, and waits until it is final.
//!
//! The nonce is the time, so commands that run at once for one account do not collide. A nonce works
//! once, so the same command with the same `--nonce` can never pay twice.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, ensure};
use tidewater_books::Action;
use tidewater_client::{Accepted, Client};
use tidewater_deploy::Site;
use tidewater_proof::{Digest, SigningKey};
use tidewater_wire::keyfile;

use crate::address::Address;
use crate::online::seconds;
use crate::place::check_ledger;

#[derive(clap::Args)]
pub struct Sender {
    /// The account that signs, as LEDGER/NUMBER
    #[arg(long, value_name = "ACCOUNT", display_order = 0)]
    pub from: Address,

    /// Its key file [default: its key in the network's faucet]
    #[arg(long, value_name = "FILE", display_order = 90)]
    key: Option<PathBuf>,

    /// The nonce to use. Repeating a command with the same one never pays twice [default: the time]
    #[arg(long, display_order = 91)]
    nonce: Option<u64>,

    /// How long to wait for each answer
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds, display_order = 92)]
    pub timeout: Duration,
}

/// A transaction that is final and took effect.
pub struct Sent {
    pub id: Digest,
    pub nonce: u64,
    pub accepted: Accepted,
}

impl Sender {
    pub async fn send(&self, site: &Site, client: &Client, action: Action) -> Result<Sent> {
        let Address { ledger, account } = self.from;
        check_ledger(site.network(), ledger)?;
        let key = match &self.key {
            Some(file) => keyfile::read_signing_key(file)?,
            None => faucet_key(site, self.from)
                .map_err(|why| anyhow!("{why}. Name the account's key with --key"))?,
        };
        let is_passing = |error: &_| matches!(error, tidewater_client::Error::Unanswered(_));
        let wallet = async || client.wallet(ledger, account, key.clone()).await;
        let mut wallet = crate::online::persist(self.timeout, is_passing, wallet).await?;
        let nonce = self.nonce.unwrap_or(SystemTime::UNIX_EPOCH.elapsed()?.as_micros().try_into()?);
        wallet.nonce = nonce;
        let transaction = wallet.sign(action)?;
        let id = transaction.id();
        let undecided = |_| {
            anyhow!(
                "ledger {ledger} has not finalized the transaction in {:?}, and still may. To see why, \
                 run `tidewater status {id}`. To see it through, repeat the command with --nonce {nonce}: that never pays twice",
                self.timeout
            )
        };
        let accepted = tokio::time::timeout(self.timeout, client.send(transaction));
        Ok(Sent { id, nonce, accepted: accepted.await.map_err(undecided)?? })
    }
}

/// The key of a genesis account.
pub fn faucet_key(site: &Site, Address { ledger, account }: Address) -> Result<SigningKey> {
    let funded = site.network().ledger(ledger).map_or(0, |info| info.accounts);
    ensure!(account.0 < funded, "the faucet has keys only for accounts below {funded}");
    Ok(site.faucet()?.key(ledger, account.0))
}
