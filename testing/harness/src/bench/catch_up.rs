//! Measures `catch_up_s`: from a fault's end until every node that it hit votes again, within a second
//! of its peers.
//!
//! A node is level once it has come as far as its peers had a second earlier: a replica in height, and
//! a validator in the heights that it has signed. A node that another fault has taken down is not waited for,
//! and no validator is expected to sign for a ledger that it cannot reach.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use futures::future::join_all;
use tidewater_deploy::NetworkDir;
use tidewater_ledger_rpc::pb::{
    self, diagnostics_client::DiagnosticsClient, relay_client::RelayClient,
    validator_client::ValidatorClient,
};
use tidewater_net::{Channel, NodeName};
use tidewater_protocol::{Decode, SignedHeader};
use tokio::time::{sleep, timeout};

use crate::{faults::FaultInjector, load::unix_us};

const INTERVAL: Duration = Duration::from_millis(100);
const ANSWER_TIMEOUT: Duration = Duration::from_millis(200);
const ALLOWED_LAG: Duration = Duration::from_secs(1);

/// By ledger, how far each node that is voting has come.
type Progress = BTreeMap<NodeName, BTreeMap<u32, u64>>;

/// The nodes that have yet to catch up, and the longest that any has taken.
#[derive(Default)]
pub(super) struct CatchUp {
    /// Each with the end of its fault, in Unix microseconds.
    behind: BTreeSet<(NodeName, u64)>,
    longest_s: Option<f64>,
}

impl CatchUp {
    /// The longest time so far, counting the nodes that are still behind.
    pub fn longest_s(&self) -> Option<f64> {
        self.behind
            .iter()
            .map(|&(_, ended_us)| since_s(ended_us))
            .chain(self.longest_s)
            .reduce(f64::max)
    }

    /// Watches the founding validators and the replicas, until it is dropped.
    pub async fn watch(
        &mut self,
        dir: &NetworkDir,
        injector: &FaultInjector,
    ) -> std::convert::Infallible {
        let (channels, mut seen) = (channels(dir, injector), BTreeSet::new());
        let mut history = VecDeque::<(Instant, Progress)>::new();
        loop {
            sleep(INTERVAL).await;
            let hit = injector.ended().filter(|(node, _)| channels.contains_key(node));
            self.behind.extend(hit.filter(|&it| seen.insert(it)));
            self.behind.retain(|&(node, _)| injector.is_sound(node));
            if self.behind.is_empty() {
                history.clear();
                continue;
            }
            let asked = channels.iter().filter(|(node, _)| injector.is_sound(**node));
            let answers = join_all(
                asked.map(async |(&node, channel)| Some((node, ask(node, channel).await?))),
            );
            let mut now = Progress::from_iter(answers.await.into_iter().flatten());
            keep_reachable_ledgers(&mut now, channels.keys().filter(|it| injector.is_sound(**it)));
            history.retain(|(at, _)| at.elapsed() <= ALLOWED_LAG);
            history.push_back((Instant::now(), now.clone()));
            for (_, ended_us) in
                self.behind.extract_if(.., |(node, _)| is_level(*node, &now, &history[0].1))
            {
                self.longest_s = Some(since_s(ended_us).max(self.longest_s.unwrap_or(0.0)));
            }
        }
    }
}

fn since_s(time_us: u64) -> f64 {
    unix_us().saturating_sub(time_us) as f64 / 1e6
}

fn channels(dir: &NetworkDir, injector: &FaultInjector) -> BTreeMap<NodeName, Channel> {
    let network = dir.network();
    let replicas = network.ledgers().flat_map(|ledger| network.replica_contacts(ledger));
    let contacts = replicas.chain(network.file().validators.iter().map(|it| it.contact()));
    let named = contacts
        .filter_map(|contact| Some((contact.name.parse().ok()?, dir.dialer().channel(&contact))));
    named.filter(|(node, _)| injector.is_honest(*node)).collect()
}

async fn ask(node: NodeName, channel: &Channel) -> Option<BTreeMap<u32, u64>> {
    let answer = async {
        if let NodeName::Replica(ledger, _) = node {
            let status = RelayClient::new(channel.clone())
                .status(pb::StatusRequest::default())
                .await
                .ok()?
                .into_inner();
            let height = SignedHeader::from_bytes(status.finality).ok()?.header.height;
            let mut diagnostics = DiagnosticsClient::new(channel.clone());
            let condition = diagnostics.condition(pb::ConditionRequest {}).await.ok()?;
            return condition.get_ref().voting.then(|| [(ledger.0.into(), height.0)].into());
        }
        let status = ValidatorClient::new(channel.clone())
            .status(pb::ValidatorStatusRequest::default())
            .await
            .ok()?;
        Some(status.into_inner().sources.iter().map(|it| (it.source, it.signed)).collect())
    };
    timeout(ANSWER_TIMEOUT, answer).await.ok()?
}

/// Drops the heights of each ledger that has no replica among the `sound` nodes.
fn keep_reachable_ledgers<'a>(progress: &mut Progress, sound: impl Iterator<Item = &'a NodeName>) {
    let reachable = BTreeSet::from_iter(sound.filter_map(|node| match node {
        NodeName::Replica(ledger, _) => Some(u32::from(ledger.0)),
        _ => None,
    }));
    progress.values_mut().for_each(|heights| heights.retain(|it, _| reachable.contains(it)));
}

fn is_level(node: NodeName, now: &Progress, earlier: &Progress) -> bool {
    let is_peer = |other: &NodeName| std::mem::discriminant(other) == std::mem::discriminant(&node);
    let peers = || earlier.iter().filter(|(other, _)| is_peer(other)).map(|(_, heights)| heights);
    now.get(&node).is_some_and(|own| {
        own.iter().all(|(ledger, height)| {
            peers().filter_map(|it| it.get(ledger)).all(|theirs| theirs <= height)
        })
    })
}
