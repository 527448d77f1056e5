//! The `[expect]` table: bounds on a run's figures.

use std::collections::BTreeMap;

use serde::Deserialize;
use toml::Spanned;

use super::spanned::{SpannedError, bounded};

const KEYS: [&str; 20] = [
    "p50_ms",
    "p99_ms",
    "max_ms",
    "worst_lane_p99_ms",
    "end_to_end_p99_ms",
    "sql_p99_ms",
    "http_p99_ms",
    "bystander_p99_ms",
    "answer_p99_ms",
    "rate",
    "recovery_s",
    "evidence",
    "cores",
    "memory_gb",
    "disk_gb",
    "worst_second_p99_ms",
    "unexplained_p99_ms",
    "resent",
    "lane_full",
    "catch_up_s",
];

/// A bound on one figure.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Expectation {
    /// The figure's name, in the file and in the report.
    pub key: &'static str,
    /// What it may be.
    pub bound: Bound,
}

/// A limit, which the figure may equal.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bound {
    /// A ceiling.
    AtMost(f64),
    /// A floor.
    AtLeast(f64),
}

impl Bound {
    /// Whether `figure` keeps the limit.
    pub fn admits(self, figure: f64) -> bool {
        match self {
            Self::AtMost(limit) => figure <= limit,
            Self::AtLeast(limit) => figure >= limit,
        }
    }
}

impl std::fmt::Display for Bound {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::AtMost(limit) => write!(f, "at most {limit}"),
            Self::AtLeast(limit) => write!(f, "at least {limit}"),
        }
    }
}

#[derive(Default, Deserialize)]
#[serde(transparent)]
pub(super) struct ExpectKeys(BTreeMap<String, Spanned<f64>>);

impl ExpectKeys {
    pub(super) fn check(&self) -> Result<Vec<Expectation>, SpannedError> {
        self.0.iter().map(|(name, value)| expectation(name, value)).collect()
    }
}

fn expectation(name: &str, value: &Spanned<f64>) -> Result<Expectation, SpannedError> {
    let Some(key) = KEYS.into_iter().find(|&key| key == name) else {
        let problem = format!("unknown field `{name}`, expected one of {}", KEYS.join(", "));
        return Err(SpannedError::at(value.span(), problem));
    };
    let limit = bounded(value, 0.0..=1e12)?;
    let bound = match key {
        "evidence" if limit.fract() != 0.0 => {
            return Err(SpannedError::at(
                value.span(),
                "`evidence` is a whole number of conflicts",
            ));
        }
        "evidence" if limit > 0.0 => Bound::AtLeast(limit),
        "rate" => Bound::AtLeast(limit),
        _ => Bound::AtMost(limit),
    };
    Ok(Expectation { key, bound })
}
