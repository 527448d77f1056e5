//! The `[traffic]` table and the phases that override it.

use std::time::Duration;

use serde::Deserialize;
use toml::Spanned;

use super::{
    Size,
    spanned::{Key, SpannedError, bounded, or, stretch},
};

/// The largest payload: 1 MiB.
pub const MAX_PAYLOAD: u32 = tidewater_ledger_state::MAX_DATA as u32;

const MAX_RATE: f64 = 1e8;

/// A stretch of load.
#[derive(Clone, Debug, PartialEq)]
pub struct Phase {
    /// What the report calls it.
    pub name: String,
    /// How long it lasts.
    pub length: Duration,
    /// Messages a second at its start, all lanes together.
    pub rate: f64,
    /// Messages a second at its end.
    pub ramp_to: f64,
    /// Whether it counts in the latency and rate figures.
    pub measured: bool,
    /// What is sent.
    pub traffic: Traffic,
}

/// What the messages of a phase look like.
#[derive(Clone, Debug, PartialEq)]
pub struct Traffic {
    /// The Zipf exponent for senders and for recipients.
    pub account_skew: f64,
    /// The Zipf exponent over the lanes in use.
    pub lane_skew: f64,
    /// The shares of the three kinds of message.
    pub mix: Mix,
    /// The size of a reference, a notice's body or a call's input.
    pub payload: Payload,
    /// Messages in one signed transaction.
    pub batch: u32,
    /// The share of messages that the destination must refuse.
    pub refused: f64,
    /// The share of transactions sent a second time, to another replica.
    pub resubmitted: f64,
    /// Whether a transaction that is told "try later" is dropped, and not sent again.
    pub give_up: bool,
    /// Extra transactions that the source must find invalid, for each valid one.
    pub invalid: f64,
    /// Whether a database's application pipelines its transactions, and confirms them with a flush.
    pub pipelined: bool,
    /// Status queries for each message.
    pub polls: f64,
    /// The sources in use.
    pub from: Vec<u16>,
    /// The destinations in use.
    pub to: Vec<u16>,
}

/// Shares that add up to one. A kind that is left out has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    /// Asset transfers.
    pub transfer: f64,
    /// Collateral notices.
    pub notice: f64,
    /// Contract calls.
    pub call: f64,
}

/// A log-normal distribution of sizes in bytes, cut at `max`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payload {
    /// Half are smaller.
    pub median: u32,
    /// One in a hundred would be larger, but for `max`.
    pub p99: u32,
    /// None is larger.
    pub max: u32,
}

impl Phase {
    /// How many messages it is expected to send.
    pub fn messages(&self) -> f64 {
        self.rate.midpoint(self.ramp_to) * self.length.as_secs_f64()
    }
}

impl Traffic {
    /// The defaults, over all the lanes of `ledgers` ledgers.
    pub fn ordinary(ledgers: u16) -> Self {
        Self {
            account_skew: 1.0,
            lane_skew: 1.0,
            mix: Mix { transfer: 0.80, notice: 0.15, call: 0.05 },
            payload: Payload { median: 64, p99: 1024, max: 16_384 },
            batch: 1,
            refused: 0.002,
            resubmitted: 0.005,
            give_up: false,
            invalid: 0.0,
            pipelined: false,
            polls: 0.0,
            from: (0..ledgers).collect(),
            to: (0..ledgers).collect(),
        }
    }

    /// The lanes in use, as source and destination.
    pub fn lanes(&self) -> impl Iterator<Item = (u16, u16)> {
        let from = |&source| self.to.iter().map(move |&destination| (source, destination));
        self.from.iter().flat_map(from).filter(|(source, destination)| source != destination)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PayloadKeys {
    median: Key<u32>,
    p99: Key<u32>,
    max: Key<u32>,
}

/// Declares a table that holds the traffic keys beside its own. Serde's `flatten` would lose both
/// the lines and the refusal of unknown keys.
macro_rules! with_traffic_keys {
    ($(#[$derive:meta])? $table:ident { $($own:tt)* }) => {
        $(#[$derive])?
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        pub(super) struct $table {
            $($own)*
            account_skew: Key<f64>,
            lane_skew: Key<f64>,
            mix: Key<Mix>,
            payload: Key<PayloadKeys>,
            batch: Key<u32>,
            refused: Key<f64>,
            resubmitted: Key<f64>,
            give_up: Option<bool>,
            invalid: Key<f64>,
            pipelined: Option<bool>,
            polls: Key<f64>,
            from: Key<Vec<u16>>,
            to: Key<Vec<u16>>,
        }

        impl $table {
            fn over(&self, base: &Traffic, size: Size) -> Result<Traffic, SpannedError> {
                Ok(Traffic {
                    account_skew: or(&self.account_skew, base.account_skew, 0.0..=100.0)?,
                    lane_skew: or(&self.lane_skew, base.lane_skew, 0.0..=100.0)?,
                    mix: self.mix.as_ref().map_or(Ok(base.mix), mix)?,
                    payload: payload(&self.payload, base.payload)?,
                    batch: or(&self.batch, base.batch, 1..=1_000_000)?,
                    refused: or(&self.refused, base.refused, 0.0..=1.0)?,
                    resubmitted: or(&self.resubmitted, base.resubmitted, 0.0..=1.0)?,
                    give_up: self.give_up.unwrap_or(base.give_up),
                    invalid: or(&self.invalid, base.invalid, 0.0..=1.0)?,
                    pipelined: self.pipelined.unwrap_or(base.pipelined),
                    polls: or(&self.polls, base.polls, 0.0..=1000.0)?,
                    from: ledgers(&self.from, &base.from, size)?,
                    to: ledgers(&self.to, &base.to, size)?,
                })
            }
        }
    };
}

with_traffic_keys!(#[derive(Default)] TrafficKeys { accounts: Key<u64>, });
with_traffic_keys!(PhaseKeys {
    name: Option<String>,
    seconds: Spanned<f64>,
    rate: Spanned<f64>,
    ramp_to: Key<f64>,
    measured: Option<bool>,
});

impl TrafficKeys {
    pub(super) fn accounts(&self, size: Size) -> Result<u64, SpannedError> {
        or(&self.accounts, 2_000_000, u64::from(size.ledgers)..=1_000_000_000)
    }
}

/// How long the phases last together.
pub(super) fn length(phases: &[Spanned<PhaseKeys>]) -> Result<Duration, SpannedError> {
    phases.iter().map(|it| stretch(&it.get_ref().seconds)).sum()
}

/// Checks the phases. Each may name the ledgers whose time in `joins` is before its start.
pub(super) fn phases(
    traffic: &TrafficKeys,
    phases: &[Spanned<PhaseKeys>],
    size: Size,
    joins: &[Duration],
) -> Result<Vec<Phase>, SpannedError> {
    if phases.is_empty() {
        return Err(SpannedError::at(0..0, "a scenario needs at least one [[phase]]"));
    }
    let base = traffic.over(&Traffic::ordinary(size.ledgers), size)?;
    let check = |(index, table): (usize, &Spanned<PhaseKeys>)| {
        let keys = table.get_ref();
        let start = length(&phases[..index])?;
        let joined = joins.partition_point(|at| *at < start) as u16;
        let size = Size { ledgers: size.ledgers + joined, ..size };
        let rate = bounded(&keys.rate, 0.0..=MAX_RATE)?;
        let phase = Phase {
            name: keys.name.clone().unwrap_or_else(|| format!("phase {index}")),
            length: stretch(&keys.seconds)?,
            rate,
            ramp_to: or(&keys.ramp_to, rate, 0.0..=MAX_RATE)?,
            measured: keys.measured.unwrap_or(true),
            traffic: keys.over(&base, size)?,
        };
        if phase.traffic.lanes().next().is_none() {
            let cause = [&keys.to, &keys.from, &traffic.to].into_iter().flatten().next();
            let span = cause.map_or(table.span(), Spanned::span);
            return Err(SpannedError::at(
                span,
                "`from` and `to` leave no lane between two ledgers",
            ));
        }
        let has_no_contracts = !phase.traffic.lanes().any(|lane| size.kinds.carries_calls(lane));
        match keys.mix.as_ref().or(traffic.mix.as_ref()).filter(|it| it.get_ref().call > 0.0) {
            Some(mix) if has_no_contracts => {
                Err(SpannedError::at(mix.span(), "calls need a lane between two reference ledgers"))
            }
            _ => Ok(phase),
        }
    };
    phases.iter().enumerate().map(check).collect()
}

fn mix(key: &Spanned<Mix>) -> Result<Mix, SpannedError> {
    let Mix { transfer, notice, call } = *key.get_ref();
    let sum = transfer + notice + call;
    if transfer.min(notice).min(call) >= 0.0 && (0.98..=1.02).contains(&sum) {
        return Ok(Mix { transfer: transfer / sum, notice: notice / sum, call: call / sum });
    }
    Err(SpannedError::at(key.span(), "the shares must add up to 1, and none may be negative"))
}

fn payload(key: &Key<PayloadKeys>, base: Payload) -> Result<Payload, SpannedError> {
    let Some(keys) = key.as_ref().map(Spanned::get_ref) else { return Ok(base) };
    let median = or(&keys.median, base.median, 0..=MAX_PAYLOAD)?;
    Ok(Payload {
        median,
        p99: or(&keys.p99, base.p99.max(median), median..=u32::MAX)?,
        max: or(&keys.max, base.max.max(median), 0..=MAX_PAYLOAD)?,
    })
}

fn ledgers(key: &Key<Vec<u16>>, base: &[u16], size: Size) -> Result<Vec<u16>, SpannedError> {
    let Some(key) = key else { return Ok(base.to_vec()) };
    let mut listed = key.get_ref().clone();
    listed.sort_unstable();
    listed.dedup();
    match listed.last() {
        Some(&last) if last < size.ledgers => Ok(listed),
        _ => Err(SpannedError::at(
            key.span(),
            format!("list ledgers from 0 to {}", size.ledgers - 1),
        )),
    }
}
