//! Decides whether a governor signs a recovery, what has become of it, and whether another ledger's
//! governor adopts it (protocol.md, section 6, "Recovery").

use anyhow::{Context, Result, ensure};
use tidewater_aggregator::CommitteeHistory;
use tidewater_host::ScheduledRecovery;
use tidewater_protocol::{Committee, Epoch, Era, Header, Recovery, RecoveryProof};

/// How far the ledger that is to be recovered has come.
pub struct EraState {
    current: Era,
    scheduled: Option<Era>,
}

impl EraState {
    /// A ledger that runs in the `current` era.
    pub fn new(current: Era, scheduled: Option<ScheduledRecovery>) -> Self {
        Self { current, scheduled: scheduled.map(|it| it.era) }
    }

    /// The era that a new plan begins.
    pub fn next_era(&self) -> Era {
        self.current.max(self.scheduled.unwrap_or_default()).next()
    }

    /// Whether a recovery that begins `era` is still to be signed, and not pending or in effect already.
    /// Fails if the ledger, which has this `name`, must not begin that era.
    pub fn needs_signing(&self, era: Era, name: &str) -> Result<bool> {
        let next = self.next_era();
        // An era only rises, so one that skips could leave none for a later recovery.
        ensure!(
            era <= next,
            "the plan names era {era}, but ledger {name}'s next is {next}: propose a new plan"
        );
        Ok(era == next)
    }
}

/// What has become of an order whose era a ledger has accepted.
#[derive(Debug, PartialEq, Eq)]
pub enum RecoveryOutcome {
    /// It waits for its delay.
    Pending {
        /// The Unix time at which its era begins.
        due_ms: u64,
    },
    /// Its era has begun.
    InEffect,
    /// Another order has taken its era, or a later one.
    Replaced,
}

impl RecoveryOutcome {
    /// Whether the ledger has handed over in the era of `order`, so that its `newest` header no longer
    /// shows how that era began.
    pub fn needs_recovery(order: &Recovery, newest: &Header) -> bool {
        newest.era == order.era && newest.epoch > order.epoch
    }

    /// The outcome of `order` on the ledger with this `name`, which has `shown` its last recovery if that
    /// is [needed](Self::needs_recovery). An error means that the ledger's answers do not tell yet.
    pub fn of(
        order: &Recovery,
        newest: &Header,
        scheduled: Option<ScheduledRecovery>,
        shown: Option<&Recovery>,
        name: &str,
    ) -> Result<Self> {
        let terms = |it: &Recovery| (it.era, it.epoch, it.committee.digest());
        let (found, outcome) = if newest.era < order.era {
            let scheduled = scheduled.filter(|it| it.era >= order.era);
            let ScheduledRecovery { era, epoch, committee, due_ms } =
                scheduled.with_context(|| format!("ledger {name} does not show the order"))?;
            ((era, epoch, committee), Self::Pending { due_ms })
        } else if Self::needs_recovery(order, newest) {
            let shown = shown.filter(|it| it.era >= order.era);
            let shown =
                shown.with_context(|| format!("ledger {name} does not show its recovery"))?;
            (terms(shown), Self::InEffect)
        } else {
            ((newest.era, newest.epoch, newest.committee), Self::InEffect)
        };
        Ok(if found == terms(order) { outcome } else { Self::Replaced })
    }
}

/// The recovery in a source's `history` that a plan for `committee` in `epoch` adopts. `None` if the source
/// has not begun the plan's era, which the plan names once one of the source's governors has signed.
pub fn recovery_to_adopt<'a>(
    history: &'a CommitteeHistory,
    scheduled: Option<ScheduledRecovery>,
    (era, epoch, committee): (Option<Era>, Epoch, &Committee),
) -> Option<&'a RecoveryProof> {
    // A copy of a plan may lack the era, and an earlier recovery may have had the same committee.
    let is_awaited = match era {
        Some(era) => history.era() < era,
        None => {
            scheduled.is_some_and(|it| it.era > history.era() && it.committee == committee.digest())
        }
    };
    // The era began with the plan's committee, or has reached it by handovers.
    let has_committee = history.committee(epoch) == Some(committee);
    history.recovery().filter(|_| has_committee && !is_awaited)
}
