//! A scenario: a network, its traffic, its faults, and what must hold.
//!
//! The format is described in `testing/scenarios/README.md`. A [`Scenario`] has been checked: every name
//! in it exists and every value is possible. Whether the network can survive it is not checked.

mod episode;
mod expect;
mod fault;
mod kinds;
mod lane_weights;
mod names;
mod random;
mod spanned;
mod traffic;

use std::{num::NonZeroU64, ops::Range, str::FromStr, time::Duration};

use serde::Deserialize;

pub use episode::Episode;
pub use expect::{Bound, Expectation};
pub use fault::{Abuse, Action, Disk, Fault, Throttle};
pub use kinds::Kinds;
pub use names::Size;
pub use random::{Scale, random};
pub use spanned::ScenarioError;
pub use tidewater_byzantine::Behaviour;
pub use traffic::{MAX_PAYLOAD, Mix, Payload, Phase, Traffic};

use spanned::{Key, SpannedError, seconds};

/// Unless a scenario sets the retention, the audit reads everything after the run, and has this long.
const AUDIT_TIME: Duration = Duration::from_secs(3600);

/// One file's content, with the defaults filled in.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// What it shows, in a sentence.
    pub about: String,
    /// How long the run waits for the last messages after the last phase.
    pub drain_timeout: Duration,
    /// How many nodes of each kind start.
    pub network: Size,
    /// How many gateways the load uses in place of the Rust client, if any.
    pub gateways: u16,
    /// Whether each reference ledger has a mirror. Only a ledger of one replica can.
    pub mirrors: bool,
    /// The time between checkpoints, if not the default.
    pub checkpoint_ms: Option<NonZeroU64>,
    /// How long replicas keep their history, if not for longer than the run.
    pub retention_s: Option<u64>,
    /// How much longer they keep the nodes for consistency proofs, if not for their default.
    pub proof_retention_s: Option<u64>,
    /// The rules under which the network begins, if not the newest.
    pub rules: Option<u16>,
    /// Whether the bench raises no budget, quota or backlog limit for the load.
    pub default_limits: bool,
    /// How many accounts are funded at genesis, over all the ledgers.
    pub accounts: u64,
    /// The load, one phase after another. Never empty.
    pub phases: Vec<Phase>,
    /// The faults, in the file's order.
    pub faults: Vec<Fault>,
    /// What must hold besides the safety promises.
    pub expect: Vec<Expectation>,
}

impl Scenario {
    /// How long the phases last together.
    pub fn length(&self) -> Duration {
        self.phases.iter().map(|phase| phase.length).sum()
    }

    /// Each phase with its place in time.
    pub fn spans(&self) -> impl Iterator<Item = (&Phase, Range<Duration>)> {
        self.phases.iter().scan(Duration::ZERO, |end, phase| {
            *end += phase.length;
            Some((phase, *end - phase.length..*end))
        })
    }

    /// The phase that plays at `time`, unless the last has ended.
    pub fn phase_at(&self, time: Duration) -> Option<&Phase> {
        self.spans().find(|(_, span)| span.contains(&time)).map(|(phase, _)| phase)
    }

    /// How many accounts each ledger opens with.
    pub fn accounts_per_ledger(&self) -> u64 {
        self.accounts.div_ceil(self.network.ledgers.into())
    }

    /// The accounts that each ledger opens with beside those, for hostile users.
    pub fn hostile_accounts(&self) -> Range<u64> {
        let needed = self.faults.iter().map(|fault| match &fault.action {
            Action::Abuse(abuse) => abuse.accounts * fault.starts(self.length()).count() as u64,
            _ => 0,
        });
        self.accounts_per_ledger()..self.accounts_per_ledger() + needed.sum::<u64>()
    }

    /// How long replicas keep their history. Unless the file sets that, it outlasts the run and its audit.
    pub fn retention_s(&self) -> u64 {
        self.retention_s.unwrap_or((self.length() + self.drain_timeout + AUDIT_TIME).as_secs())
    }

    /// The nodes' `keep_bytes`. A scenario that sets a retention measures the steady state, in which they
    /// prune as fast as they write, so it keeps nothing by size.
    pub fn keep_bytes(&self) -> Option<u64> {
        self.retention_s.map(|_| 0)
    }

    /// How many ledgers there are once all have joined.
    pub fn ledgers(&self) -> u16 {
        let joins = self.faults.iter().filter(|it| matches!(it.action, Action::Join(_)));
        self.network.ledgers + joins.flat_map(|it| it.starts(self.length())).count() as u16
    }

    /// The accounts that the load does not use: those of hostile users, and then one to fund each
    /// ledger that joins.
    pub fn unrecorded_accounts(&self) -> Range<u64> {
        let hostile = self.hostile_accounts();
        hostile.start..hostile.end + u64::from(self.ledgers() - self.network.ledgers)
    }

    /// Whether the file asks for a conflict to be proven.
    pub fn expects_evidence(&self) -> bool {
        self.expect.iter().any(|it| it.key == "evidence" && it.bound != Bound::AtMost(0.0))
    }
}

impl FromStr for Scenario {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Result<Self, ScenarioError> {
        toml::from_str::<File>(text)
            .map_err(SpannedError::from)
            .and_then(File::check)
            .map_err(|flaw| flaw.within(text))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    about: String,
    drain_timeout_s: Key<f64>,
    #[serde(default)]
    network: names::SizeKeys,
    #[serde(default)]
    traffic: traffic::TrafficKeys,
    #[serde(default)]
    phase: Vec<toml::Spanned<traffic::PhaseKeys>>,
    #[serde(default)]
    fault: Vec<fault::FaultKeys>,
    #[serde(default)]
    expect: expect::ExpectKeys,
}

impl File {
    fn check(self) -> Result<Scenario, SpannedError> {
        let mut network = self.network.check()?;
        let length = traffic::length(&self.phase)?;
        let (joins, kinds): (Vec<_>, Vec<_>) =
            fault::joins(&self.fault, network, length)?.into_iter().unzip();
        (network.ledgers..).zip(kinds).for_each(|(ledger, kind)| network.kinds.set(ledger, kind));
        let phases = traffic::phases(&self.traffic, &self.phase, network, &joins)?;
        let retention = |it| spanned::bounded(it, 1..=1 << 32);
        Ok(Scenario {
            about: self.about,
            drain_timeout: seconds(&self.drain_timeout_s)?.unwrap_or(Duration::from_secs(120)),
            network,
            gateways: spanned::or(&self.network.gateways, 0, 0..=64)?,
            mirrors: self.network.mirrors && network.replicas == 1,
            checkpoint_ms: self.network.checkpoint_ms.as_ref().map(|it| *it.get_ref()),
            retention_s: self.network.retention_s.as_ref().map(retention).transpose()?,
            proof_retention_s: self
                .network
                .proof_retention_s
                .as_ref()
                .map(retention)
                .transpose()?,
            rules: self.network.rules,
            default_limits: self.network.default_limits,
            accounts: self.traffic.accounts(network)?,
            faults: fault::faults(&self.fault, network, length)?,
            expect: self.expect.check()?,
            phases,
        })
    }
}
