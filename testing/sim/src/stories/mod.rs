//! What happens in a run.

mod capture;
mod fork;
mod storm;
mod usurpation;

use anyhow::Result;
use commonware_runtime::deterministic::Context;

use crate::Tally;
use crate::dice::Dice;
use crate::net::Name;
use crate::stage::Stage;
use crate::world::{COMING, LEDGERS};

/// The kinds of run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Story {
    /// Every kind of fault within the limits, and then exactly 27 validators and one relayer.
    Storm,
    /// The same, while governors recover one ledger.
    Recovery,
    /// A source forks, and so many validators sign both branches.
    Fork {
        /// 13 or 14.
        twins: usize,
    },
    /// A quorum hands over to puppets at a height that never comes.
    Usurpation,
    /// An attacker holds every replica key of one ledger.
    Capture,
}

impl Story {
    /// They lie apart, so that the seeds which once failed keep their stories.
    pub const RECOVERY_SEEDS: std::ops::Range<u64> = 1_000_000..2_000_000;

    /// The seeds of [`Story::Usurpation`].
    pub const USURPATIONS: std::ops::Range<u64> = 1_000_000_000..1_000_100_000;

    /// The seeds of [`Story::Capture`].
    pub const CAPTURES: std::ops::Range<u64> = 2_000_000_000..2_000_100_000;

    /// Other seeds that end in 8 or 9 fork a source.
    /// Those of [`Self::RECOVERY_SEEDS`] recover one.
    pub fn of(seed: u64) -> Self {
        match seed % 10 {
            _ if Self::RECOVERY_SEEDS.contains(&seed) => Self::Recovery,
            _ if Self::USURPATIONS.contains(&seed) => Self::Usurpation,
            _ if Self::CAPTURES.contains(&seed) => Self::Capture,
            8 => Self::Fork { twins: 13 },
            9 => Self::Fork { twins: 14 },
            _ => Self::Storm,
        }
    }

    pub(crate) async fn play(self, context: Context, seed: u64) -> Result<Tally> {
        let dice = Dice::new(seed);
        let stage = match self {
            Self::Storm => storm::play(context, dice, false).await?,
            Self::Recovery => storm::play(context, dice, true).await?,
            Self::Fork { twins } => fork::play(context, dice, twins).await?,
            Self::Capture => capture::play(context, dice).await?,
            Self::Usurpation => usurpation::play(context, dice).await?,
        };
        let (mut tally, referee) = (stage.world.tally.lock().clone(), stage.world.referee.lock());
        for chain in &referee.chains {
            tally.add("blocks audited", chain.header().height.0);
            tally.add("messages applied", chain.applied);
            tally.add("deliveries that a block held in vain", chain.skipped);
        }
        tally.add("votes in doubt after a lost disk", referee.engines.excused);
        tally.add("simulated milliseconds", stage.world.now().as_millis() as u64);
        Ok(tally)
    }
}

/// Adds four replicas of each ledger, the founders, two relayers, and the newcomers if they are wanted.
fn assemble(stage: &mut Stage, with_newcomers: bool) {
    for ledger in LEDGERS {
        (0..4).for_each(|index| stage.add(Name::Replica { ledger, index, twin: false }));
    }
    let validators = 0..if with_newcomers { COMING.end } else { COMING.start };
    validators.for_each(|number| stage.add(Name::Validator { number, twin: false }));
    (0..2).for_each(|number| stage.add(Name::Relayer(number)));
}
