//! `tidewater committee candidate`: creates the keys and configuration of a new validator, on its
//! own host.

use std::path::PathBuf;

use anyhow::{Result, bail};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_deploy::{NetworkDir, Placement};
use tidewater_net::{NodeName, ValidatorEntry, versioned_toml};

use crate::committee_change::fingerprint;
use crate::placement::placement;

#[derive(clap::Args)]
pub struct Args {
    /// A validator name that has never been used, like validator/40
    name: NodeName,

    /// The address at which other nodes reach it. Its metrics use the next port [default: a free
    /// port on loopback]
    #[arg(long, value_name = "HOST:PORT", value_parser = placement)]
    address: Option<Placement>,

    /// The public file to write [default: validator-NUMBER.member]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn make(args: Args, dir: &NetworkDir, out: Output) -> Result<()> {
    let NodeName::Validator(number) = args.name else {
        bail!("only a validator can join the committee: give a name like validator/40");
    };
    let host = dir.own_host_or_new()?;
    let path = args.out.unwrap_or_else(|| format!("validator-{number}.member").into());
    let (file, config) = (path.display(), host.config(args.name));
    let member = host.add_validator_with(number, args.address, |member| {
        crate::output_file::write(&path, versioned_toml::to_string(member)?.as_bytes(), |_| {
            versioned_toml::load::<ValidatorEntry>(&path).is_ok()
        })
    })?;
    let start = match host.is_running() {
        true => "`tidewater up` starts it in a moment.".to_owned(),
        false => format!("Start it now with `tidewater validator --config {}`.", config.display()),
    };
    let fingerprint = fingerprint(&member);
    let text = format!(
        "Created {}. Its secret keys are in {}. Keep them on this host.\n{start} It stays idle until it is a member of the committee.\n\
         Give {file} to whoever proposes the change, for `--add`. Tell those who sign it your fingerprint, {fingerprint}.",
        args.name,
        host.folder().join("keys").display(),
    );
    out.result(
        &json!({ "member": member, "fingerprint": fingerprint, "file": path, "config": config }),
        text,
    )
}
