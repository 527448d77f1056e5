//! The disk space that some folders take together, sampled by a thread of its own.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;

const INTERVAL: Duration = Duration::from_secs(1);

/// Samples until it is dropped.
pub struct DiskMeter(Arc<Mutex<Samples>>);

#[derive(Default)]
struct Samples {
    latest: DiskUsage,
    peak_bytes: u64,
    /// By role, the bytes at the time of the peak.
    at_peak: BTreeMap<&'static str, u64>,
}

/// What some folders hold.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUsage {
    /// The space that is allocated to their files.
    pub bytes: u64,
    /// The number of those files.
    pub files: u64,
}

impl DiskMeter {
    /// Starts sampling `folders`, each given with its role. One that does not exist counts as empty.
    pub fn start(folders: Vec<(&'static str, PathBuf)>) -> Self {
        let samples = Arc::new(Mutex::new(Samples::default()));
        let wanted = Arc::downgrade(&samples);
        thread::spawn(move || {
            while let Some(samples) = wanted.upgrade() {
                let (mut latest, mut by_role) = (DiskUsage::default(), BTreeMap::new());
                for (role, folder) in &folders {
                    let before = latest.bytes;
                    latest.add(folder);
                    *by_role.entry(*role).or_default() += latest.bytes - before;
                }
                samples.lock().latest = latest;
                if latest.bytes >= samples.lock().peak_bytes {
                    *samples.lock() =
                        Samples { latest, peak_bytes: latest.bytes, at_peak: by_role };
                }
                drop(samples);
                thread::sleep(INTERVAL);
            }
        });
        Self(samples)
    }

    /// The newest sample.
    pub fn latest(&self) -> DiskUsage {
        self.0.lock().latest
    }

    /// Each role's part of the greatest sample so far, in units of 10⁹ bytes.
    pub fn peak_gb_by_role(&self) -> BTreeMap<&'static str, f64> {
        self.0.lock().at_peak.iter().map(|(&role, &bytes)| (role, bytes as f64 / 1e9)).collect()
    }

    /// The greatest sample so far.
    pub fn peak_bytes(&self) -> u64 {
        self.0.lock().peak_bytes
    }
}

impl DiskUsage {
    fn add(&mut self, path: &Path) {
        match fs::symlink_metadata(path) {
            Ok(file) if !file.is_dir() => {
                self.bytes += file.blocks() * 512;
                self.files += 1;
            }
            _ => fs::read_dir(path)
                .into_iter()
                .flatten()
                .flatten()
                .for_each(|it| self.add(&it.path())),
        }
    }
}
