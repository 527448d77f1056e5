//! Fetches handovers from the sources and committee changes from the validators. Verification runs
//! on blocking threads.

use std::{io, sync::Arc, time::SystemTime};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_connector::{EPOCHS_PER_READ, LedgerError, Source};
use tidewater_net::{Channel, Dialer, Network};
use tidewater_protocol::{Decode, Epoch, Genesis};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::offenders::Offenders;
use crate::timing::change_poll;
use crate::{
    CommitteeChain, CommitteeHistory, Reply, Request, TrustAnchor, largest_proposal,
    rotation_client::exchange,
};

/// After each reply, a validator is not polled for this many times as long as the reply took to
/// verify.
const PAUSE_PER_COST: u32 = 100;
/// The bound on that pause, since this process may itself have been paused while it verified.
const LONGEST_PAUSE: std::time::Duration = std::time::Duration::from_secs(10);

/// Extends `committees` with the handovers that `source` has now. It reads further pages only while
/// each one advances along this node's own chain, so the source cannot prolong it.
pub async fn read_committees(
    mut committees: CommitteeHistory,
    source: &dyn Source,
) -> Result<CommitteeHistory, LedgerError> {
    // For a source that is off the chain, only a later recovery is of interest.
    let mut from = committees.next_to_read().unwrap_or(Epoch(u64::MAX));
    let (mut handovers, mut is_first) = (source.handovers(from).await?, true);
    loop {
        let is_full = handovers.certified.len().max(handovers.changes.len()) >= EPOCHS_PER_READ;
        let era = committees.era();
        let update = spawn_blocking(move || {
            committees.update(handovers);
            committees
        });
        committees = update.await.map_err(|error| LedgerError::Unavailable(error.to_string()))?;
        // The changes of a source's earlier eras may bring the chain up to its recovery's committee,
        // or to the keys that sign its proof. So they are read even if its handovers do not advance.
        let wanted = committees.next_to_read().filter(|it| *it > from || committees.era() != era);
        let next = wanted.unwrap_or(committees.committee_chain().epoch());
        let reads_on = if committees.era() == era { is_full && next > from } else { is_first };
        if !reads_on {
            return Ok(committees);
        }
        let Ok(more) = source.handovers(next).await else { return Ok(committees) };
        (from, handovers, is_first) = (next, more, false);
    }
}

/// The one [`CommitteeChain`] that the tasks of a relayer, a gateway or a command share.
#[derive(Clone, Debug)]
pub struct SharedChain {
    chain: watch::Sender<CommitteeChain>,
    /// The network that grows with the chain. The operator may put a trust anchor beside its file.
    network: Option<Network>,
    /// The modification time of that file when it was last read.
    anchor_written: Arc<Mutex<Option<SystemTime>>>,
    /// The members that have sent invalid votes. They outlast a subscription, which ends when a ledger joins.
    pub(crate) offenders: Arc<Offenders>,
}

impl From<Arc<Genesis>> for SharedChain {
    /// A chain that always begins with the genesis committee.
    fn from(genesis: Arc<Genesis>) -> Self {
        CommitteeChain::from_genesis(&genesis).into()
    }
}

impl From<CommitteeChain> for SharedChain {
    /// A chain that keeps its trust anchor, and tells no network of its growth.
    fn from(chain: CommitteeChain) -> Self {
        Self {
            chain: watch::Sender::new(chain),
            network: None,
            anchor_written: Arc::default(),
            offenders: Arc::default(),
        }
    }
}

impl SharedChain {
    /// A chain that begins with the genesis committee, or with the trust anchor beside the network
    /// file. It has the changes that this process has verified already, since a ledger that joined
    /// does not serve those before its time.
    pub fn of(network: &Network) -> Self {
        let chain = CommitteeChain::known_to(network, TrustAnchor::of(network.genesis()));
        Self {
            chain: watch::Sender::new(chain),
            network: Some(network.clone()),
            anchor_written: Arc::default(),
            offenders: Arc::default(),
        }
    }

    /// A snapshot of the chain.
    pub fn get(&self) -> CommitteeChain {
        self.chain.borrow().clone()
    }

    /// Watches the chain.
    pub fn subscribe(&self) -> watch::Receiver<CommitteeChain> {
        self.chain.subscribe()
    }

    /// Extends the chain to `other`, if it is a prefix of `other`.
    pub fn merge(&self, other: &CommitteeChain) {
        if self.chain.send_if_modified(|chain| chain.merge(other)) {
            self.publish();
        }
    }

    /// Waits until the chain has reached `epoch`.
    pub(crate) async fn await_epoch(&self, epoch: Epoch) {
        self.chain.subscribe().wait_for(|chain| chain.epoch() >= epoch).await.ok();
    }

    fn publish(&self) {
        self.network.iter().for_each(|network| self.get().publish_to(network));
    }

    /// Starts again from the operator's trust anchor, if there is a new one that is not on the chain.
    pub fn load_anchor(&self) -> io::Result<()> {
        let Some(network) = &self.network else { return Ok(()) };
        let Some(path) = &network.anchor_path() else { return Ok(()) };
        let written = std::fs::metadata(path).and_then(|it| it.modified()).ok();
        let (mut known, chain) = (self.anchor_written.lock(), self.get());
        if *known != written
            && let Some(anchor) =
                TrustAnchor::load(path, chain.genesis().network).map_err(|error| {
                    io::Error::other(format!("cannot use {}: {error}", path.display()))
                })?
            && !chain.contains(anchor.epoch, anchor.committee.digest())
        {
            self.chain.send_replace(CommitteeChain::known_to(network, anchor));
            self.publish();
        }
        *known = written;
        Ok(())
    }

    /// Runs [`read_committees`] along this chain, and extends the chain by the changes that
    /// `source` reports.
    pub async fn read_committees(
        &self,
        mut committees: CommitteeHistory,
        source: &dyn Source,
    ) -> Result<CommitteeHistory, LedgerError> {
        if let Err(error) = self.load_anchor() {
            tracing::warn!(%error, "the trust anchor is ignored");
        }
        committees.on_chain(&self.get());
        let committees = read_committees(committees, source).await?;
        self.merge(committees.committee_chain());
        Ok(committees)
    }

    /// Asks the newest committee for its successor until the chain changes. One honest member is enough.
    pub async fn await_change(&self, dialer: &Dialer) {
        let mut changes = self.chain.subscribe();
        let chain = changes.borrow_and_update().clone();
        let members = chain.validators(chain.epoch());
        // The polls are staggered, so the first honest answer comes early in each period.
        let polls = (0..).zip(&members).map(async |(index, member)| {
            sleep(change_poll(members.len()) * index / members.len() as u32).await;
            self.poll_member(&chain, dialer.channel(&member.contact())).await
        });
        tokio::select! {
            _ = changes.changed() => {}
            _ = join_all(polls) => {}
        }
    }

    /// Polls one member for a successor of the newest committee of `chain`.
    async fn poll_member(&self, chain: &CommitteeChain, member: Channel) {
        let (epoch, committee) = (chain.epoch(), chain.current().digest());
        let request = Request { epoch, committee, offer: None };
        let period = change_poll(chain.current().len());
        loop {
            let reply = exchange(chain.genesis(), member.clone(), &request).await;
            let (shared, mut chain) = (self.clone(), chain.clone());
            let check = spawn_blocking(move || {
                let (began, keys) = (Instant::now(), largest_proposal(chain.genesis()));
                if let Some(Ok(Reply::Decided(change))) =
                    reply.map(|bytes| Reply::with_keys_up_to(keys, bytes))
                    && chain.extend(&change) == Ok(true)
                {
                    shared.merge(&chain);
                }
                began.elapsed()
            });
            let pause = check.await.unwrap_or_default() * PAUSE_PER_COST;
            sleep(pause.clamp(period, LONGEST_PAUSE)).await;
        }
    }
}
