//! `tidewater evm deploy`: puts a ledger's contracts on a chain, and writes their place into the
//! directory's chain files. The network need not be running.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_cli::{Output, block_on};
use tidewater_deploy::NetworkDir;
use tidewater_evm::{AccountKey, Address, ChainFile, DeployOptions, Node};
use tidewater_net::NodeName;
use tidewater_protocol::{AssetId, LedgerId, Register};

use crate::network_dir::NetworkDirArg;
use crate::table::comma_separated;
use crate::{evm_ledger, names};

#[derive(clap::Args)]
pub struct Args {
    /// The ledger's name, or its number, which one that has yet to join needs
    ledger: String,

    /// The key of the account that pays the gas. It has no power afterwards
    #[arg(long, value_name = "FILE")]
    key: PathBuf,

    /// The governors' account, usually a multisig, whose vote every action needs
    #[arg(long, value_name = "ADDRESS", value_parser = evm_ledger::parse_address)]
    owner: Address,

    /// The address of a node of the chain [default: the chain file's]
    #[arg(long, value_name = "URL")]
    rpc: Option<String>,

    /// The id that the chain must have [default: the chain file's]
    #[arg(long, value_name = "ID")]
    chain_id: Option<u64>,

    /// The sealers' accounts [default: those whose keys are in this directory]
    #[arg(long, value_name = "ADDRESS", num_args = 1.., value_parser = evm_ledger::parse_address)]
    sealers: Vec<Address>,

    /// An existing ERC-20 for an asset whose home this ledger is. It may be repeated [default: a new token]
    #[arg(long, value_name = "ASSET=ADDRESS")]
    token: Vec<String>,

    /// How long the owner must wait to replace the sealers' accounts
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400, value_parser = clap::value_parser!(u64).range(1..))]
    sealer_delay: u64,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let dir = args.dir_arg.open()?;
    let (network, register) = (dir.network(), dir.network().register());
    let ledger =
        args.ledger.parse().map(LedgerId).or_else(|_| register.parse_ledger(&args.ledger))?;
    let name = names::ledger(ledger);
    let may_be_evm = network.ledger(ledger).is_none() || evm_ledger::is_evm(network, ledger);
    ensure!(may_be_evm, "ledger {name} is not an EVM chain");
    let mut file = dir.chain_file(ledger)?;
    if let Some(contracts) = file.contracts {
        let (gateway, chain_id) = (contracts.gateway, file.chain_id);
        bail!(
            "ledger {name} has its gateway already, at {gateway} on chain {chain_id}. Nothing was changed"
        );
    }
    file.rpc = args.rpc.clone().unwrap_or(file.rpc);
    file.chain_id = args.chain_id.unwrap_or(file.chain_id);
    let options = DeployOptions {
        owner: args.owner,
        sealers: if args.sealers.is_empty() { own_sealers(&dir, ledger)? } else { args.sealers },
        sealer_delay_s: args.sealer_delay,
        tokens: tokens(&args.token, register)?,
        holders: dir.genesis_accounts(ledger)?,
    };
    let (key, chain_id) = (AccountKey::read(&args.key)?, file.chain_id);
    let contracts = block_on(async {
        Ok(tidewater_evm::deploy(&Node::new(file)?, key, network, ledger, &options).await?)
    })?;

    let (gateway, first_block) = (contracts.gateway, contracts.first_block);
    let deployed = format!(
        "The gateway of ledger {name} is at {gateway} on chain {chain_id}, from block {first_block}"
    );
    let paths = dir.chain_files(ledger);
    for path in &paths {
        let update = ChainFile::load(path).and_then(|old| {
            let rpc = args.rpc.clone().unwrap_or(old.rpc);
            ChainFile { rpc, chain_id, contracts: Some(contracts), ..old }.save(path)
        });
        update.with_context(|| format!("{deployed}, but a chain file does not say so yet"))?;
    }
    let text = format!(
        "{deployed}.\nThat is written in {}, which each sealer needs.\nKeep each sealer's two accounts supplied with gas.",
        comma_separated(paths.iter().map(|it| it.display()))
    );
    let result = json!({ "chain_id": chain_id, "gateway": gateway, "first_block": first_block, "files": paths });
    out.result(&result, text)
}

fn own_sealers(dir: &NetworkDir, ledger: LedgerId) -> Result<Vec<Address>> {
    let keys =
        (0..).map_while(|index| dir.account_key(NodeName::Replica(ledger, index)).transpose());
    let accounts = keys.map(|key| Ok(key?.address())).collect::<Result<Vec<_>>>()?;
    ensure!(
        accounts.len() >= dir.network().replicas(ledger).len().max(1),
        "this directory lacks some sealers' keys: name all their accounts with --sealers"
    );
    Ok(accounts)
}

fn tokens(pairs: &[String], register: &Register) -> Result<BTreeMap<AssetId, Address>> {
    let parse = |pair: &String| {
        let (asset, token) = pair.split_once('=').context("write --token as ASSET=ADDRESS")?;
        let id =
            register.find_asset(asset).with_context(|| format!("there is no asset {asset}"))?;
        Ok((id, evm_ledger::parse_address(token)?))
    };
    pairs.iter().map(parse).collect()
}
