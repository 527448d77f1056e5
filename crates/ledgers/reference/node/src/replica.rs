//! Puts one replica together, on any runtime and any links, and is the handle that the world holds.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tidewater_connector::InboundLane;
use tidewater_ledger_state::{Block, ExecutedBlock, LedgerConfig, LedgerState, ScheduledRecovery};
use tidewater_ledger_store::Store;
use tidewater_protocol::{Digest, Height, SigningKey, VerifiedHeader};
use tokio::sync::{Notify, broadcast, mpsc, oneshot, watch};

use crate::certificates::Certificates;
use crate::consensus::candidate::Candidate;
use crate::consensus::driver::{ConsensusDriver, Link};
use crate::consensus::pacemaker::Pacemaker;
use crate::consensus::simplex::{Application, ConsensusWal, EngineClock, Inlets, SigningScheme};
use crate::consensus::waste_limit::WasteLimiter;
use crate::execution::committer::Committer;
use crate::execution::executor::{Executor, MAX_BATCH, open_books};
use crate::execution::finality::Sealer;
use crate::mempool::Mempool;
use crate::metrics::Reasons;
use crate::node::{Node, Progress};
use crate::p2p::peers::{Links, Peers};
use crate::p2p::router::Router;
use crate::relay::RelayPermits;
use crate::restore_check::RestoreCheck;
use crate::sync::catch_up::{self, CatchUp};
use crate::timing::Timing;
use crate::validators::{self, Validators};
use crate::workers::Workers;
use crate::{FatalError, Runtime, sync::rejoin};

/// How many blocks a replica may be behind and still be ready: a few seconds' worth.
const READY_LAG: u64 = 64;

/// Told of each block: its height, when it was known to be final and when it was on disk (Unix µs).
pub type Timings = Box<dyn Fn(Height, u64, u64) + Send + Sync>;

/// What a replica is made of.
pub struct Setup {
    /// The ledger's genesis and rules.
    pub charter: LedgerConfig,
    /// This replica's key, which is one of those in the genesis.
    pub key: SigningKey,
    /// Its disk, but for the engine's journal.
    pub store: Store,
    /// The engine's journal.
    pub journal: ConsensusWal,
    /// The way to its peers.
    pub links: Arc<dyn Links>,
    /// The frames from them.
    pub inbox: mpsc::Receiver<(u16, Bytes)>,
    /// The way to the validators. Without it, the replica trusts that its ledger has lost no block,
    /// and that most of its ledger's clocks are right.
    pub validators: Option<Arc<dyn Validators>>,
    /// Where it reports its times.
    pub timings: Timings,
}

/// A final block that a quorum has on disk, and what it did.
#[derive(Debug)]
pub struct Sealed {
    /// The header, and its proof.
    pub finality: VerifiedHeader,
    /// The block.
    pub block: Arc<Block>,
    /// What it did.
    pub executed: ExecutedBlock,
    /// Each inbound lane after it.
    pub inbound: Vec<InboundLane>,
    /// The recovery that is pending after it.
    pub scheduled_recovery: Option<ScheduledRecovery>,
}

/// A running replica.
#[derive(Clone)]
pub struct Replica {
    pub(crate) node: Arc<Node>,
    pub(crate) relay_permits: Arc<RelayPermits>,
    pub(crate) refused: Reasons,
    pub(crate) rate_limited: Reasons,
}

impl Replica {
    /// Starts a replica, which stops when the calling task ends. The future ends if it fails first.
    pub fn start<R: Runtime>(
        mut context: R,
        setup: Setup,
    ) -> Result<(Self, impl Future<Output = FatalError> + Send + use<R>), FatalError> {
        let Setup { charter, key, store, journal, links, inbox, validators, timings } = setup;
        let (genesis, ledger) = (&charter.genesis, charter.ledger);
        let replicas = &genesis.ledger(ledger)?.replicas;
        let me = (0..).zip(replicas).find(|(_, known)| **known == key.verifying_key());
        let (Some((me, _)), Some(seats)) = (me, SigningScheme::new(genesis, ledger, &key)) else {
            return Err(FatalError::ForeignKey(ledger));
        };
        let peers = Peers::new(links, me, replicas.len() as u16, context.next_u64());
        let books = open_books(&charter, &store)?;
        let header = books.header().clone();
        let executed_in = crate::execution::executor::view_at(&store, header.height)?;
        let decision = crate::execution::executor::stored_decision(&store, &seats, &mut context)?;
        let (failures, mut failed) = mpsc::channel(1);
        let (greeting, mut secret) = (Some(context.next_u64()), [0; 32]);
        context.fill_bytes(&mut secret);
        let timing = Timing::new(charter.checkpoint_ms);
        let pacemaker = Mutex::new(Pacemaker::new(timing, replicas.len()));
        let waste = Mutex::new(WasteLimiter::new(replicas.len()));
        let workers = Workers::new(context.child("workers"));
        let node = Arc::new(Node {
            ledger,
            first_parent: LedgerState::first_parent(&charter),
            charter,
            key,
            store,
            journal,
            pool: Mutex::new(Mempool::new(&books)),
            books: RwLock::new(books),
            relay_state_snapshot: Mutex::default(),
            certificates: Certificates::new(Digest(secret)),
            peers,
            inlets: Inlets::default(),
            engine_clock: EngineClock::new(workers.clone()),
            workers,
            timing,
            pacemaker,
            waste,
            timings,
            decisions: watch::Sender::new(decision),
            executed: watch::Sender::new(Link::of_header(&header)),
            tip: watch::Sender::new(None),
            sealed: broadcast::Sender::new(32),
            wake_consensus: Notify::new(),
            advanced: Notify::new(),
            new_transaction: Notify::new(),
            progress: Mutex::new(Progress {
                sealed: header.height,
                executed_in,
                greeting,
                ..Progress::default()
            }),
            validators: Mutex::new(validators::Findings {
                check: if validators.is_some() {
                    RestoreCheck::Undecided
                } else {
                    RestoreCheck::Current
                },
                ..Default::default()
            }),
            failures,
        });
        let replica = Self {
            node: node.clone(),
            relay_permits: Arc::default(),
            refused: Reasons::default(),
            rate_limited: Reasons::default(),
        };
        let endings = crate::endings::keep_finality(node.clone());
        context.child("endings").spawn(|_| endings);
        let testimony = crate::witness::testify(node.clone());
        context.child("witness").spawn(|_| testimony);
        if let Some(validators) = validators {
            let node = node.clone();
            context
                .child("validators")
                .spawn(|context| validators::consult(context, node, validators));
        }
        let life = context.child("life").spawn(|context| live(context, node, seats, inbox));
        let failure = async move {
            tokio::select! {
                biased;
                Some(failure) = failed.recv() => failure,
                ended = life => ended.map_or(FatalError::Stopped, |Err(failure)| failure),
            }
        };
        Ok((replica, failure))
    }

    /// The ledger's genesis and rules.
    pub fn charter(&self) -> &LedgerConfig {
        &self.node.charter
    }

    /// What is on disk. It may be a few blocks ahead of the [tip](Self::tip).
    pub fn store(&self) -> &Store {
        &self.node.store
    }

    /// The books. They may be ahead of the disk: wait for the [tip](Self::tip) to reach their height
    /// before telling anyone what they say. Execution waits while they are held.
    pub fn books(&self) -> RwLockReadGuard<'_, LedgerState> {
        self.node.books.read()
    }

    /// The newest sealed block, or `None` while this replica has not caught up.
    pub fn tip(&self) -> watch::Receiver<Option<Arc<Sealed>>> {
        self.node.tip.subscribe()
    }

    /// Whether this replica has caught up, hears from enough peers to make a quorum with them,
    /// and is not far behind the blocks that they vouch for.
    pub fn is_ready(&self) -> bool {
        let peers = &self.node.peers;
        let vouched = peers.vouched(|status| status.sealed).unwrap_or_default();
        let own = self.node.tip.borrow().as_ref().map(|tip| tip.block.height);
        peers.statuses().len() + 1 >= peers.quorum()
            && own.is_some_and(|own| vouched.0 <= own.0 + READY_LAG)
    }

    /// The index of the replica that leads the current view, as far as this one knows.
    pub fn leader(&self) -> u16 {
        self.node.pacemaker.lock().leader()
    }

    /// The replicas that lose their turns as leaders for now, because a view of theirs failed.
    pub fn skipped_leaders(&self) -> Vec<u16> {
        self.node.pacemaker.lock().skipped().iter().copied().collect()
    }

    /// Whether its ledger has stopped making blocks, or has more work than it can carry.
    pub fn is_overloaded(&self) -> bool {
        self.node.is_voting() && self.node.pacemaker.lock().is_overloaded(self.node.workers.now())
    }

    /// Each new tip. Heights jump when the replica takes a snapshot from its peers.
    pub fn sealed(&self) -> broadcast::Receiver<Arc<Sealed>> {
        self.node.sealed.subscribe()
    }

    /// How many transactions wait for a block.
    pub fn pending(&self) -> usize {
        self.node.pool.lock().transactions.len()
    }

    /// Stops the replica, because its disk was found to be damaged.
    pub fn fail(&self, error: tidewater_ledger_store::Error) {
        self.node.fail(error);
    }
}

/// Starts each part, and ends when one that the others cannot do without ends.
async fn live(
    context: impl Runtime,
    node: Arc<Node>,
    seats: SigningScheme,
    inbox: mpsc::Receiver<(u16, Bytes)>,
) -> Result<Infallible, FatalError> {
    let (to_orderer, arrivals) = mpsc::channel(64);
    let (from_follower, fetched) = mpsc::channel(1);
    let (to_sealer, durable) = mpsc::channel(256);
    let (to_executor, jobs) = mpsc::channel(MAX_BATCH);
    let (from_engine, requests) = mpsc::channel(64);
    let task = |label| (context.child(label), node.clone());

    let (seal, its_node) = task("seal");
    let sealer = seal.dedicated().spawn(|context| Sealer::new(context, its_node).run(durable));
    let router = Router::new(node.clone(), to_orderer, to_sealer.clone());
    context.child("route").spawn(|_| router.run(inbox));

    let (to_committer, commits) = mpsc::channel(MAX_BATCH);
    let (commit, its_node) = task("commit");
    let committer = Committer { node: its_node, sealer: to_sealer };
    let its_committer = committer.clone();
    let committing = commit.dedicated().spawn(|_| its_committer.run(commits));

    let (replayed, has_replayed) = oneshot::channel();
    let (execute, its_node) = task("execute");
    let executor = execute.dedicated().spawn(|context| async move {
        let executor = Executor { context, node: its_node, committer, commits: to_committer };
        executor.replay().await?;
        let _ = replayed.send(());
        executor.run(jobs).await
    });
    if has_replayed.await.is_err() {
        return Err(why(executor.await));
    }

    let kept = node.store.unsettled_blocks()?.into_iter().map(|block| Candidate::new(&node, block));
    let kept = kept.collect::<Result<_, _>>()?;
    let (order, its_node) = task("order");
    let (jobs, application) =
        (to_executor.clone(), Application::new(from_engine, node.decisions.clone()));
    // The orderer and the engine do little but answer each other, so they share a thread.
    let ordering = order.dedicated().spawn(|context| async move {
        let engine = rejoin::run(context.child("join"), its_node.clone(), seats, application);
        tokio::select! {
            biased;
            () = ConsensusDriver::new(context, its_node, jobs, kept).run(requests, arrivals, fetched) => {}
            () = engine => {}
        }
    });
    for peer in node.peers.others() {
        let (poll, node) = task("poll");
        poll.spawn(move |context| catch_up::poll(context, node, peer));
    }
    let (follow, its_node) = task("follow");
    follow.spawn(|context| {
        CatchUp { context, node: its_node, orderer: from_follower, executor: to_executor }.run()
    });
    let (tend, its_node) = task("tend");
    let tender = tend.dedicated().spawn(|context| catch_up::tend(context, its_node));

    Err(tokio::select! {
        biased;
        // The committer ends when the executor does, which knows the cause.
        ended = executor => why(ended),
        ended = committing => why(ended),
        ended = sealer => why(ended),
        ended = tender => why(ended),
        cause = node.journal.failure() => FatalError::Journal(cause),
        _ = ordering => FatalError::Stopped,
    })
}

fn why(ended: Result<Result<(), FatalError>, commonware_runtime::Error>) -> FatalError {
    ended.ok().and_then(Result::err).unwrap_or(FatalError::Stopped)
}
