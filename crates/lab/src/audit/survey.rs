//! Reads a network's [`Holdings`] from its replicas, all at once and on every core.
//!
//! One replica of each ledger gives its blocks in full. Every replica gives each finality proof and
//! entry that it holds, its balances, its evidence, and a share of the outboxes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::{TryStreamExt, future::join_all};
use parking_lot::Mutex;
use tidewater_proof::{Header, Lane, LedgerId, TreeHead};
use tidewater_wire::{Network, NodeName};
use tokio::{task::spawn_blocking, time::sleep};

use super::{
    Examiner, Findings, Holdings, Ledger, Promise, Witness, outbox::outbox, replica::Replica,
};
use crate::figures::Reading;

/// How many blocks or excerpts of one stream are being checked at once.
pub(super) const IN_PARALLEL: usize = 12;
/// How often, and how long apart, the replicas are asked whether they have come to rest.
const SETTLING: (u32, Duration) = (300, Duration::from_millis(100));

/// By replica, its newest header and its frozen inbound lanes.
type Standings = BTreeMap<NodeName, (Header, Vec<LedgerId>)>;

/// Returns a way to ask where the replicas among `names` stand. Those that are silent are left out.
pub fn standings(network: &Network, names: &[NodeName]) -> impl AsyncFn() -> Standings + use<> {
    let replicas = Replica::among(network, names);
    async move || ask_standings(&replicas).await
}

/// Returns a way to read the clocks of the replicas among `names`. Those that are silent are left out.
pub fn clocks(network: &Network, names: &[NodeName]) -> impl AsyncFn() -> Vec<Reading> + use<> {
    let replicas = Replica::among(network, names);
    async move || {
        join_all(replicas.iter().map(Replica::clock)).await.into_iter().flatten().collect()
    }
}

async fn ask_standings(replicas: &[Replica]) -> Standings {
    let answers = replicas.iter().map(async |it| Some((it.name, it.standing().await?)));
    join_all(answers).await.into_iter().flatten().collect()
}

/// Reads the replicas among `names`, which should be all that are honest and alive. Unless some
/// are `partitioned`, it gives those that are behind half a minute to catch up.
/// The `captured` ledgers are not read, and are left empty.
pub async fn survey(
    network: &Network,
    names: &[NodeName],
    captured: &BTreeSet<LedgerId>,
    partitioned: bool,
) -> Result<Holdings> {
    let replicas = Replica::among(network, names);
    let mut standings = ask_standings(&replicas).await;
    for _ in 0..SETTLING.0 {
        sleep(SETTLING.1).await;
        let before = std::mem::replace(&mut standings, ask_standings(&replicas).await);
        let is_level = |replica: &Replica| {
            let now = newest(&standings, replica.ledger).map(lanes);
            let level = before.get(&replica.name).map(|(header, _)| lanes(header)) == now;
            now.is_some()
                && (level || partitioned && newest(&before, replica.ledger).map(lanes) == now)
        };
        if replicas.iter().all(is_level) {
            break;
        }
    }
    let answering = |it: &&Replica| standings.contains_key(&it.name);
    let mut successors = Vec::new();
    for replica in replicas.iter().filter(answering) {
        successors.extend(replica.successors().await.unwrap_or_default());
    }
    let examiner = Arc::new(Examiner::new(network.genesis().clone(), successors));
    let mut flaws = Findings::default();
    for silent in replicas.iter().filter(|it| !partitioned && !answering(it)) {
        flaws.add(Promise::Readable, || format!("{} does not answer", silent.name));
    }
    let replicas = replicas.iter().filter(answering).cloned().collect();
    let holdings = Mutex::new(Holdings { flaws, ..Holdings::default() });
    let survey =
        Arc::new(Survey { network: network.clone(), replicas, standings, examiner, holdings });
    let readable = network.ledgers().filter(|id| !captured.contains(id));
    let tasks = Vec::from_iter(readable.map(|id| tokio::spawn(survey.clone().ledger(id))));
    let mut ledgers =
        Vec::from_iter(network.ledgers().map(|id| Ledger::new(id, network.ledgers().len())));
    for task in tasks {
        let ledger = task.await?;
        let place = ledger.id.index();
        ledgers[place] = ledger;
    }
    let holdings = std::mem::take(&mut *survey.holdings.lock());
    Ok(Holdings { ledgers, ..holdings })
}

fn newest(standings: &Standings, ledger: LedgerId) -> Option<&Header> {
    let headers = standings.values().map(|(header, _)| header);
    headers.filter(|header| header.ledger == ledger).max_by_key(|header| header.height)
}

/// Balances change only when this does.
pub(super) fn lanes(header: &Header) -> (Vec<(LedgerId, TreeHead)>, &[u64]) {
    (header.lanes().collect(), &header.applied)
}

struct Survey {
    network: Network,
    replicas: Vec<Replica>,
    standings: Standings,
    examiner: Arc<Examiner>,
    /// The evidence and the flaws so far.
    holdings: Mutex<Holdings>,
}

impl Survey {
    /// The result, or else a flaw on the record.
    fn unless_flawed<T>(&self, who: impl std::fmt::Display, result: Result<T>) -> Option<T> {
        let note = |error| {
            self.holdings.lock().flaws.add(Promise::Readable, || format!("{who}: {error:#}"));
        };
        result.map_err(note).ok()
    }

    fn tip(&self, replica: &Replica) -> &Header {
        &self.standings[&replica.name].0
    }

    async fn ledger(self: Arc<Self>, id: LedgerId) -> Ledger {
        let mut ledger = Ledger::new(id, self.network.ledgers().len());
        let mut replicas = self.replicas.clone();
        replicas.retain(|replica| replica.ledger == id);
        replicas.sort_by_key(|replica| std::cmp::Reverse(self.tip(replica).height));
        let tip = replicas.first().map(|it| self.tip(it)).context("no replica answers");
        let Some(tip) = self.unless_flawed(format!("ledger/{id}"), tip) else { return ledger };
        let witnesses = replicas.iter().map(|it| tokio::spawn(self.clone().witness(it.clone())));
        let witnesses = Vec::from_iter(witnesses);

        // Whichever replica gives out, the next goes on from there.
        let mut read = Ok(());
        for replica in &replicas {
            read = self.read_chain(replica, tip.height.0, &mut ledger).await;
            if read.is_ok() {
                break;
            }
        }
        self.unless_flawed(format!("ledger/{id}"), read);
        replicas.retain(|replica| lanes(self.tip(replica)) == lanes(tip));
        for (destination, head) in tip.lanes() {
            let lane = Lane { source: id, destination };
            let outbox = self.unless_flawed(lane, outbox(&replicas, lane, head).await);
            ledger.outboxes[destination.index()] = outbox.unwrap_or_default();
        }
        ledger.witnesses = join_all(witnesses).await.into_iter().flatten().flatten().collect();
        ledger
    }

    async fn read_chain(&self, replica: &Replica, tip: u64, ledger: &mut Ledger) -> Result<()> {
        let id = ledger.id;
        let examine = |block| {
            let examiner = self.examiner.clone();
            let examined = spawn_blocking(move || examiner.examine(id, &block));
            async { Ok(examined.await?) }
        };
        let blocks = replica.blocks(ledger.headers.len() as u64 + 1..tip + 1, true);
        let mut blocks = std::pin::pin!(blocks.map_ok(examine).try_buffered(IN_PARALLEL));
        while let Some(examined) = blocks.try_next().await? {
            let flaws = &mut self.holdings.lock().flaws;
            if let Err(error) = examined.and_then(|block| ledger.append(block, flaws)) {
                let (name, height) = (replica.name, ledger.headers.len() + 1);
                flaws.add(Promise::Finality, || format!("{name} at height {height}: {error}"));
                return Err(error);
            }
        }
        Ok(())
    }

    async fn witness(self: Arc<Self>, replica: Replica) -> Option<Witness> {
        self.unless_flawed(replica.name, self.question(&replica).await)
    }

    async fn question(&self, replica: &Replica) -> Result<Witness> {
        let (tip, id) = (self.tip(replica), replica.ledger);
        let balances = replica.balances(self.network.description().parameters.assets).await?;
        let after = ask_standings(std::slice::from_ref(replica)).await;
        let at_rest = [newest(&after, id), newest(&self.standings, id)]
            .iter()
            .all(|other| other.is_none_or(|other| lanes(other) == lanes(tip)));
        let evidence = replica.evidence().await?;
        self.holdings.lock().evidence.extend(evidence.into_iter().map(|it| (it.id(), it)));

        let first = replica.first_held(tip.height.0.max(1)).await?;
        let digest = |block| {
            let examiner = self.examiner.clone();
            let header = spawn_blocking(move || examiner.header(id, &block));
            async { Ok(header.await??.digest()) }
        };
        let blocks = replica.blocks(first..tip.height.0 + 1, false);
        let headers = blocks.map_ok(digest).try_buffered(IN_PARALLEL).try_collect().await?;
        Ok(Witness { name: replica.name, first, headers, balances: at_rest.then_some(balances) })
    }
}
