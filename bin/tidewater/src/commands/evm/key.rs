//! `tidewater evm key`: makes or reads the key of an account on a chain.

use std::path::PathBuf;

use serde_json::json;
use tidewater_cli::Output;
use tidewater_evm::AccountKey;

#[derive(clap::Args)]
pub struct Args {
    /// The key's file, which holds 64 hexadecimal digits
    file: PathBuf,
}

pub fn run(Args { file }: &Args, out: Output) -> anyhow::Result<()> {
    let address = AccountKey::read_or_create(file)?.address();
    out.result(&json!({ "address": address }), address)
}
