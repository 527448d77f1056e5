//! `tidewater recovery trust`: makes a recovery's committee the trust anchor of an operator's
//! nodes.
//!
//! Validators do not sign for a committee, and relayers do not deliver under it, merely because a
//! ledger's governors name it. When a recovery replaces the committee, each operator must run this
//! command.
//!
//! A wrong anchor stops every lane, so the plan is first compared with what the ledgers hold. Their
//! silence is no objection: a verifier may be offline, and a recovery must not wait for them.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use serde_json::json;
use tidewater_aggregator::{CommitteeChain, TrustAnchor};
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_governance::{Holding, is_sound_anchor};
use tidewater_ledger_client::Client;
use tidewater_net::keyfile;

use super::plan::Plan;
use super::survey::{self, OverrideArg};
use crate::consent::ask_to_sign;
use crate::governance::GovernanceClient;

/// How long a ledger that does not answer is asked again.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// The plan file
    plan: PathBuf,
    /// The vote key of each validator that you run. Without one, only the commands, relayers and
    /// gateways that use this directory trust the plan
    #[arg(long, value_name = "FILE", num_args = 1..)]
    key: Vec<PathBuf>,
    #[command(flatten)]
    overriding: OverrideArg,
}

pub async fn run(
    Args { plan, key: keys, overriding }: &Args,
    dir: &NetworkDir,
    governance: &GovernanceClient,
    client: &Client,
    out: Output,
) -> Result<()> {
    let genesis = dir.network().genesis();
    let (plan, network) = (Plan::load(plan, genesis)?, genesis.network);
    let (committee, addresses) = plan.committee(&governance.genesis)?;
    let jumped = plan.jumped()?;
    jumped.verify_revisions(genesis, &committee).context("the plan's revisions are invalid")?;
    let anchor = TrustAnchor {
        epoch: plan.epoch,
        committee,
        addresses,
        revisions: jumped.revisions().into(),
    };
    keys.iter().try_for_each(|key| keyfile::read_vote_key(key).map(drop))?;
    let (epoch, digest, validators) = (anchor.epoch, anchor.committee.digest(), keys.len());
    let own = dir.network().anchor_path().context("the network has no folder")?;
    let mut anchors = TrustAnchor::load_all(&own, network).unwrap_or_default();
    let newest = anchors.first().cloned().unwrap_or_else(|| TrustAnchor::of(genesis));
    // The survey fails if the folder's anchors are damaged, which this command mends.
    let (chain, holdings) = match survey::take(governance, client, SURVEY_TIMEOUT).await {
        Ok(survey) => (survey.chain, survey.holdings),
        Err(_) => (CommitteeChain::known_to(dir.network(), newest.clone()), Vec::new()),
    };

    let is_superseded = epoch < newest.epoch && !overriding.is_given;
    let is_on_chain = chain.contains(epoch, digest);
    let is_sound = is_sound_anchor(&anchor, &anchors, &chain, &holdings, overriding.is_given);
    let objection = format!(
        "The committee of epoch {epoch} is out of date: this directory knows another, of epoch {}. Trusting the plan takes the nodes back from that one, which stops every lane unless the ledgers have the plan's committee or are recovered to it.",
        chain.epoch()
    );
    let overridden = overriding.allow(&Vec::from_iter((!is_sound).then_some(objection)))?;
    ask_to_sign(&(plan.describe(None, genesis)? + &overridden), out)?;

    let is_displaced = |it: &TrustAnchor| it.epoch >= epoch && !it.is_same(&anchor);
    let mut withdrawn = Vec::new();
    if !is_superseded && !is_on_chain {
        // An anchor whose committee has decided a change may be the root of an admission.
        if chain.changes().is_empty() {
            let unused = count_unused(&anchors, &holdings, governance).await;
            withdrawn.extend(anchors.drain(..unused));
        }
        withdrawn.extend(anchors.extract_if(.., |it| is_displaced(it)));
    }
    let needs_restart =
        withdrawn.iter().any(|it| !governance.genesis.added(&it.committee).is_empty());
    // A chain that began at this committee would lack the changes that lead to it. A ledger that is
    // behind still needs those, and so does each proof about one that joined.
    let root = anchors.first().cloned().unwrap_or_else(|| TrustAnchor::of(genesis));
    let has_path = is_on_chain
        || (!withdrawn.is_empty()
            && read_chain(root.clone(), &holdings, governance).await.contains(epoch, digest));
    anchors.reverse();
    if !has_path {
        anchors.push(anchor.clone());
    } else if anchors.is_empty() && !withdrawn.is_empty() {
        anchors.push(root);
    }
    withdrawn.extend(TrustAnchor::load_withdrawn(&own, network).unwrap_or_default());

    let cannot_write = |path: &Path| format!("cannot write {}", path.display());
    for path in keys.iter().map(|key| TrustAnchor::path_beside(key)) {
        let held = TrustAnchor::load_intact(&path, network).with_context(|| cannot_write(&path))?;
        let displaced = held.into_iter().filter(|it| overriding.is_given && is_displaced(it));
        let withdrawn = Vec::from_iter(displaced.chain(withdrawn.iter().cloned()));
        TrustAnchor::update(&path, network, std::slice::from_ref(&anchor), &withdrawn)
            .with_context(|| cannot_write(&path))?;
    }
    // A local network's relayers read the network file in their host's directory.
    let host = dir.local().ok().map(|host| NetworkDir::open(host.folder())).transpose()?;
    let folders = host.iter().filter_map(|it| it.network().anchor_path()).chain([own]);
    for path in folders.filter(|_| !anchors.is_empty()) {
        TrustAnchor::update(&path, network, &anchors, &withdrawn)
            .with_context(|| cannot_write(&path))?;
    }
    let restart = match needs_restart {
        true => "Restart them, because a withdrawn plan had added ledgers or assets.",
        false => "No restart is needed.",
    };
    let text = match is_superseded {
        true => format!(
            "This directory has a later trust anchor, and keeps it. Committee {digest:.16}, of epoch {epoch}, now only shows how the ledgers of its time joined. To withdraw the later one, add --override."
        ),
        false => format!(
            "The commands, relayers and gateways that use this directory, and {validators} validators, now trust committee {digest:.16}, of epoch {epoch}, and its successors. {restart}"
        ),
    };
    out.result(&json!({ "epoch": epoch, "committee": digest, "validators": validators }), text)
}

/// How many of the newest `anchors` never took effect: no ledger is on their chains, and most are
/// still on an earlier one.
async fn count_unused(
    anchors: &[TrustAnchor],
    holdings: &[Holding],
    governance: &GovernanceClient,
) -> usize {
    let roots = anchors.iter().cloned().chain([TrustAnchor::of(&governance.genesis)]);
    for (newer, root) in roots.enumerate() {
        let chain = read_chain(root, holdings, governance).await;
        let holders = holdings.iter().filter(|it| chain.contains(it.epoch, it.committee)).count();
        if holders > 0 {
            return if 2 * holders > governance.genesis.ledger_count() { newer } else { 0 };
        }
    }
    0
}

/// The chain from `root`, as far as the ledgers that answered prove it.
pub async fn read_chain(
    root: TrustAnchor,
    holdings: &[Holding],
    governance: &GovernanceClient,
) -> CommitteeChain {
    let mut chain = CommitteeChain::known_to(&governance.network, root);
    loop {
        let from = chain.epoch();
        let pages = join_all(holdings.iter().map(|it| governance.handovers(it.ledger, from))).await;
        pages.iter().flatten().for_each(|it| chain.extend_with(&it.changes));
        if chain.epoch() == from {
            return chain;
        }
    }
}
