//! A distribution of times. Every value counts, and a percentile errs upwards, by 0.1% at most.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Collects times in microseconds.
#[derive(Clone)]
pub struct Times(Histogram<u64>);

/// What a report says of a distribution.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Distribution {
    /// How many times there were.
    pub count: u64,
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The longest.
    pub max_ms: f64,
}

impl Default for Times {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three significant digits are allowed"))
    }
}

impl Times {
    /// Adds the time between two moments. Clocks read by different threads may cross: that is 0.
    pub fn add(&mut self, from_us: u64, to_us: u64) {
        let time = to_us.saturating_sub(from_us);
        if self.0.record(time).is_err() {
            self.0.saturating_record(time);
        }
    }

    /// The summary, unless nothing was added.
    pub fn spread(&self) -> Option<Distribution> {
        let millis = |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3;
        (!self.0.is_empty()).then(|| Distribution {
            count: self.0.len(),
            p50_ms: millis(0.5),
            p99_ms: millis(0.99),
            max_ms: millis(1.0),
        })
    }
}
