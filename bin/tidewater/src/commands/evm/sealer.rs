//! `tidewater evm sealer`: runs one of an EVM ledger's sealers, and its courier. It exits only on an
//! error that the operator must mend.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_cli::block_on_threads;
use tidewater_connector::AddressBook;
use tidewater_evm::calls::CERTIFICATE_GAS;
use tidewater_evm::{AccountKey, ChainFile, Error, Node};
use tidewater_evm_sealer::{Config, Courier, RpcChain};
use tidewater_net::{Dialer, Network, durable_file, keyfile};
use tidewater_protocol::SigningKey;

const THREADS: usize = 2;
const STORE_FILE: &str = "sealer.store";
const ADDRESSES_FILE: &str = "courier.addresses";
/// How often the courier looks for a new key of the sealer.
const KEY_INTERVAL: Duration = Duration::from_secs(1);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// The sealer's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(Args { config }: &Args) -> Result<()> {
    let config = Config::load(config).with_context(|| config.display().to_string())?;
    let file = ChainFile::load(&config.evm.chain)?;
    file.deployed().with_context(|| config.evm.chain.display().to_string())?;
    let key = AccountKey::read(&config.evm.account_key)?;
    let courier_key = config.evm.courier_key.as_deref().map(AccountKey::read).transpose()?;
    ensure!(
        courier_key.as_ref().is_none_or(|it| it.address() != key.address()),
        "the courier needs an account of its own, so that no vote waits behind a delivery"
    );
    durable_file::create_folder(&config.data).with_context(|| config.data.display().to_string())?;
    block_on_threads(THREADS, async {
        let node = await_node(file).await?;
        for account in courier_key.iter().chain([&key]).map(AccountKey::address) {
            // It can still sign headers, and goes on by itself once the account is funded.
            if let Err(error) = node.check_gas(account, CERTIFICATE_GAS).await {
                tracing::error!("{error}");
            }
        }
        let deliver = async {
            let Some(key) = courier_key else { return std::future::pending().await };
            run_courier(&config, &node, key).await
        };
        let chain = Arc::new(RpcChain::new(node.clone(), Some(key))?);
        let store = config.data.join(STORE_FILE);
        tokio::select! {
            halted = tidewater_agent::sealer::run(&config.node, &store, chain.clone()) => match halted? {},
            never = chain.drive_to_finality() => match never {},
            ended = deliver => match ended? {},
        }
    })
}

/// Waits until the node answers, and fails if it is on another chain.
async fn await_node(file: ChainFile) -> Result<Node> {
    let (node, mut has_warned) = (Node::new(file)?, false);
    loop {
        match node.check_chain().await {
            Ok(()) => return Ok(node),
            Err(error @ Error::WrongChain { .. }) => return Err(error.into()),
            Err(error) if !std::mem::replace(&mut has_warned, true) => tracing::warn!("{error}"),
            Err(_) => {}
        }
        tokio::time::sleep(RECONNECT_INTERVAL).await;
    }
}

/// Runs a courier with the sealer's current key, which a revision replaces in its file.
async fn run_courier(config: &Config, node: &Node, key: AccountKey) -> Result<Infallible> {
    let read = || keyfile::read_signing_key(&config.node.key).ok();
    loop {
        if let Some(identity) = read() {
            let replaced = async {
                while read().is_none_or(|it| it.verifying_key() == identity.verifying_key()) {
                    tokio::time::sleep(KEY_INTERVAL).await;
                }
            };
            tokio::select! {
                ended = courier(config, &identity, node.clone(), key.clone())?.run() => match ended? {},
                () = replaced => continue,
            }
        }
        tokio::time::sleep(KEY_INTERVAL).await;
    }
}

fn courier(
    Config { node: config, data, .. }: &Config,
    identity: &SigningKey,
    node: Node,
    key: AccountKey,
) -> Result<Courier> {
    let network = Network::load(&config.network)?;
    let dialer = Dialer::new(identity).through(config.proxy.clone()).with_addresses_of(&network);
    let dialer = AddressBook::of_client(&network, dialer, data.join(ADDRESSES_FILE)).dialer();
    Ok(Courier {
        network,
        ledger: config.ledger,
        dialer,
        node,
        key,
        sealer: Some(identity.verifying_key()),
    })
}
