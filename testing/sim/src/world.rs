//! The state that all of a run's tasks share: the clock, the random numbers, the network and the
//! invariant checker.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use commonware_runtime::Clock;
use commonware_runtime::deterministic::Context;
use parking_lot::Mutex;
use tidewater_ledger_node::Replica;
use tidewater_ledger_state::LedgerConfig;
use tidewater_ledger_store::Options;
use tidewater_protocol::testing::{Testnet, adding, endorse, ledger_info, revise, spare_key};
use tidewater_protocol::{
    Admission, AppliedChange, AssetInfo, Checkpoint, Committee, CommitteeChange, Decode, Encode,
    Epoch, Genesis, LedgerId, Rules, SigningKey, Submission,
};

use crate::Counters;
use crate::attack::Stall;
use crate::invariants::Invariants;
use crate::net::{Name, Net, Packet};
use crate::rng::SimRng;

/// The ledgers of genesis.
pub const LEDGERS: [LedgerId; 2] = [LedgerId(0), LedgerId(1)];
/// The ledger that joins in some scenarios.
pub const NEWCOMER: LedgerId = LedgerId(2);
/// The length of a list by ledger, with the newcomer.
pub const ALL_LEDGERS: usize = 3;
/// The validators that are in both committees. The next two ranges are those that leave and those
/// that join.
pub const STAYING: std::ops::Range<u16> = 0..37;
pub const LEAVING: std::ops::Range<u16> = 37..40;
pub const JOINING: std::ops::Range<u16> = 40..43;

/// The rules under which every seed of this process runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum SimRules {
    /// Rules 1 throughout.
    #[value(name = "1")]
    One,
    /// Rules 2 from genesis.
    #[default]
    #[value(name = "2")]
    Two,
    /// Rules 1, and a switch to rules 2 wherever a scenario would replace validators.
    Switch,
}

impl SimRules {
    /// The rules under which a network begins.
    pub fn at_genesis(self) -> Rules {
        if self == Self::Two { Rules::TWO } else { Rules::ONE }
    }
}

/// The process's rules. They can be set only before its first seed runs.
pub static RULES: OnceLock<SimRules> = OnceLock::new();

pub fn rules() -> SimRules {
    *RULES.get_or_init(SimRules::default)
}

// Made once for all seeds, since 40 proofs of possession take long to check.
pub static NETWORK: LazyLock<Testnet> = LazyLock::new(|| {
    let mut network = Testnet::under(rules().at_genesis(), 40, LEDGERS.len() as u16);
    network.genesis.recovery_delay_ms = 500;
    network
});
pub static SUCCESSORS: LazyLock<Committee> = LazyLock::new(|| match rules() {
    SimRules::Switch => NETWORK.switched(&NETWORK.genesis.committee),
    _ => NETWORK.committee(JOINING.chain(STAYING)),
});

/// The successors, with the newcomer and its asset in their register.
pub static ADMITTING: LazyLock<Committee> = LazyLock::new(|| {
    let asset = AssetInfo { name: "CHF".into(), home: Some(NEWCOMER), decimals: 2 };
    adding(&NETWORK.committee(JOINING.chain(STAYING)), &[ledger_info(NEWCOMER)], &[asset])
});
/// Genesis with that register, for the invariants and for connections to the newcomer.
pub static JOINED: LazyLock<Genesis> = LazyLock::new(|| NETWORK.genesis.at(&ADMITTING));
static ADMISSION: LazyLock<Admission<AppliedChange>> = LazyLock::new(|| {
    NETWORK.admission([NETWORK.change(Epoch(0), &NETWORK.genesis.committee, &ADMITTING)])
});

/// The ledger whose keys are replaced in some scenarios.
pub const REVISED_LEDGER: LedgerId = LedgerId(0);
/// Its replicas that get new keys. Every quorum has one of them, and one that keeps its key.
pub const REKEYED: std::ops::Range<u16> = 0..2;
/// Genesis with that revision.
pub static REVISED: LazyLock<Genesis> = LazyLock::new(|| {
    let revisions = revise(&NETWORK.genesis, REVISED_LEDGER, |terms| {
        REKEYED.for_each(|it| terms.keys.replicas[usize::from(it)] = spare_key(it).verifying_key());
    });
    NETWORK.genesis.revised(&revisions).expect("the governors have signed")
});
/// The founders' endorsement of that revision, and the committee that it installs.
pub static ENDORSEMENT: LazyLock<(CommitteeChange, Committee)> = LazyLock::new(|| {
    endorse(REVISED.network, Epoch(0), &REVISED.committee, REVISED.ring.revisions(REVISED_LEDGER))
});

/// The key of each ledger's one account.
pub fn payer() -> SigningKey {
    SigningKey::from_seed([7; 32])
}

/// The first ledger of genesis that is not this one.
pub fn other(ledger: LedgerId) -> LedgerId {
    LedgerId((ledger.0 == 0).into())
}

/// What a seed decides before anything runs.
pub struct Setup {
    /// Whether the newcomer joins.
    pub joins: bool,
    pub snapshot_blocks: u64,
    pub lane_limit: u64,
    pub retention_ms: u64,
    pub segment_bytes: u64,
    /// The validators whose keys an attacker has.
    pub byzantine_validators: BTreeSet<u16>,
    /// The replicas whose keys an attacker has.
    pub byzantine_replicas: BTreeSet<(LedgerId, u16)>,
}

impl Setup {
    /// Every ledger that runs sooner or later.
    pub fn ledgers(&self) -> Vec<LedgerId> {
        LEDGERS.into_iter().chain(self.joins.then_some(NEWCOMER)).collect()
    }

    /// Those ledgers, except `ledger`.
    pub fn others(&self, ledger: LedgerId) -> Vec<LedgerId> {
        self.ledgers().into_iter().filter(|it| *it != ledger).collect()
    }

    pub fn charter(&self, ledger: LedgerId) -> LedgerConfig {
        let keys = payer().verifying_key().0.to_vec().into();
        let mut charter = LedgerConfig::new(NETWORK.genesis.clone(), ledger, keys);
        (charter.snapshots.blocks, charter.lane_limit) = (self.snapshot_blocks, self.lane_limit);
        charter.contracts.clear();
        if ledger == NEWCOMER { charter.admitted_by(ADMISSION.clone()) } else { charter }
    }

    pub fn store(&self, ledger: LedgerId) -> Options {
        let options = Options::new(NETWORK.genesis.network, ledger, LEDGERS.len() as u16);
        Options { retention_ms: self.retention_ms, segment_bytes: self.segment_bytes, ..options }
    }
}

pub struct World {
    clock: Context,
    pub rng: SimRng,
    pub setup: Setup,
    pub genesis: Arc<Genesis>,
    pub net: Mutex<Net>,
    /// The replicas that are running.
    pub replicas: Mutex<BTreeMap<Name, Replica>>,
    /// The validators that are running, and the newest checkpoint that each signed, by ledger.
    pub signed: Mutex<BTreeMap<Name, [Option<Checkpoint>; ALL_LEDGERS]>>,
    /// For each ledger, invalid submissions that its Byzantine replica will propose.
    pub invalid_submissions: Mutex<[Vec<Submission>; ALL_LEDGERS]>,
    /// Each validator's record of the committee agreement. It is kept beside the key, so it
    /// survives a lost data disk.
    pub rotation_files: Mutex<BTreeMap<Name, bytes::Bytes>>,
    /// The replicas that run with the keys of [`REVISED`].
    pub revised: Mutex<BTreeSet<Name>>,
    /// Whether the corrupt validators keep their votes on handovers to themselves.
    pub withholds_handovers: AtomicBool,
    /// What each Byzantine replica does in place of forging, if anything.
    pub stall: Mutex<Option<Stall>>,
    pub invariants: Mutex<Invariants>,
    pub counters: Mutex<Counters>,
    broken: Mutex<Option<anyhow::Error>>,
}

impl World {
    pub fn new(clock: Context, rng: SimRng, setup: Setup) -> Self {
        Self {
            clock,
            rng,
            invariants: Mutex::new(Invariants::new(&setup)),
            setup,
            genesis: Arc::new(NETWORK.genesis.clone()),
            net: Mutex::default(),
            replicas: Mutex::default(),
            signed: Mutex::default(),
            invalid_submissions: Mutex::default(),
            rotation_files: Mutex::default(),
            revised: Mutex::default(),
            withholds_handovers: AtomicBool::default(),
            stall: Mutex::default(),
            counters: Mutex::default(),
            broken: Mutex::default(),
        }
    }

    pub fn now(&self) -> Duration {
        self.clock.current().duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + use<> {
        self.clock.sleep(duration)
    }

    pub fn post(&self, from: Name, is_addressee: impl Fn(Name) -> bool, packet: Packet) {
        self.net.lock().post((&self.rng, self.now()), from, is_addressee, &Arc::new(packet));
    }

    /// Uploads to all of a ledger's replicas.
    pub fn submit(&self, from: Name, ledger: LedgerId, submission: Submission) {
        // Its bytes hold fewer rows than its sender may have had at hand.
        let submission = Submission::from_bytes(submission.to_bytes()).unwrap_or(submission);
        self.post(from, |to| to.is_replica_of(ledger), Packet::Submission(submission));
    }

    /// Counts and logs an event.
    pub fn note(&self, event: &'static str, about: impl std::fmt::Debug) {
        tracing::info!("{:>6} ms  {event}: {about:?}", self.now().as_millis());
        self.counters.lock().add(event, 1);
    }

    /// Runs a check of the invariants. The first violation ends the run.
    pub fn check_invariants(&self, show: impl FnOnce(&mut Invariants) -> Result<()>) {
        if let Err(error) = show(&mut self.invariants.lock()) {
            self.broken.lock().get_or_insert(error.context(format!("at {:?}", self.now())));
        }
    }

    /// Logs each replica's height, and how many votes the last checkpoints have.
    pub fn log_progress(&self) {
        for (name, replica) in &*self.replicas.lock() {
            let (store, tip) =
                (replica.store(), replica.tip().borrow().as_ref().map(|it| it.block.height));
            let (held, unsealed) = (store.oldest().0..=store.committed().0, store.first_unsealed());
            tracing::info!(?name, ?tip, ?held, %unsealed, snapshot = ?store.snapshot_height());
        }
        for source in self.setup.ledgers() {
            let cast = &self.invariants.lock().votes.cast;
            for (checkpoint, votes) in
                cast.iter().filter(|(it, _)| it.source == source).rev().take(3)
            {
                let Checkpoint { height, epoch, rows, .. } = checkpoint;
                tracing::info!(%source, %height, %epoch, ?rows, votes = votes.len());
            }
        }
    }

    /// Whether a ledger of genesis has ended epoch 0, which shows that the validators have decided.
    pub fn has_handed_over(&self) -> bool {
        let chains = &self.invariants.lock().chains;
        LEDGERS.iter().any(|it| chains[it.index()].header().next_epoch() > Epoch(0))
    }

    pub fn verdict(&self) -> Result<()> {
        self.broken.lock().take().map_or(Ok(()), Err)
    }
}
