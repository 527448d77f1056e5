//! The auditor's verified copy of the ledgers' blocks and outbound lanes.
//!
//! It only grows, and each step goes on from where the last one stopped. So it can be read in one go
//! after a run, or follow a network that prunes its history while the run lasts.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tidewater_deploy::NetworkDir;
use tidewater_net::{Dialer, Network, NodeName};
use tidewater_protocol::{Committee, Header, Lane, LedgerId};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    BlockVerifier, Findings, Ledger, Promise, outbox, replica::Replica, survey::IN_PARALLEL,
};

const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
/// How long one replica is read before another is tried, in case it has stopped.
const STEP_TIMEOUT: Duration = Duration::from_secs(2);

/// What has been read of a network so far.
pub struct Archive {
    pub(super) network: Network,
    /// Where the databases are found.
    pub(super) dir: NetworkDir,
    pub(super) dialer: Dialer,
    pub(super) examiner: Arc<BlockVerifier>,
    /// By id. A captured ledger's stays empty.
    pub(super) ledgers: Vec<tokio::sync::Mutex<Ledger>>,
    pub(super) captured: BTreeSet<LedgerId>,
    /// The accounts of which no load keeps a record.
    pub(super) unrecorded: Range<u64>,
    /// The proofs that failed.
    pub(super) flaws: Mutex<Findings>,
}

impl Archive {
    /// An empty archive, which will read every ledger but the `captured`, as the caller that `dialer` is.
    /// No load keeps a record of the `hostile` accounts, so what they asked for is read from the blocks.
    pub fn new(
        dir: &NetworkDir,
        dialer: Dialer,
        captured: BTreeSet<LedgerId>,
        hostile: Range<u64>,
    ) -> Arc<Self> {
        let network = dir.network();
        let admissions = network.ledgers().filter_map(|ledger| network.admission(ledger)?.0.pop());
        let admitting = admissions.map(|change| change.committee);
        let empty = |id| Ledger::new(id, network.ledgers().len()).into();
        Arc::new(Self {
            unrecorded: hostile.clone(),
            examiner: Arc::new(
                BlockVerifier::new(network.genesis().clone(), admitting.collect())
                    .with_hostile_accounts(hostile),
            ),
            ledgers: network.ledgers().map(empty).collect(),
            network: network.clone(),
            dir: dir.clone(),
            flaws: Mutex::default(),
            dialer,
            captured,
        })
    }

    /// Adds committees that no handover in a ledger's blocks names: a ledger that joins begins with one.
    pub fn add_committees(&self, committees: impl IntoIterator<Item = Committee>) {
        self.examiner.add_committees(committees);
    }

    /// Keeps reading the replicas among `names` until it is dropped. Whichever fails is passed over.
    pub async fn follow(self: Arc<Self>, names: Vec<NodeName>) {
        let replicas = Replica::among(&self.network, &self.dialer, &names);
        let follow = async |id| {
            let own = Vec::from_iter(replicas.iter().filter(|it| it.ledger == id));
            for &replica in own.iter().cycle() {
                _ = timeout(STEP_TIMEOUT, self.read_news(replica)).await;
                sleep(FOLLOW_INTERVAL).await;
            }
        };
        join_all(self.network.ledgers().map(follow)).await;
    }

    async fn read_news(&self, replica: &Replica) -> Result<()> {
        let Some((tip, _)) = replica.standing().await else { return Ok(()) };
        let ledger = &mut *self.ledgers[replica.ledger.index()].lock().await;
        self.read_chain(replica, &tip, ledger).await?;
        for (destination, head) in tip.lanes() {
            let (lane, known) = (
                Lane { source: ledger.id, destination },
                &mut ledger.outboxes[destination.index()],
            );
            outbox::extend(std::slice::from_ref(replica), lane, head, known).await?;
        }
        Ok(())
    }

    /// Verifies and appends the headers up to `tip` that an agent has kept and `ledger` lacks.
    async fn read_headers(&self, agent: &Replica, tip: &Header, ledger: &mut Ledger) -> Result<()> {
        let heights = ledger.headers.last().map_or(1, |it| it.height.0 + 1)..=tip.height.0;
        let mut headers = stream::iter(heights).map(|it| agent.header(it)).buffered(IN_PARALLEL);
        while let Some(kept) = headers.try_next().await? {
            let Some(signed) = kept else { continue };
            let header = &signed.header;
            let follows = |last: &Header| match last.height.0 + 1 == header.height.0 {
                true => last.digest() == header.parent,
                false => last.height < header.height,
            };
            let is_signed =
                signed.verify(self.network.genesis()).is_ok() && header.ledger == ledger.id;
            if !is_signed || !ledger.headers.last().is_none_or(follows) {
                let how =
                    || format!("{} has a false header at height {}", agent.name, header.height);
                self.flaws.lock().add(Promise::Finality, how);
                bail!(how());
            }
            ledger.headers.push(signed.header);
        }
        Ok(())
    }

    /// Examines and appends the blocks up to `tip` that `ledger` lacks.
    pub(super) async fn read_chain(
        &self,
        replica: &Replica,
        tip: &Header,
        ledger: &mut Ledger,
    ) -> Result<()> {
        if replica.is_agent {
            return self.read_headers(replica, tip, ledger).await;
        }
        let id = ledger.id;
        let examine = |block| {
            self.examiner.learn_committees(&block);
            let examiner = self.examiner.clone();
            let examined = spawn_blocking(move || examiner.examine(id, &block));
            async { Ok(examined.await?) }
        };
        let blocks = replica.blocks(ledger.headers.len() as u64 + 1..tip.height.0 + 1, true);
        let mut blocks = std::pin::pin!(blocks.map_ok(examine).try_buffered(IN_PARALLEL));
        while let Some(examined) = blocks.try_next().await? {
            let flaws = &mut self.flaws.lock();
            if let Err(error) = examined.and_then(|block| ledger.append(block, flaws)) {
                let (name, height) = (replica.name, ledger.headers.len() + 1);
                flaws.add(Promise::Finality, || format!("{name} at height {height}: {error}"));
                return Err(error);
            }
        }
        Ok(())
    }
}
