//! `tidewater committee candidate`: creates the keys and configuration of a new validator, on its
//! own host.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_deploy::{NetworkDir, Placement};
use tidewater_net::{NodeName, versioned_toml};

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

fn placement(address: &str) -> Result<Placement, &'static str> {
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    let port = port.filter(|port| (1..u16::MAX).contains(port));
    let port = port.ok_or("expected a host and a port, like north.example.org:7100")?;
    let is_loopback = address.parse().is_ok_and(|it: SocketAddr| it.ip() == Ipv4Addr::LOCALHOST);
    let listen = if is_loopback { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
    let metrics = (Ipv4Addr::LOCALHOST, port + 1).into();
    Ok(Placement { address: address.into(), listen: (listen, port).into(), metrics })
}

pub fn make(args: Args, dir: &NetworkDir, out: Output) -> Result<()> {
    let NodeName::Validator(number) = args.name else {
        bail!("only a validator can join the committee: give a name like validator/40");
    };
    let host = dir.own_host_or_new()?;
    let member = match &args.address {
        Some(placement) => host.add_validator_at(number, placement)?,
        None => host.add_validator(number)?,
    };
    let path = args.out.unwrap_or_else(|| format!("validator-{number}.member").into());
    let (file, config) = (path.display(), host.config(args.name));
    std::fs::write(&path, versioned_toml::to_string(&member)?)
        .with_context(|| format!("cannot write {file}"))?;
    let start = match host.is_running() {
        true => "`tidewater up` starts it in a moment.".to_owned(),
        false => format!("Start it now: tidewater validator --config {}", config.display()),
    };
    let text = format!(
        "Created {}. Its secret keys are in {}. Keep them on this host.\n{start} It stays idle until it is a member of the committee.\n\
         Give {file} to whoever proposes the change, for `--add`.",
        args.name,
        host.folder().join("keys").display(),
    );
    out.result(&json!({ "member": member, "file": path, "config": config }), text)
}
