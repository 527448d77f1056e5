//! `tidewater balance`: an account's balances, as f + 1 replicas report them, or on an EVM ledger
//! as its node does for the newest final block.

use std::process::ExitCode;

use serde_json::json;
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_evm::Tokens;
use tidewater_ledger_client::Error;
use tidewater_protocol::Register;

use crate::address::Address;
use crate::connection::{note_missed_newcomer, with_client};
use crate::evm_ledger::{self, EvmAccount};
use crate::network_dir::NetworkDirArg;
use crate::table::{Table, comma_separated};

#[derive(clap::Args)]
pub struct Args {
    /// The account, as LEDGER/ADDRESS
    account: String,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(Args { account, dir_arg }: Args, out: Output) -> anyhow::Result<ExitCode> {
    with_client(&dir_arg, async |dir, client| {
        if let Some(account) = EvmAccount::parse(&account, dir)? {
            return on_chain(dir, account, out).await.map(|()| ExitCode::SUCCESS);
        }
        let (account, register) =
            (Address::parse(&account, dir.network())?, dir.network().register());
        let found = client.account(account.ledger, account.account).await;
        if let Err(unknown @ Error::UnknownAccount(..)) = &found {
            let debts =
                register.asset_ids().zip(client.debts(account.ledger, account.account).await?);
            let debts = debts.filter(|(_, debt)| *debt > 0);
            let debts = comma_separated(debts.map(|(asset, debt)| register.money(asset, debt)));
            anyhow::ensure!(
                debts.is_empty(),
                "{}. A restore has lost it, and it owes {debts} for payments that it had sent",
                unknown.explain(register)
            );
        }
        let found = found?;
        let Some((balances, owed)) =
            register.balances(&found.balances).zip(register.balances(&found.debts))
        else {
            note_missed_newcomer();
            anyhow::bail!(
                "cannot tell whether the list is whole: {account} holds an asset whose admission could not be read"
            );
        };
        let table = table(register, &account, &found.balances);
        let debts = register.asset_ids().zip(&found.debts).filter(|(_, debt)| **debt > 0);
        let debts = String::from_iter(debts.map(|(asset, debt)| {
            let debt = register.money(asset, *debt);
            format!("\nIt owes {debt} for payments that a restore lost. Later credits repay that.")
        }));
        let text = match found.key {
            Some(_) => table.to_string() + &debts,
            None => format!("{account} is a contract, and holds nothing."),
        };
        let mut result = json!({ "account": account, "key": found.key, "balances": balances });
        if !debts.is_empty() {
            result["debts"] = json!(owed);
        }
        out.result(&result, text)?;
        Ok(ExitCode::SUCCESS)
    })
}

async fn on_chain(dir: &NetworkDir, account: EvmAccount, out: Output) -> anyhow::Result<()> {
    let (node, register) =
        (evm_ledger::connect(dir, account.ledger).await?, dir.network().register());
    let tokens = Tokens::read(&node, register.asset_count()).await?;
    let balances = tokens.balances(account.address, Some(node.final_block().await?.number)).await?;
    let result = json!({ "account": account, "balances": register.balances(&balances) });
    out.result(&result, table(register, &account, &balances))
}

fn table(register: &Register, account: &dyn std::fmt::Display, balances: &[u128]) -> Table {
    let mut table = Table::new(["asset".into(), format!("held by {account}")]);
    for (asset, &balance) in register.asset_ids().zip(balances) {
        let Some(balance) = register.decimal(asset, balance) else { continue };
        table.row([register.asset_name(asset), format!("{balance:#}")]);
    }
    table
}
