//! `tidewater recovery trust`: makes a recovery's committee the trust anchor of an operator's
//! nodes.
//!
//! Validators do not sign for a committee, and relayers do not deliver under it, merely because a
//! ledger's governors name it. When a recovery replaces the committee, each operator must run this
//! command.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_aggregator::{CommitteeChain, TrustAnchor};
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
    let (epoch, digest, validators) = (anchor.epoch, anchor.committee.digest(), keys.len());
    let own = dir.network().anchor_path().context("the network has no folder")?;
    let earlier = TrustAnchor::load_all(&own, genesis.network).unwrap_or_default();
    let newest = earlier.first().cloned().unwrap_or_else(|| TrustAnchor::of(genesis));
    let is_this = |it: &TrustAnchor| (it.epoch, it.committee.digest()) == (epoch, digest);
    let is_superseded = epoch < newest.epoch || earlier.iter().skip(1).any(is_this);
    // A chain that began at this committee would lack the changes that lead to it. A ledger that is
    // behind still needs those, and so does each proof about one that joined.
    let is_on_chain = CommitteeChain::known_to(dir.network(), newest).contains(epoch, digest);
    let for_folders = Vec::from_iter(earlier.iter().rev().chain((!is_on_chain).then_some(&anchor)));
    // A local network's relayers read the network file in their host's directory.
    let host = dir.local().ok().map(|host| NetworkDir::open(host.folder())).transpose()?;
    let folders = host.iter().filter_map(|it| it.network().anchor_path()).chain([own]);
    let beside_keys = keys.iter().map(|key| (TrustAnchor::path_beside(key), &anchor));
    let in_folders = folders.flat_map(|path| for_folders.iter().map(move |it| (path.clone(), *it)));
    for (path, anchor) in beside_keys.chain(in_folders) {
        anchor
            .save(&path, genesis.network)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let text = match is_superseded {
        true => format!(
            "This directory has a later trust anchor, and keeps it. Committee {digest:.16}, of epoch {epoch}, now only shows how the ledgers of its time joined."
        ),
        false => format!(
            "The commands, relayers and gateways that use this directory, and {validators} validators, now trust committee {digest:.16}, of epoch {epoch}, and its successors. No restart is needed."
        ),
    };
    out.result(&json!({ "epoch": epoch, "committee": digest, "validators": validators }), text)
}
