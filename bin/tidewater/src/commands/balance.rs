//! `tidewater balance`: an account's balances, as f + 1 replicas report them.

use std::process::ExitCode;

use indicatif::HumanCount;
use serde_json::json;
use tidewater_cli::Output;

use crate::address::Address;
use crate::connection::with_client;
use crate::network_dir::{NetworkDirArg, check_ledger};
use crate::table::Table;

#[derive(clap::Args)]
pub struct Args {
    /// The account, as LEDGER/NUMBER
    account: Address,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(Args { account, dir_arg }: Args, out: Output) -> anyhow::Result<ExitCode> {
    with_client(&dir_arg, async |dir, client| {
        check_ledger(dir.network(), account.ledger)?;
        let found = client.account(account.ledger, account.account).await?;
        let mut table = Table::new(["asset".into(), format!("held by {account}")]);
        for (asset, &balance) in found.balances.iter().enumerate() {
            table.row([asset.to_string(), HumanCount(balance as u64).to_string()]);
        }
        let text = match found.key {
            Some(_) => table.to_string(),
            None => format!("{account} is a contract, and holds nothing."),
        };
        out.result(
            &json!({ "account": account, "key": found.key, "balances": found.balances }),
            text,
        )?;
        Ok(ExitCode::SUCCESS)
    })
}
