//! The cores and the memory that processes use, sampled from `/proc`.
//!
//! A process that dies loses the time since its last sample. Without `/proc` there are no figures.

use std::{collections::BTreeMap, fs};

use serde::Serialize;

use super::DiskUsage;

/// The unit of `/proc/PID/stat`, which Linux fixes for all programs.
const TICKS_A_SECOND: f64 = 100.0;

/// Adds samples up.
#[derive(Default)]
pub struct Meter {
    ticks_by_pid: BTreeMap<u32, u64>,
    roles: BTreeMap<&'static str, Sums>,
    peak_bytes: u64,
    measured_s: f64,
    /// All CPU time so far, measured or not.
    ticks: u64,
    /// By role, the resident bytes at the last sample.
    resident: BTreeMap<&'static str, u64>,
}

#[derive(Default)]
struct Sums {
    ticks: u64,
    peak_bytes: u64,
}

/// What some processes used together.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    /// Mean CPU over the measured phases, if there were any.
    pub cores: Option<f64>,
    /// The peak of their summed resident memory, in units of 10⁹ bytes.
    pub memory_gb: Option<f64>,
}

/// What a network used at one moment. Sizes are in units of 10⁹ bytes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ResourceSample {
    /// Seconds from the start of the first phase.
    pub at_s: f64,
    /// The CPU time of its processes until then.
    pub cpu_s: f64,
    /// Their resident memory, by role.
    pub memory_gb: BTreeMap<&'static str, f64>,
    /// The resident memory of the bench itself, which grows with its record of the messages.
    pub bench_memory_gb: f64,
    /// The space that the nodes' folders take.
    pub disk_gb: f64,
    /// The number of files in them.
    pub files: u64,
}

impl ResourceSample {
    /// Collects the newest readings of the network's meter, the bench's and the disk's.
    pub fn new(at_s: f64, network: &Meter, bench: &Meter, disk: DiskUsage) -> Self {
        let gb = |bytes: u64| bytes as f64 / 1e9;
        Self {
            at_s,
            cpu_s: network.ticks as f64 / TICKS_A_SECOND,
            memory_gb: network.resident.iter().map(|(&role, &bytes)| (role, gb(bytes))).collect(),
            bench_memory_gb: gb(bench.resident.values().sum()),
            disk_gb: gb(disk.bytes),
            files: disk.files,
        }
    }
}

impl Meter {
    /// Reads each process, given with its role. `measured_s` is the time since the last sample if
    /// that lay in a measured phase, and otherwise `None`.
    pub fn sample(&mut self, processes: &[(&'static str, u32)], measured_s: Option<f64>) {
        let mut resident = BTreeMap::<_, u64>::new();
        for &(role, pid) in processes {
            let Some((ticks, bytes)) = read(pid) else { continue };
            let before = self.ticks_by_pid.insert(pid, ticks).unwrap_or(0);
            self.ticks += ticks.saturating_sub(before);
            if measured_s.is_some() {
                self.roles.entry(role).or_default().ticks += ticks.saturating_sub(before);
            }
            *resident.entry(role).or_default() += bytes;
        }
        self.measured_s += measured_s.unwrap_or(0.0);
        self.peak_bytes = self.peak_bytes.max(resident.values().sum());
        for (&role, &bytes) in &resident {
            let sums = self.roles.entry(role).or_default();
            sums.peak_bytes = sums.peak_bytes.max(bytes);
        }
        self.resident = resident;
    }

    /// All roles together.
    pub fn total(&self) -> Usage {
        let ticks = self.roles.values().map(|sums| sums.ticks).sum();
        self.usage(&Sums { ticks, peak_bytes: self.peak_bytes })
    }

    /// Each role apart.
    pub fn by_role(&self) -> BTreeMap<&'static str, Usage> {
        self.roles.iter().map(|(&role, sums)| (role, self.usage(sums))).collect()
    }

    fn usage(&self, sums: &Sums) -> Usage {
        let seen = sums.peak_bytes > 0;
        let cores = sums.ticks as f64 / TICKS_A_SECOND / self.measured_s;
        Usage {
            cores: (seen && self.measured_s > 0.0).then_some(cores),
            memory_gb: seen.then_some(sums.peak_bytes as f64 / 1e9),
        }
    }
}

/// A process's CPU time in ticks, and its resident bytes.
fn read(pid: u32) -> Option<(u64, u64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The name may hold anything, so fields are counted from its end. The next is the third.
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let (user, system, pages) = (field(14)?, field(15)?, field(24)?);
    Some((user + system, pages * rustix::param::page_size() as u64))
}
