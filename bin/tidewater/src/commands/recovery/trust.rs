//! `tidewater recovery trust`: makes a recovery's committee the trust anchor of an operator's
//! nodes.
//!
//! Validators do not sign for a committee, and relayers do not deliver under it, merely because a
//! ledger's governors name it. When a recovery replaces the committee, each operator must run this
//! command.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_aggregator::TrustAnchor;
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_net::keyfile;

use super::plan::Plan;
use crate::consent::ask_to_sign;

#[derive(clap::Args)]
pub struct Args {
    /// The plan file
    plan: PathBuf,
    /// The vote key of each validator that you run. Without one, only the commands, relayers and
    /// gateways that use this directory trust the plan
    #[arg(long, value_name = "FILE", num_args = 1..)]
    key: Vec<PathBuf>,
}

pub fn run(Args { plan, key: keys }: &Args, dir: &NetworkDir, out: Output) -> Result<()> {
    let genesis = dir.network().genesis();
    let plan = Plan::load(plan, genesis)?;
    let (committee, addresses) = plan.committee()?;
    ask_to_sign(&plan.describe(None, genesis)?, out)?;
    let anchor = TrustAnchor { epoch: plan.epoch, committee, addresses };
    keys.iter().try_for_each(|key| keyfile::read_vote_key(key).map(drop))?;
    // A local network's relayers read the network file in their host's directory.
    let host = dir.local().ok().map(|host| NetworkDir::open(host.folder())).transpose()?;
    let folders = host.iter().chain([dir]).filter_map(|it| it.network().anchor_path());
    for path in keys.iter().map(|key| TrustAnchor::path_beside(key)).chain(folders) {
        anchor
            .save(&path, genesis.network)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let (epoch, digest, validators) = (anchor.epoch, anchor.committee.digest(), keys.len());
    let text = format!(
        "The commands, relayers and gateways that use this directory, and {validators} validators, now trust committee {digest:.16}, of epoch {epoch}, and its successors. No restart is needed."
    );
    out.result(&json!({ "epoch": epoch, "committee": digest, "validators": validators }), text)
}
