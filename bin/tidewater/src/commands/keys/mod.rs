//! `tidewater keys`: generates secret keys, prints public keys, and replaces a ledger's keys.
//!
//! A secret key is written only to a new file that only its owner can read. It is never printed.

mod propose;
mod revision;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, bail};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_deploy::{Names, PublicKeys};
use tidewater_ledger_state::{Action, TransactionResult};
use tidewater_net::keyfile;
use tidewater_protocol::{SigningKey, VerifyingKey};

use crate::address::Address;
use crate::connection::with_client;
use crate::network_dir::NetworkDirArg;
use crate::sender::{Sender, faucet_key};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subcommand: Subcommand,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Generate a key for an account or a governor, or the next key of a replica or an agent
    New {
        /// The file to create
        file: PathBuf,
    },
    /// Print a key file's public key
    Show {
        /// Any of Tidewater's key files
        file: PathBuf,
    },
    /// Open an empty account for a public key, on the ledger of the --from account
    Open {
        /// The new account's public key
        #[arg(value_name = "PUBLIC_KEY")]
        owner: VerifyingKey,
        #[command(flatten)]
        sender: Sender,
    },
    /// Write a genesis account's key to a file, from the network's faucet
    Export {
        /// The account, as LEDGER/ADDRESS
        account: String,
        /// The file to create
        file: PathBuf,
    },
    /// Generate the keys of your host's nodes, and the file of public keys for `tidewater init`
    Host {
        /// The host's directory
        folder: PathBuf,
        /// The host's nodes, like validator/0..9 or ledger/2/1. A range a..b includes both ends
        #[arg(required = true)]
        nodes: Vec<Names>,
    },
    #[command(flatten)]
    Revision(revision::RevisionCommand),
}

pub fn run(Args { subcommand, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    match subcommand {
        Subcommand::New { file } => save(&tidewater_ledger_client::new_key(), &file, out),
        Subcommand::Show { file } => show(&file, out),
        Subcommand::Open { owner, sender } => open(owner, &sender, &dir_arg, out),
        Subcommand::Export { account, file } => {
            let dir = dir_arg.open()?;
            let account = Address::parse(&account, dir.network())?;
            save(&faucet_key(&dir, account)?, &file, out)
        }
        Subcommand::Host { folder, nodes } => host(&folder, nodes, out),
        Subcommand::Revision(command) => revision::run(command, &dir_arg, out),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn save(key: &SigningKey, file: &Path, out: Output) -> Result<()> {
    keyfile::write_signing_key(file, key)?;
    let public = key.verifying_key();
    let text = format!("Wrote the secret key to {}. Its public key is\n{public}", file.display());
    out.result(&json!({ "file": file, "public_key": public }), text)
}

fn show(file: &Path, out: Output) -> Result<()> {
    let public = match keyfile::read_vote_key(file) {
        Ok(vote) => vote.public_key().to_string(),
        Err(_) => keyfile::read_signing_key(file)?.verifying_key().to_string(),
    };
    out.result(&json!({ "file": file, "public_key": public }), &public)
}

fn open(key: VerifyingKey, sender: &Sender, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    with_client(dir_arg, async |dir, client| {
        let sent = sender.send(dir, client, Action::Open { key }).await?;
        let TransactionResult::Opened(account) = sent.accepted.verdict else {
            bail!("the ledger opened no account");
        };
        let account = Address { ledger: sender.account(dir)?.ledger, account };
        let text =
            format!("Account {account} is open. Send from it with --from {account} --key FILE.");
        out.result(
            &json!({ "account": account, "transaction": sent.id.to_string(), "nonce": sent.nonce }),
            text,
        )
    })
}

fn host(folder: &Path, nodes: Vec<Names>, out: Output) -> Result<()> {
    let public = folder.join("public-keys.toml");
    PublicKeys::make_or_resume(folder, nodes.into_iter().flat_map(|names| names.0))?
        .save(&public)?;
    let text = format!(
        "The secret keys are in {0}/keys. Keep them on this host.\n\
         Give {1} to whoever runs `tidewater init`: the topology names it as this host's `public_keys`.\n\
         Then copy into {0} the files of the host's directory that `tidewater init` created.",
        folder.display(),
        public.display(),
    );
    out.result(&json!({ "folder": folder, "public_keys": public }), text)
}
