//! Finds and runs anvil, Foundry's chain for development.
//!
//! anvil keeps its chain in memory, and saves it only when it is asked to stop. A start takes the
//! saved file away, so a chain that was killed cannot go on from blocks that are not its newest.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use alloy::primitives::U64;
use serde::de::IgnoredAny;
use serde_json::json;
use tidewater_protocol::LedgerId;

use crate::chain_file::{ChainFile, Finality};
use crate::error::{Error, Result};
use crate::node::Node;

/// The chain id of ledger 0, which is anvil's default.
const FIRST_CHAIN_ID: u64 = 31_337;
const BLOCK_GAS: u64 = 30_000_000;
/// A queued block that has just missed the first of these comes before the second.
const BARRIER_BLOCKS: u64 = 2;
const SAVED_FILE: &str = "saved.json";
const LOADED_FILE: &str = "loaded.json";
/// Gas is free, as on most permissioned chains. No web page may call the node.
/// By default anvil also saves each minute, and a chain that was killed would go on from there.
const FLAGS: &str = "--hardfork prague --base-fee 0 --gas-price 0 --no-priority-fee --accounts 0 \
                     --order fifo --prune-history 32 --no-cors --threads 4 --quiet \
                     --state-interval 1000000000";

/// An installation of anvil.
pub struct Anvil {
    program: PathBuf,
}

impl Anvil {
    /// Takes the program that `TIDEWATER_ANVIL` names, or else looks in `PATH`.
    pub fn find() -> Result<Self> {
        let path = env::var_os("PATH").unwrap_or_default();
        let candidates = match env::var_os("TIDEWATER_ANVIL") {
            Some(program) => vec![program.into()],
            None => Vec::from_iter(env::split_paths(&path).map(|it| it.join("anvil"))),
        };
        let found = candidates.into_iter().find(|it: &PathBuf| it.is_file());
        found.map(|it| Self { program: behind_npm_launcher(&it).unwrap_or(it) }).ok_or_else(|| {
            let advice = "anvil, which runs a local EVM chain, is not installed: run \
                          `npm install --global @foundry-rs/anvil`, or set TIDEWATER_ANVIL to its path";
            Error::Invalid(advice.into())
        })
    }

    /// The chain file of a local chain for `ledger` that listens on `address`.
    pub fn chain_file(ledger: LedgerId, address: SocketAddr) -> ChainFile {
        ChainFile {
            finality: Finality::Latest,
            max_transaction_gas: BLOCK_GAS,
            max_transaction_bytes: 512 << 10,
            ..ChainFile::new(format!("http://{address}"), FIRST_CHAIN_ID + u64::from(ledger.0))
        }
    }

    /// The command that runs a new chain, which mines each transaction at once.
    pub fn create(&self, ledger: LedgerId, address: SocketAddr, data: &Path) -> Command {
        let chain_id = Self::chain_file(ledger, address).chain_id;
        let mut command = Command::new(&self.program);
        command.args(FLAGS.split_whitespace()).arg("--dump-state").arg(data.join(SAVED_FILE));
        command.args(["--chain-id", &chain_id.to_string(), "--gas-limit", &BLOCK_GAS.to_string()]);
        command.args(["--host", &address.ip().to_string(), "--port", &address.port().to_string()]);
        command
    }

    /// The command that continues the chain that is saved in `data`, with a block each second.
    pub fn resume(&self, ledger: LedgerId, address: SocketAddr, data: &Path) -> Result<Command> {
        Self::check_saved(data)?;
        let (saved, loaded) = (data.join(SAVED_FILE), data.join(LOADED_FILE));
        tidewater_net::durable_file::rename(&saved, &loaded).map_err(Error::file(&saved))?;
        let mut command = self.create(ledger, address, data);
        command.args(["--block-time", "1", "--load-state"]).arg(loaded);
        Ok(command)
    }

    /// Makes the chain at `address` mine no more, and returns once no block is in progress.
    ///
    /// anvil goes on mining while it saves, and would save a block's state without that block.
    pub async fn stop_mining(ledger: LedgerId, address: SocketAddr) -> Result<()> {
        let node = Node::connect(Self::chain_file(ledger, address)).await?;
        node.request::<IgnoredAny>("evm_setIntervalMining", json!([0])).await?;
        // Blocks are mined one at a time, so one that is asked for waits for the one in progress.
        // A slow chain has more of them queued, which show as heights that nobody asked for.
        let height = || node.request::<U64>("eth_blockNumber", json!([]));
        loop {
            let before = height().await?;
            node.request::<IgnoredAny>("anvil_mine", json!([U64::from(BARRIER_BLOCKS)])).await?;
            if height().await? == before + U64::from(BARRIER_BLOCKS) {
                return Ok(());
            }
        }
    }

    /// Fails unless the chain in `data` was saved when it last stopped, and syncs it.
    pub fn check_saved(data: &Path) -> Result<()> {
        fs::File::open(data.join(SAVED_FILE)).and_then(|it| it.sync_all()).map_err(|cause| {
            Error::Invalid(format!(
                "the local chain in {} was not saved ({cause}). anvil saves its blocks only when it is \
                 stopped in order, and a chain cannot be restored: start again with `tidewater up --fresh`",
                data.display()
            ))
        })
    }
}

/// The native program that `launcher` runs, if that is npm's script. The script would not wait for
/// anvil to save its chain.
fn behind_npm_launcher(launcher: &Path) -> Option<PathBuf> {
    let script = launcher.canonicalize().ok().filter(|it| it.ends_with("bin.mjs"))?;
    let scopes = ["node_modules/@foundry-rs", ".."].map(|it| script.with_file_name(it));
    let packages = scopes.into_iter().flat_map(fs::read_dir).flatten().flatten();
    packages.map(|it| it.path().join("bin/anvil")).find(|it| it.is_file())
}
