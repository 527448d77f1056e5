//! `tidewater verify`: checks a message's proof with nothing but the network's description.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_explorer::Contents;
use tidewater_proof::{Decode, MessageProof};

use crate::contents::described;
use crate::output::Output;
use crate::place::Place;

#[derive(clap::Args)]
pub struct Args {
    /// A file that `tidewater proof` wrote
    file: PathBuf,

    /// The description to trust [default: network.toml in --dir]
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,

    #[command(flatten)]
    place: Place,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let network = args.place.network(args.network.as_deref())?;
    let file = args.file.display();
    let bytes = std::fs::read(&args.file).with_context(|| format!("cannot read {file}"))?;
    let proof =
        MessageProof::from_bytes(bytes.into()).with_context(|| format!("{file} is not a proof"))?;
    let (message, certified) =
        proof.verify(network.genesis()).with_context(|| format!("{file} proves nothing"))?;

    let (contents, checkpoint) = (Contents::of(message.id, &message.body), certified.checkpoint());
    let signers = certified.certificate().signers.count();
    let text = format!(
        "Valid. Message {} is {}\nLedger {} had sent it by height {}, say {signers} validators of epoch {} on network {:.16}.",
        message.id,
        described(message.id, contents.body.as_ref()),
        checkpoint.source,
        checkpoint.height,
        checkpoint.epoch,
        checkpoint.network,
    );
    let result = json!({
        "valid": true,
        "network": checkpoint.network,
        "height": checkpoint.height,
        "epoch": checkpoint.epoch,
        "signers": signers,
        "contents": contents,
    });
    out.result(&result, text)?;
    Ok(ExitCode::SUCCESS)
}
