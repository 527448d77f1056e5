//! `tidewater balance`: what an account holds, as more replicas agree than may lie.

use std::process::ExitCode;

use indicatif::HumanCount;
use serde_json::json;

use crate::address::Address;
use crate::online::with_client;
use crate::place::{Place, check_ledger};
use crate::table::Table;
use tidewater_cli::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The account, as LEDGER/NUMBER
    account: Address,

    #[command(flatten)]
    place: Place,
}

pub fn run(Args { account, place }: Args, out: Output) -> anyhow::Result<ExitCode> {
    with_client(&place, async |site, client| {
        check_ledger(site.network(), account.ledger)?;
        let found = client.account(account.ledger, account.account).await?;
        let mut table = Table::new(["asset".into(), format!("held by {account}")]);
        for (asset, &balance) in found.balances.iter().enumerate() {
            table.row([asset.to_string(), HumanCount(balance).to_string()]);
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
