//! `tidewater evm show`: the addresses that an EVM ledger's applications and owners need.

use std::collections::BTreeMap;

use serde_json::json;
use tidewater_cli::Output;
use tidewater_evm::Tokens;
use tidewater_evm::abi::{Council, Gateway};

use crate::connection::with_client;
use crate::evm_ledger;
use crate::network_dir::NetworkDirArg;
use crate::table::Table;

#[derive(clap::Args)]
pub struct Args {
    /// The ledger's name or number
    ledger: String,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(Args { ledger, dir_arg }: Args, out: Output) -> anyhow::Result<()> {
    with_client(&dir_arg, async |dir, _| {
        let register = dir.network().register();
        let ledger = register.parse_ledger(&ledger)?;
        let node = evm_ledger::connect(dir, ledger).await?;
        let (chain_id, gateway) = (node.file().chain_id, node.file().deployed()?.gateway);
        let escrow = node.view(gateway, Gateway::escrowCall {}).await?;
        let council = node.view(gateway, Gateway::councilCall {}).await?;
        let owner = node.view(council, Council::ownerCall {}).await?;
        let sealers = node.view(council, Council::sealersCall {}).await?;
        let listed = Tokens::read(&node, register.asset_count()).await?;
        let named = register.assets().iter().zip(listed.addresses());
        let tokens = Vec::from_iter(named.filter_map(|(asset, token)| Some((&asset.name, token?))));

        let mut table =
            Table::new([format!("on chain {chain_id}"), "address".into()]).left_aligned();
        table.row(["node".into(), node.file().rpc.clone()]);
        for (role, address) in
            [("gateway", gateway), ("escrow", escrow), ("council", council), ("owner", owner)]
        {
            table.row([role.into(), address.to_string()]);
        }
        for (index, account) in sealers.iter().enumerate() {
            table.row([format!("sealer {index}"), account.to_string()]);
        }
        for (asset, token) in &tokens {
            table.row([format!("token {asset}"), token.to_string()]);
        }
        let result = json!({
            "ledger": ledger,
            "rpc": node.file().rpc,
            "chain_id": chain_id,
            "gateway": gateway,
            "escrow": escrow,
            "council": council,
            "owner": owner,
            "sealers": sealers,
            "tokens": BTreeMap::from_iter(tokens),
        });
        out.result(&result, table)
    })
}
