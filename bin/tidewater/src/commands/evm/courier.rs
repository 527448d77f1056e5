//! `tidewater evm courier`: runs a courier by itself. Anybody who may read the messages can.

use std::path::PathBuf;

use tidewater_evm::AccountKey;
use tidewater_evm::calls::CERTIFICATE_GAS;
use tidewater_evm_sealer::Courier;

use crate::connection::with_client;
use crate::evm_ledger;
use crate::network_dir::NetworkDirArg;

#[derive(clap::Args)]
pub struct Args {
    /// The EVM ledger to deliver to
    ledger: String,

    /// The key of the account that pays the gas
    #[arg(long, value_name = "FILE")]
    key: PathBuf,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(Args { ledger, key, dir_arg }: Args) -> anyhow::Result<()> {
    with_client(&dir_arg, async |dir, _| {
        let (ledger, key) =
            (dir.network().register().parse_ledger(&ledger)?, AccountKey::read(&key)?);
        let node = evm_ledger::connect(dir, ledger).await?;
        node.check_gas(key.address(), CERTIFICATE_GAS).await?;
        let (network, dialer) = (dir.network().clone(), dir.dialer().clone());
        let courier = Courier { network, ledger, dialer, node, key, sealer: None };
        match courier.run().await? {}
    })
}
