//! The scenarios that a seed chooses from.

mod absence;
mod captured_ledger;
mod closing;
mod far_handover;
mod fork;
mod join;
mod lost_disks;
mod random_faults;
mod revision;

use anyhow::Result;
use commonware_runtime::deterministic::Context;
use tidewater_protocol::Digest;

use crate::cluster::Cluster;
use crate::net::Name;
use crate::rng::SimRng;
use crate::world::JOINING;
use crate::{Counters, restores};
use random_faults::Governance;

/// A kind of run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// Random faults within the fault model, and then only 27 validators and one relayer.
    RandomFaults,
    /// Random faults during a governance recovery of one ledger.
    Recovery,
    /// Random faults while a third ledger joins.
    Join,
    /// Random faults while a ledger's keys are replaced. It needs rules 2.
    Revision,
    /// A source forks, and some validators sign both branches.
    Fork {
        /// How many validators sign both branches: 13 or 14.
        twins: usize,
    },
    /// A guilty quorum forges a handover to its own keys, at a height that the source never
    /// reaches.
    FarHandover,
    /// An attacker holds every replica key of one ledger.
    Capture,
    /// Two or three replicas of a ledger lose their disks, or one does beside a Byzantine replica.
    LostDisks,
    /// Nodes are away, often for longer than the retention, while a Byzantine replica tries to halt
    /// its ledger for good.
    Absence,
    /// Both ledgers' governors close their lanes under load and crashes. It needs rules 2.
    Closing,
    /// Reference ledgers and databases go back to their backups under load, and their owners follow the
    /// runbooks. Each ledger is whole again, or is refused and succeeded. It needs rules 2.
    Restores,
}

impl Scenario {
    /// The seeds of [`Scenario::Recovery`]. The ranges are disjoint, so that a seed that once failed
    /// keeps its scenario.
    pub const RECOVERY_SEEDS: std::ops::Range<u64> = 1_000_000..2_000_000;

    /// The seeds of [`Scenario::FarHandover`].
    pub const FAR_HANDOVER_SEEDS: std::ops::Range<u64> = 1_000_000_000..1_000_100_000;

    /// The seeds of [`Scenario::Capture`].
    pub const CAPTURE_SEEDS: std::ops::Range<u64> = 2_000_000_000..2_000_100_000;

    /// The seeds of [`Scenario::Join`].
    pub const JOIN_SEEDS: std::ops::Range<u64> = 3_000_000..4_000_000;

    /// The seeds of [`Scenario::LostDisks`].
    pub const LOST_DISK_SEEDS: std::ops::Range<u64> = 4_000_000..5_000_000;

    /// The seeds of [`Scenario::Absence`].
    pub const ABSENCE_SEEDS: std::ops::Range<u64> = 5_000_000..6_000_000;

    /// The seeds of [`Scenario::Closing`].
    pub const CLOSING_SEEDS: std::ops::Range<u64> = 8_000_000..9_000_000;

    /// The seeds of [`Scenario::Revision`].
    pub const REVISION_SEEDS: std::ops::Range<u64> = 9_000_000..10_000_000;

    /// The seeds of [`Scenario::Restores`].
    pub const RESTORE_SEEDS: std::ops::Range<u64> = 10_000_000..11_000_000;

    /// Other seeds that end in 8 or 9 fork a source.
    /// Those of [`Self::RECOVERY_SEEDS`] recover one.
    pub fn of(seed: u64) -> Self {
        match seed % 10 {
            _ if Self::RECOVERY_SEEDS.contains(&seed) => Self::Recovery,
            _ if Self::FAR_HANDOVER_SEEDS.contains(&seed) => Self::FarHandover,
            _ if Self::CAPTURE_SEEDS.contains(&seed) => Self::Capture,
            _ if Self::JOIN_SEEDS.contains(&seed) => Self::Join,
            _ if Self::LOST_DISK_SEEDS.contains(&seed) => Self::LostDisks,
            _ if Self::ABSENCE_SEEDS.contains(&seed) => Self::Absence,
            _ if Self::CLOSING_SEEDS.contains(&seed) => Self::Closing,
            _ if Self::REVISION_SEEDS.contains(&seed) => Self::Revision,
            _ if Self::RESTORE_SEEDS.contains(&seed) => Self::Restores,
            8 => Self::Fork { twins: 13 },
            9 => Self::Fork { twins: 14 },
            _ => Self::RandomFaults,
        }
    }

    /// Returns what happened, and the fingerprint of a scenario that has no tasks.
    pub(crate) async fn play(
        self,
        context: Context,
        seed: u64,
    ) -> Result<(Counters, Option<Digest>)> {
        let rng = SimRng::new(seed);
        let cluster = match self {
            Self::Restores => {
                return restores::play(rng).map(|(counters, it)| (counters, Some(it)));
            }
            Self::RandomFaults => random_faults::play(context, rng, None).await?,
            Self::Recovery => random_faults::play(context, rng, Some(Governance::Recovery)).await?,
            Self::Join => random_faults::play(context, rng, Some(Governance::Join)).await?,
            Self::Revision => random_faults::play(context, rng, Some(Governance::Revision)).await?,
            Self::Fork { twins } => fork::play(context, rng, twins).await?,
            Self::Capture => captured_ledger::play(context, rng).await?,
            Self::LostDisks => lost_disks::play(context, rng).await?,
            Self::Absence => absence::play(context, rng).await?,
            Self::Closing => closing::play(context, rng).await?,
            Self::FarHandover => far_handover::play(context, rng).await?,
        };
        let (mut counters, invariants) =
            (cluster.world.counters.lock().clone(), cluster.world.invariants.lock());
        for chain in &invariants.chains {
            counters.add("blocks audited", chain.header().height.0);
            counters.add("messages applied", chain.applied.iter().sum());
            counters.add("deliveries that a block held in vain", chain.skipped);
        }
        counters.add("votes in doubt after a lost disk", invariants.consensus_votes.excused);
        counters.add("simulated milliseconds", cluster.world.now().as_millis() as u64);
        Ok((counters, None))
    }
}

/// Adds four replicas of each ledger, the founders, two relayers, and the newcomers if they are wanted.
fn assemble(cluster: &mut Cluster, with_newcomers: bool) {
    for ledger in cluster.world.setup.ledgers() {
        (0..4).for_each(|index| cluster.add(Name::Replica { ledger, index, twin: false }));
    }
    let validators = 0..if with_newcomers { JOINING.end } else { JOINING.start };
    validators.for_each(|number| cluster.add(Name::Validator { number, twin: false }));
    (0..2).for_each(|number| cluster.add(Name::Relayer(number)));
}
