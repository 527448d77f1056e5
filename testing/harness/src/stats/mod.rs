//! A run's figures, from the load's record, the replicas' timings and `/proc`.

mod clocks;
mod disk;
mod distribution;
mod latency;
mod timings;
mod usage;

pub use clocks::{ClockReading, Skew};
pub use disk::{DiskMeter, DiskUsage};
pub use distribution::{Distribution, Times};
pub use latency::{Latency, LoadTimeline, MessageTimes, Second, TrafficGroups};
pub use timings::Timings;
pub use usage::{DATABASES, Meter, ResourceSample, STANDBYS, Usage};
