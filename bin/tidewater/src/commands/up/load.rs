//! `tidewater up --load`: an open-loop traffic generator. Each reference ledger has a thread on the
//! client SDK, each PostgreSQL ledger an application, and each EVM ledger a few accounts.
//!
//! The funded accounts send transfers (80%), notices (15%) and contract calls (5%), spread evenly over
//! the lanes. Only reference ledgers exchange calls, and a third party's ledger only receives. Low
//! account numbers are the busiest. Nothing is recorded: to measure, use `tidewater bench`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use tidewater_deploy::{Faucet, Host, NetworkDir};
use tidewater_evm::Address;
use tidewater_ledger_client::{Client, Session, SessionOptions};
use tidewater_ledger_state::{
    AccountId, Action, AssetId, FastSigningKey, Payload, SendRequest, Transaction, netting,
};
use tidewater_net::Network;
use tidewater_postgres::Login;
use tidewater_protocol::{LedgerId, LedgerKind};

use super::chain_load;
use super::database_load::{self, Payment};
use crate::connection::retry;
use crate::evm_ledger::EvmAccount;
use crate::sender::is_transient;

/// The size of a reference or a notice, in bytes.
const DATA_BYTES: usize = 64;
/// The pause before a transaction is offered again to a session that is full.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// How long a ledger that has just started may take to list its accounts' nonces.
const NONCES_TIMEOUT: Duration = Duration::from_secs(120);

/// The addresses of each EVM ledger's funded accounts.
type Holders = BTreeMap<LedgerId, Vec<Address>>;

/// Starts sending `rate` messages a second, until the process ends.
pub async fn start(dir: &NetworkDir, host: &Host, rate: u32) -> Result<()> {
    let (network, client) = (dir.network(), Client::new(dir.network(), dir.dialer()));
    let references = Vec::from_iter(network.ledgers().filter(|&it| is_reference(network, it)));
    let (databases, chains) = (host.databases(), host.chains());
    let interval =
        Duration::from_secs((references.len() + databases.len() + chains.len()) as u64) / rate;
    let holders = chains.iter().map(|&id| Ok((id, dir.genesis_accounts(id)?)));
    let holders = Arc::new(holders.collect::<Result<Holders>>()?);
    for source in chains {
        let (network, holders) = (network.clone(), holders.clone());
        chain_load::start(dir, source, interval, move || {
            request(&network, &holders, source, &mut rand::rng())
        })?;
    }
    for source in databases {
        let (database, network) = (host.database(source)?.database(Login::App)?, network.clone());
        let holders = holders.clone();
        database_load::start(&database, interval, move || {
            payment(&network, &holders, source, &mut rand::rng())
        });
    }
    let read_nonces = async |ledger| {
        let read = async || client.next_nonces(ledger, funded(network, ledger) as usize).await;
        retry(NONCES_TIMEOUT, is_transient, read).await
    };
    let nonces = try_join_all(references.iter().copied().map(read_nonces)).await;
    let nonces = nonces.context("cannot read the accounts' nonces")?;
    let (session, mut events) = Session::start(network, dir.dialer(), SessionOptions::default());
    // A session stalls unless its events are read.
    tokio::spawn(async move { while events.recv().await.is_some() {} });
    for (source, nonces) in references.into_iter().zip(nonces) {
        let generator = Generator {
            network: network.clone(),
            holders: holders.clone(),
            faucet: dir.faucet()?,
            source,
            nonces,
        };
        let session = session.clone();
        thread::Builder::new()
            .name("load".into())
            .spawn(move || generator.run(&session, interval))?;
    }
    Ok(())
}

/// The traffic of one source ledger.
struct Generator {
    network: Network,
    holders: Arc<Holders>,
    faucet: Faucet,
    source: LedgerId,
    /// The next nonce of each funded account.
    nonces: Vec<u64>,
}

impl Generator {
    fn run(mut self, session: &Session, interval: Duration) {
        let mut due = Instant::now();
        loop {
            let transaction = self.next_transaction(&mut rand::rng());
            sleep(due.saturating_duration_since(Instant::now()));
            while session.submit(transaction.clone(), 0).is_err() {
                sleep(RETRY_INTERVAL);
            }
            due += interval;
        }
    }

    fn next_transaction(&mut self, rng: &mut impl Rng) -> Transaction {
        let action = Action::Send(vec![request(&self.network, &self.holders, self.source, rng)]);
        let sender = skewed_account(funded(&self.network, self.source), rng);
        let key = FastSigningKey::from_seed(self.faucet.seed(self.source, sender.0));
        let nonce = self.nonces[sender.index()];
        self.nonces[sender.index()] += 1;
        Transaction::sign(self.network.id(), self.source, sender, nonce, action, &key)
            .expect("one small message fits in a transaction")
    }
}

/// A message from a reference ledger or an EVM ledger.
fn request(
    network: &Network,
    holders: &Holders,
    source: LedgerId,
    rng: &mut impl Rng,
) -> SendRequest {
    let destination = other_ledger(network, source, rng);
    let accounts = funded(network, destination);
    let (recipient, amount) = (skewed_account(accounts, rng), rng.random_range(1..=1000));
    let asset = AssetId(rng.random_range(0..network.file().assets.len() as u16).into());
    let data = rng.random::<[u8; DATA_BYTES]>().to_vec();
    let has_calls = is_reference(network, source) && is_reference(network, destination);
    let (to, payload) = match rng.random_range(0..if has_calls { 100 } else { 95 }) {
        0..80 => (recipient, Payload::Transfer { asset, amount, reference: data.into() }),
        80..95 => (recipient, Payload::Notice { text: data.into() }),
        // The example contract's account follows the funded ones.
        _ => {
            let input = netting::declare(amount as u64, &data);
            (AccountId(accounts), Payload::Call { fuel: netting::FUEL, input })
        }
    };
    let on_chain = holders
        .get(&destination)
        .map(|it| EvmAccount { ledger: destination, address: it[to.index()] });
    SendRequest {
        destination,
        to: on_chain.map_or(to.into(), EvmAccount::in_message),
        expires_ms: None,
        payload,
    }
}

/// A transfer or a notice from a PostgreSQL ledger.
fn payment(network: &Network, holders: &Holders, source: LedgerId, rng: &mut impl Rng) -> Payment {
    let (destination, file) = (other_ledger(network, source, rng), network.file());
    let [from, to] = [source, destination].map(|it| skewed_account(funded(network, it), rng));
    let asset = &file.assets[rng.random_range(0..file.assets.len())];
    let amount = format!("{}e-{}", rng.random_range(1..=1000), asset.decimals);
    let (asset, amount) = rng.random_ratio(80, 95).then(|| (asset.name.clone(), amount)).unzip();
    let ledger = file.ledgers[destination.index()].name.clone();
    let text = Alphanumeric.sample_string(rng, DATA_BYTES);
    let to =
        holders.get(&destination).map_or(to.to_string(), |it| format!("\\x{:x}", it[to.index()]));
    [Some(from.to_string()), Some(ledger), Some(to), asset, amount, Some(text)]
}

fn other_ledger(network: &Network, source: LedgerId, rng: &mut impl Rng) -> LedgerId {
    let ledgers = network.ledgers().len() as u16;
    LedgerId((source.0 + rng.random_range(1..ledgers)) % ledgers)
}

fn is_reference(network: &Network, ledger: LedgerId) -> bool {
    network.ledger(ledger).is_some_and(|it| it.kind == LedgerKind::Reference)
}

fn funded(network: &Network, ledger: LedgerId) -> u64 {
    network.ledger(ledger).map_or(0, |info| info.accounts)
}

/// Draws one of the first `count` accounts log-uniformly, which approximates Zipf's law.
fn skewed_account(count: u64, rng: &mut impl Rng) -> AccountId {
    AccountId((((count + 1) as f64).powf(rng.random()) as u64).clamp(1, count) - 1)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tidewater_connector::replicas::DEADLINE;
    use tidewater_deploy::{Shape, Topology};

    use super::*;

    #[tokio::test]
    async fn the_load_waits_for_ledgers_that_do_not_answer_at_first() {
        let shape = Shape { ledgers: 2, replicas: 4, validators: 4, relayers: 1, accounts: 2 };
        let topology = Topology::local(shape, Ipv4Addr::LOCALHOST.into()).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("network");
        tidewater_deploy::init(&topology, &path).unwrap();
        let dir = NetworkDir::open(path).unwrap();
        // No node runs, so each read fails within its deadline.
        let ended = tokio::time::timeout(2 * DEADLINE, start(&dir, &dir.local().unwrap(), 1)).await;
        assert!(ended.is_err(), "{ended:?}");
    }
}
