//! `tidewater init`: creates a directory for each host from a topology file. It starts no process
//! and copies nothing to other machines.

use std::fmt::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use serde_json::json;
use tidewater_cli::Output;
use tidewater_deploy::{Kind, Topology};
use tidewater_net::NodeName;

use crate::network_dir::NetworkDirArg;

const EXAMPLE: &str = include_str!("../../topology.toml");

#[derive(clap::Args)]
pub struct Args {
    /// The topology file, which assigns nodes to hosts
    #[arg(required_unless_present = "example")]
    topology: Option<PathBuf>,

    /// Print an example topology file, with the usual keys explained
    #[arg(long, conflicts_with = "topology")]
    example: bool,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<ExitCode> {
    let Some(path) = &args.topology else {
        out.result(&json!({ "topology": EXAMPLE }), EXAMPLE)?;
        return Ok(ExitCode::SUCCESS);
    };
    let topology = Topology::read(path)?;
    let network_dir = tidewater_deploy::init(&topology, &args.dir_arg.dir)?;

    let (id, dir) = (network_dir.network().id(), args.dir_arg.dir.display());
    let mut text = format!("Created network {id:.16} in {dir}.\n\n");
    let mut hosts = Vec::new();
    for plan in &topology.hosts {
        let (name, count, secrets) = (&plan.name, plan.nodes.len(), plan.public_keys.is_none());
        let keys = if secrets { "and their secret keys" } else { "whose operator adds keys/" };
        writeln!(text, "  {:<32} {count} nodes, {keys}", format!("{dir}/hosts/{name}"))?;
        let (folder, nodes) =
            (network_dir.host(name)?.folder().to_owned(), Vec::from_iter(plan.nodes.keys()));
        hosts.push(json!({ "name": name, "folder": folder, "nodes": nodes, "secrets": secrets }));
    }
    writeln!(
        text,
        "  {:<32} public: clients, relayers and verifiers need it",
        format!("{dir}/network.toml")
    )?;
    writeln!(
        text,
        "  {:<32} secret: the funded accounts and the governors",
        format!("{dir}/faucet")
    )?;
    if !topology.open {
        text += "\nThe network is private: `[access]` in network.toml lists who may read (docs/operating/privacy.md).\n";
    }
    let parameters = network_dir.network().file().parameters;
    let cap = parameters.limits.cap;
    let register = network_dir.network().register();
    let caps = Vec::from_iter(register.asset_ids().map(|asset| register.money(asset, cap.into())));
    writeln!(
        text,
        "\nThe caps are {}: a ledger credits at most that much more from another ledger than it has sent there.",
        caps.join(", ")
    )?;
    if cap > parameters.opening_balance {
        text += "That is more than an account's opening balance: check `[parameters.limits]` in the topology.\n";
    }
    for plan in &topology.hosts {
        let is_replica = |name: &NodeName| matches!(name, NodeName::Replica(id, _) if topology.ledger(*id).kind == Kind::Reference);
        let mirrors = plan.nodes.iter().filter(|(name, _)| is_replica(name));
        let mirrors = mirrors.flat_map(|(_, it)| &it.mirror).map(|it| it.display().to_string());
        let mirrors = Vec::from_iter(mirrors).join(" ");
        if !mirrors.is_empty() {
            writeln!(
                text,
                "\nOn {}, mount the mirrors' volume, and run:\n  mkdir -p {mirrors}",
                plan.name
            )?;
        }
    }
    text += "\nCopy each host's directory to that host only, preserving file modes (`rsync -a`), and run there:\n";
    text += "  tidewater up --host NAME --dir DIRECTORY";
    out.result(&json!({ "network": id, "dir": network_dir.folder(), "hosts": hosts }), text)?;
    Ok(ExitCode::SUCCESS)
}
