//! The peak of the disk space that some folders take together, sampled by a thread of its own.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

const INTERVAL: Duration = Duration::from_secs(1);

/// Samples until it is dropped.
pub struct DiskMeter(Arc<AtomicU64>);

impl DiskMeter {
    /// Starts sampling `folders`. One that does not exist counts as empty.
    pub fn start(folders: Vec<PathBuf>) -> Self {
        let peak = Arc::new(AtomicU64::new(0));
        let wanted = Arc::downgrade(&peak);
        thread::spawn(move || {
            while let Some(peak) = wanted.upgrade() {
                peak.fetch_max(folders.iter().map(|folder| allocated(folder)).sum(), Relaxed);
                drop(peak);
                thread::sleep(INTERVAL);
            }
        });
        Self(peak)
    }

    /// The greatest sample so far.
    pub fn peak_bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

fn allocated(path: &Path) -> u64 {
    match fs::symlink_metadata(path) {
        Ok(file) if !file.is_dir() => file.blocks() * 512,
        _ => {
            fs::read_dir(path).into_iter().flatten().flatten().map(|it| allocated(&it.path())).sum()
        }
    }
}
