//! The cores and the memory that processes use, sampled from `/proc`.
//!
//! A process that dies loses the time since its last sample. Without `/proc` there are no figures.

use std::{collections::BTreeMap, fs};

use serde::{Deserialize, Serialize};

use super::DiskUsage;

/// The unit of `/proc/PID/stat`, which Linux fixes for all programs.
const TICKS_A_SECOND: f64 = 100.0;

/// The role of a PostgreSQL server, which is measured together with its backends.
pub const DATABASES: &str = "databases";
/// The role of a standby, which is measured likewise.
pub const STANDBYS: &str = "standbys";
/// A server's memory is read at one in so many samples, because the kernel must walk its pages.
const SAMPLES_PER_MEMORY_READING: u64 = 20;

/// Adds samples up.
#[derive(Default)]
pub struct Meter {
    ticks_by_pid: BTreeMap<u32, u64>,
    /// By server, the number of samples so far, and the last reading of its memory.
    servers: BTreeMap<u32, (u64, u64)>,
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
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Mean CPU over the measured phases, if there were any.
    pub cores: Option<f64>,
    /// The peak of their summed resident memory, in units of 10⁹ bytes.
    pub memory_gb: Option<f64>,
}

impl std::ops::Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let sum =
            |both: [Option<f64>; 2]| both.into_iter().flatten().reduce(|one, other| one + other);
        Self {
            cores: sum([self.cores, other.cores]),
            memory_gb: sum([self.memory_gb, other.memory_gb]),
        }
    }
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
            let usage = if [DATABASES, STANDBYS].contains(&role) {
                self.read_server(pid)
            } else {
                read(pid)
            };
            let Some((ticks, bytes)) = usage else { continue };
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

    /// The CPU time of a server and its backends, live or reaped, and their memory, in which each
    /// shared page counts once.
    fn read_server(&mut self, pid: u32) -> Option<(u64, u64)> {
        let backends = tidewater_deploy::children(pid);
        let [user, system, reaped_user, reaped_system] = stat_fields(pid, [14, 15, 16, 17])?;
        let live: u64 = backends.iter().filter_map(|&it| Some(read(it)?.0)).sum();
        let (samples, bytes) = self.servers.entry(pid).or_default();
        if *samples % SAMPLES_PER_MEMORY_READING == 0 {
            *bytes = backends.into_iter().chain([pid]).filter_map(proportional_bytes).sum();
        }
        *samples += 1;
        Some((user + system + reaped_user + reaped_system + live, *bytes))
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
    let [user, system, pages] = stat_fields(pid, [14, 15, 24])?;
    Some((user + system, pages * rustix::param::page_size() as u64))
}

/// Fields of `/proc/PID/stat`, by their numbers in proc(5).
fn stat_fields<const N: usize>(pid: u32, numbers: [usize; N]) -> Option<[u64; N]> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The name may hold anything, so fields are counted from its end. The next is the third.
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let values = numbers.iter().map(|number| fields.get(number - 3)?.parse().ok());
    values.collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// A process's proportional set size: its own pages, and its share of those that it shares.
fn proportional_bytes(pid: u32) -> Option<u64> {
    let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let kilobytes = rollup.lines().find_map(|line| line.strip_prefix("Pss:"))?;
    Some(1024 * kilobytes.split_whitespace().next()?.parse::<u64>().ok()?)
}
