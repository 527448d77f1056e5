//! A run's figures, from the load's record, the replicas' timings and `/proc`.

mod clocks;
mod disk;
mod latency;
mod spread;
mod timings;
mod usage;

pub use clocks::{Reading, Skew};
pub use disk::{DiskMeter, DiskUsage};
pub use latency::{Calendar, Journey, Latency, Second};
pub use spread::{Spread, Times};
pub use timings::Timings;
pub use usage::{Meter, ResourceSample, Usage};
