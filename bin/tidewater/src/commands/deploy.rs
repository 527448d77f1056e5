//! `tidewater deploy`: deploys a WebAssembly contract on the sender's ledger.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_ledger_state::{Action, TransactionResult, assemble};

use crate::address::Address;
use crate::connection::with_client;
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::sender::Sender;

#[derive(clap::Args)]
pub struct Args {
    /// The contract, as .wasm or .wat. crates/ledgers/reference/contracts/netting.wat is an example
    file: PathBuf,

    #[command(flatten)]
    sender: Sender,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let file = args.file.display();
    let source = std::fs::read(&args.file).with_context(|| format!("cannot read {file}"))?;
    let code = assemble(&source).with_context(|| format!("{file} cannot be deployed"))?;
    with_client(&args.dir_arg, async |dir, client| {
        let sent = args.sender.send(dir, client, Action::Deploy { code }).await?;
        let TransactionResult::Deployed(account) = sent.accepted.verdict else {
            bail!("the ledger deployed no contract");
        };
        let contract = Address { ledger: args.sender.account(dir)?.ledger, account };
        let caller = names::ledger(u16::from(contract.ledger.0 == 0));
        let call = args
            .dir_arg
            .suggest(&format!("send call --from {caller}/0 --to {contract} --hex INPUT --wait"));
        let result = json!({ "contract": contract, "transaction": sent.id.to_string(), "nonce": sent.nonce, "height": sent.accepted.height });
        out.result(
            &result,
            format!("Contract {contract} is deployed. Call it from another ledger:\n  {call}"),
        )?;
        Ok(ExitCode::SUCCESS)
    })
}
