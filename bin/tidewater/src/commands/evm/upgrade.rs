//! `tidewater evm upgrade`: gives a deployed gateway this release's code, by the votes of its owner and
//! its sealers' accounts. The network need not be running.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_cli::{Output, block_on};
use tidewater_deploy::NetworkDir;
use tidewater_evm::{AccountKey, B256, Upgrade, UpgradeVotes};
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;
use tokio::time::timeout;

use crate::consent::ask_to_sign;
use crate::governance::TimeoutArg;
use crate::network_dir::NetworkDirArg;
use crate::{evm_ledger, names};

#[derive(clap::Args)]
pub struct Args {
    /// The ledger's name or number
    ledger: String,

    /// The key of the owner's account or of a sealer's. It may be repeated, and the first pays for a
    /// deployment [default: those in this directory]
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,

    /// The transaction that deployed the new code, as the first run prints it [default: deploy it]
    #[arg(long, value_name = "HASH")]
    code: Option<B256>,

    #[command(flatten)]
    wait: TimeoutArg,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(args: &Args, out: Output) -> Result<()> {
    let dir = args.dir_arg.open()?;
    let ledger = dir.network().register().parse_ledger(&args.ledger)?;
    let (name, keys) = (names::ledger(ledger), keys(&dir, ledger, &args.key)?);
    let payer = keys.first().context("give the owner's key or a sealer's with --key")?;
    ask_to_sign(&format!("The gateway of ledger {name} will get this release's code."), out)?;
    let steps = async {
        let node = evm_ledger::connect(&dir, ledger).await?;
        let code = match args.code {
            Some(code) => code,
            None => Upgrade::deploy_code(&node, payer).await?,
        };
        let upgrade = Upgrade::to_code_of(&node, code).await?;
        if !upgrade.is_done().await? {
            for key in &keys {
                upgrade.vote(key).await?;
            }
            let UpgradeVotes { sealers, needed, has_owner } = upgrade.votes().await?;
            if sealers < needed || !has_owner {
                let (council, hash) = upgrade.subject();
                let next =
                    args.dir_arg.suggest(&format!("evm upgrade {name} --code {code} --key FILE"));
                let owner = match has_owner {
                    true => "has the owner's".into(),
                    false => format!(
                        "lacks the owner's. An owner that is a contract calls `vote({hash})` on {council}"
                    ),
                };
                let text = format!(
                    "The upgrade has {sealers} of the {needed} sealers' votes that it needs, and {owner}.\nEach other voter runs `{next}`, and the last one's run executes it."
                );
                let votes = json!({
                    "code": code, "executed": false, "hash": hash,
                    "sealers": sealers, "needed": needed, "approved": has_owner,
                });
                return out.result(&votes, text);
            }
            upgrade.execute(payer).await?;
        }
        let text = format!("The gateway of ledger {name} runs this release's code.");
        out.result(&json!({ "code": code, "executed": true }), text)
    };
    block_on(async {
        let late = "cannot tell how far the upgrade has come: it is safe to run this again";
        timeout(args.wait.timeout, steps).await.context(late)?
    })
}

/// The keys in `files`, or else those of the owner and the sealers that the directory holds.
fn keys(dir: &NetworkDir, ledger: LedgerId, files: &[PathBuf]) -> Result<Vec<AccountKey>> {
    if !files.is_empty() {
        return files.iter().map(|file| Ok(AccountKey::read(file)?)).collect();
    }
    let sealers =
        (0..).zip(dir.network().replicas(ledger)).map(|it| NodeName::Replica(ledger, it.0));
    let voters = [NodeName::Chain(ledger)].into_iter().chain(sealers);
    voters.filter_map(|name| dir.account_key(name).transpose()).map(|key| Ok(key?)).collect()
}
