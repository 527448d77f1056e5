//! One host's part of the audit's reading, so that the ledgers are read in parallel and judged without them.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use tidewater_deploy::NetworkDir;
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;
use tokio::task::block_in_place;

use super::{plan::Plan, results};
use crate::audit::{self, Archive, LedgerContents};
use crate::bench::founding;
use crate::scenario::{Action, Episode};
use crate::seed::Seed;

const EXTENSION: &str = "ledgers";

/// Reads and verifies the ledgers whose first replica or agent is on the host `name`, and writes their
/// summary among its results. Every load must have finished. Returns those ledgers.
pub async fn survey(dir: &NetworkDir, name: &str) -> Result<BTreeSet<LedgerId>> {
    let ((plan, scenario), own) = (Plan::read(dir)?, own_ledgers(dir, name)?);
    let episodes = scenario.episodes(Seed(plan.seed));
    let lasts = |it: &&Episode| it.end.is_none() || matches!(it.action, Action::Byzantine(_));
    let mut sound = founding::nodes(&scenario);
    sound.retain(|&node| !episodes.iter().filter(lasts).any(|it| it.disables(node)));
    let part = read(dir, &own, &sound).await?;
    let file = results::file(dir, name, EXTENSION);
    block_in_place(|| part.save(&file))
        .with_context(|| format!("cannot write {}", file.display()))?;
    Ok(own)
}

/// The contents of all ledgers: from the surveys of the `hosts` that have made one, and otherwise from
/// the nodes that are `alive`.
pub(super) async fn gather(
    dir: &NetworkDir,
    hosts: &[String],
    alive: &[NodeName],
) -> Result<LedgerContents> {
    let (mut parts, mut unsurveyed) = (Vec::new(), BTreeSet::from_iter(dir.network().ledgers()));
    for file in
        hosts.iter().map(|name| results::file(dir, name, EXTENSION)).filter(|it| it.exists())
    {
        let part = block_in_place(|| LedgerContents::load(&file));
        let part = part.with_context(|| format!("cannot read {}", file.display()))?;
        unsurveyed.retain(|&id| part.ledgers.iter().all(|it| it.id != id));
        parts.push(part);
    }
    if !unsurveyed.is_empty() {
        parts.push(read(dir, &unsurveyed, alive).await?);
    }
    Ok(block_in_place(|| LedgerContents::join(parts)))
}

fn own_ledgers(dir: &NetworkDir, name: &str) -> Result<BTreeSet<LedgerId>> {
    let nodes = dir.host(name)?.nodes();
    Ok(dir.network().ledgers().filter(|&it| nodes.contains(&NodeName::Replica(it, 0))).collect())
}

async fn read(
    dir: &NetworkDir,
    ledgers: &BTreeSet<LedgerId>,
    sound: &[NodeName],
) -> Result<LedgerContents> {
    let others = dir.network().ledgers().filter(|it| !ledgers.contains(it)).collect();
    audit::survey_part(Archive::new(dir, dir.dialer().clone(), others, 0..0), sound).await
}
