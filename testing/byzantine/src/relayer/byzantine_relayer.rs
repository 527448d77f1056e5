//! The parts that all Byzantine relayers share: connections to the ledgers, and counters. A
//! submission counts as refused unless the ledger accepted it or gave no answer.

use std::{ops::Range, sync::Arc};

use anyhow::Result;
use tidewater_connector::{Destination, Source, SubmitResult};
use tidewater_net::{Contact, Dialer, Network};
use tidewater_protocol::{BatchWithProof, Delivery, LedgerId, MemoryTree, Sequence, Submission};
use tidewater_relayer::{CHUNK_BYTES, Config};
use tokio::sync::Semaphore;

use super::opportunities::Opportunity;
use crate::Counters;

/// How many uploads and other tasks may be in progress. Beyond that the attacker skips an
/// opportunity.
const OPEN: usize = 512;

#[derive(Clone)]
pub(super) struct ByzantineRelayer {
    pub network: Arc<Network>,
    pub dialer: Dialer,
    pub sources: Arc<[Arc<dyn Source>]>,
    pub destinations: Arc<[Arc<dyn Destination>]>,
    pub counters: Counters,
    open: Arc<Semaphore>,
}

impl ByzantineRelayer {
    pub fn new(config: &Config, counters: Counters) -> Result<Self> {
        let (network, dialer) = (Arc::new(Network::load(&config.network)?), config.dialer()?);
        let (sources, destinations) =
            tidewater_connector::connect_all(&network, &dialer, rand::random());
        let (sources, destinations) = (sources.into(), destinations.into());
        Ok(Self {
            network,
            dialer,
            sources,
            destinations,
            counters,
            open: Arc::new(Semaphore::new(OPEN)),
        })
    }

    /// Every replica, with its ledger.
    pub fn replicas(&self) -> impl Iterator<Item = (LedgerId, Contact)> {
        let of = |id| self.network.replica_contacts(id).into_iter().map(move |it| (id, it));
        self.network.ledgers().flat_map(of)
    }

    /// Runs a task in the background, unless too many are in progress.
    pub fn spawn<F>(&self, errand: impl FnOnce(Self) -> F)
    where
        F: Future<Output: Send> + Send + 'static,
    {
        if let Ok(permit) = self.open.clone().try_acquire_owned() {
            let errand = errand(self.clone());
            tokio::spawn(async move { drop((errand.await, permit)) });
        }
    }

    /// Uploads to all replicas of `ledger`, and waits for no verdict. A delivery first goes in a
    /// bundle too, as an honest relayer's does, so that both ways into the ledger are attacked.
    pub fn send(&self, ledger: LedgerId, submission: Submission) {
        if let Submission::Delivery(delivery) = &submission {
            self.destinations[ledger.index()].send_bundle(vec![delivery.clone()]);
        }
        self.spawn(|relayer| async move {
            relayer.counters.sent(1);
            let verdict = relayer.destinations[ledger.index()].submit(submission).await;
            relayer.counters.refused(
                (!matches!(verdict, SubmitResult::Accepted | SubmitResult::TryLater)).into(),
            );
        });
    }

    /// Uploads to the ledger that the delivery names.
    pub fn deliver(&self, delivery: Delivery) {
        self.send(delivery.lane().destination, Submission::Delivery(delivery));
    }

    /// Builds a valid delivery of `range`, from cached messages if they cover it, or else from a
    /// read.
    pub async fn prove(&self, opportunity: &Opportunity, range: Range<u64>) -> Option<Delivery> {
        let Opportunity { lane, head, certified, at_hand, .. } = opportunity;
        let range = Some(range.start..range.end.min(head.size)).filter(|it| !it.is_empty())?;
        let sequences = Sequence(range.start)..Sequence(range.end);
        let excerpt = match at_hand.as_ref().filter(|it| it.messages.first() <= sequences.start) {
            Some(whole) => cut(whole, sequences)?,
            None => {
                let source = &self.sources[lane.source.index()];
                source.read(lane.destination, sequences, *head, CHUNK_BYTES).await.ok()?
            }
        };
        Some(Delivery { certificate: certified.certificate().clone(), batch: excerpt })
    }
}

/// Part of a proved batch that ends where its lane does.
fn cut(whole: &BatchWithProof, part: Range<Sequence>) -> Option<BatchWithProof> {
    let mut tree = MemoryTree::resume(whole.proof.frontier(whole.messages.first().0)?);
    whole.messages.leaf_hashes().for_each(|leaf| tree.append(leaf));
    BatchWithProof::build(
        &tree,
        whole.messages.skip_to(part.start).split_at(part.end).0,
        tree.size(),
    )
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::Testnet;

    use super::*;

    #[test]
    fn any_part_of_the_messages_at_hand_gets_the_proof_that_the_source_would_give() {
        let (mut source, to) = (Testnet::new(4, 2).source(LedgerId(0)), LedgerId(1));
        (0..21).for_each(|body| _ = source.send(to, &[body]));
        let whole = source.batch(to, 6..21, 21);
        for (first, end) in (6..21).flat_map(|first| (first + 1..=21).map(move |end| (first, end)))
        {
            let part = cut(&whole, Sequence(first)..Sequence(end));
            assert_eq!(part, Some(source.batch(to, first..end, 21)));
        }
    }
}
