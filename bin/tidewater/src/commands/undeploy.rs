//! `tidewater undeploy`: removes a contract and its storage, and frees their quota.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_ledger_state::Action;

use crate::address::Address;
use crate::connection::with_client;
use crate::network_dir::NetworkDirArg;
use crate::sender::Sender;

#[derive(clap::Args)]
pub struct Args {
    /// The contract, as LEDGER/NUMBER. Only the account that deployed it may remove it
    contract: String,

    #[command(flatten)]
    sender: Sender,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(Args { contract, sender, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    with_client(&dir_arg, async |dir, client| {
        let contract = Address::parse(&contract, dir.network())?;
        ensure!(
            contract.ledger == sender.account(dir)?.ledger,
            "{contract} is not on the ledger of --from"
        );
        let sent = sender.send(dir, client, Action::Remove { contract: contract.account }).await?;
        let result = json!({ "contract": contract, "transaction": sent.id.to_string(), "nonce": sent.nonce, "height": sent.accepted.height });
        out.result(&result, format!("Contract {contract} and its storage are removed."))?;
        Ok(ExitCode::SUCCESS)
    })
}
