//! A time series of throughput and latency, with one sample for each reading of the network's
//! health. It has gaps for periods in which nobody asked.

use std::collections::VecDeque;

use parking_lot::Mutex;
use serde::Serialize;
use utoipa::ToSchema;

use crate::Health;

const SAMPLES: usize = 600;

/// The totals over all lanes at one moment.
#[derive(Clone, Serialize, ToSchema)]
pub struct Sample {
    time_ms: u64,
    /// Messages applied per second.
    rate: f64,
    /// Messages that are final and not yet applied.
    backlog: u64,
    /// The median of the lanes' latencies.
    median_ms: Option<u64>,
    /// The largest of the lanes' latencies.
    slowest_ms: Option<u64>,
}

#[derive(Default)]
pub struct TimeSeries(Mutex<VecDeque<Sample>>);

impl TimeSeries {
    pub fn record(&self, Health { time_ms, lanes, .. }: &Health) {
        let mut latencies = Vec::from_iter(lanes.iter().filter_map(|lane| lane.latency_ms));
        latencies.sort_unstable();
        let mut samples = self.0.lock();
        if samples.len() == SAMPLES {
            samples.pop_front();
        }
        samples.push_back(Sample {
            time_ms: *time_ms,
            rate: lanes.iter().filter_map(|lane| lane.rate).fold(0.0, |sum, rate| sum + rate),
            backlog: lanes.iter().filter_map(|lane| lane.backlog).fold(0, u64::saturating_add),
            median_ms: latencies.get(latencies.len() / 2).copied(),
            slowest_ms: latencies.last().copied(),
        });
    }

    /// Returns the samples taken after `time_ms`, oldest first.
    pub fn since(&self, time_ms: u64) -> Vec<Sample> {
        self.0.lock().iter().filter(|sample| sample.time_ms > time_ms).cloned().collect()
    }
}
