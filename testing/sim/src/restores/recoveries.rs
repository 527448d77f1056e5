//! Ordinary recoveries and their adoptions, which a restore must neither lose nor repeat.

use std::convert::Infallible;

use anyhow::{Context, Result};
use futures::executor::block_on;
use tidewater_governance::{AppliedSuffix, EraState, RecoveredLane, plan_resumption};
use tidewater_protocol::testing::adoption;
use tidewater_protocol::{
    ConsistencyProof, Epoch, Era, Lane, LedgerId, MemoryTree, RecoveryProof, Sequence, Submission,
    TreeHead,
};

use super::governors::execute;
use super::ledger::Ledger;
use super::network::Network;

/// `recovery order`, for the sitting committee.
pub fn recover(net: &mut Network, ledger: LedgerId) -> Result<()> {
    if !net[ledger].is_up {
        return Ok(());
    }
    let host = net[ledger].host();
    let era = EraState::new(host.header().era, host.relay_state().scheduled_recovery()).next_era();
    let recovery = net.keys.recovery(ledger, era, Epoch(0), &net.keys.genesis.committee);
    net.note("recoveries", (ledger, era));
    execute(net, ledger, Submission::Recovery { recovery, lost: None })
}

/// `recovery adopt`, by the governors of the lane's destination.
pub fn adopt(net: &mut Network, lane @ Lane { source, destination }: Lane) -> Result<()> {
    let tip = net[destination].host().header();
    let eras = tip.adopted[source.index()]..net[source].host().header().era;
    if eras.is_empty() || !net[source].is_up || !net[destination].is_up {
        return Ok(());
    }
    let start = net[source].host().relay_state().recoveries().last().context("it shows no era")?;
    let proof = RecoveryProof {
        recovery: start.recovery.clone(),
        signed_header: net[source].history.sign(&start.header),
    };
    let sent = start.header.lane_head(destination);
    let held = unconfirmed_suffix(&net[destination], source);
    let asked = SentLane { source: &net[source], destination, size: sent.size };
    let Ok(resumption) = block_on(plan_resumption(&asked, sent, eras.clone(), &held));
    let pages = resumption.pages(&held.tree, tip.cursor(source));
    let skips = eras.end > eras.start.next();
    net.note(if skips { "adoptions that skip an era" } else { "adoptions" }, (lane, eras));
    for page in pages.context("an adoption needs a leaf that is not held")? {
        let order = Submission::Adoption(adoption(destination, &proof, page));
        net[destination].overheard.push(order.clone().into());
        net[destination].offer(order);
        // A delivery in the same block may void the order. The governors then sign another.
        net.make_block(destination)?;
    }
    Ok(())
}

/// The leaves from `source` that `destination` keeps in its state, since they are not confirmed.
fn unconfirmed_suffix(destination: &Ledger, source: LedgerId) -> AppliedSuffix {
    let page = |first| destination.host().relay_state().unconfirmed_leaves(source, first);
    let cursor = Sequence(destination.host().header().cursor(source));
    let Some(first) = page(Sequence(0)) else { return AppliedSuffix::empty(cursor) };
    let (sequences, mut tree) =
        (Sequence(first.before.size())..cursor, MemoryTree::resume(first.before));
    while let Some(run) = page(Sequence(tree.size())).filter(|it| it.before == *tree.frontier()) {
        run.leaves.into_iter().for_each(|leaf| tree.append(leaf));
    }
    AppliedSuffix { sequences, tree }
}

/// A recovered source's lane to `destination`, which had `size` messages when the era began.
struct SentLane<'a> {
    source: &'a Ledger,
    destination: LedgerId,
    size: u64,
}

impl SentLane<'_> {
    fn tree(&self) -> &MemoryTree {
        self.source.history.lanes.tree(self.destination)
    }
}

impl RecoveredLane for SentLane<'_> {
    type Error = Infallible;

    async fn head_after(&self, sequence: Sequence) -> Result<Option<TreeHead>, Infallible> {
        Ok(self.tree().head_at(sequence.next().0))
    }

    async fn prefix(&self, end: Sequence) -> Result<(TreeHead, ConsistencyProof), Infallible> {
        let head = self.tree().head_at(end.0).expect("it is within the lane");
        Ok((head, self.consistency(head).await?))
    }

    async fn era_starts(&self) -> Result<Vec<(Era, TreeHead)>, Infallible> {
        let starts = self.source.host().relay_state().recoveries().iter();
        Ok(starts.map(|it| (it.header.era, it.header.lane_head(self.destination))).collect())
    }

    async fn consistency(&self, from: TreeHead) -> Result<ConsistencyProof, Infallible> {
        Ok(ConsistencyProof::build(self.tree(), from.size, self.size)
            .expect("it is within the lane"))
    }
}
