//! The folder that `ledger succeed` writes: the successor's file, and an extract for each peer.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_governance::succession::Succession;
use tidewater_net::durable_file;
use tidewater_protocol::Digest;

/// The successor's file in `folder`.
pub fn opening_path(folder: &Path) -> PathBuf {
    folder.join("opening.json")
}

/// The extract for the governors of `peer` in `folder`.
pub fn extract_path(folder: &Path, peer: &str) -> PathBuf {
    folder.join(format!("for-{peer}.json"))
}

/// Writes the folder, and returns the file's digest. It never replaces another succession's file.
pub fn write(folder: &Path, file: &Succession) -> Result<Digest> {
    let path = opening_path(folder);
    ensure!(
        !path.exists() || read(&path).is_ok_and(|(earlier, _)| earlier == *file),
        "{} was kept, because it differs from what this run found, and a successor may have opened with it. Name another folder with --out",
        path.display()
    );
    let write = |path: PathBuf, file: &Succession| {
        let text = serde_json::to_vec_pretty(file)?;
        durable_file::create_private(&path, &text)
            .with_context(|| format!("cannot write {}", path.display()))
    };
    durable_file::create_private_folder(folder)
        .with_context(|| format!("cannot make {}", folder.display()))?;
    for lane in &file.lanes {
        write(extract_path(folder, &lane.peer), &file.extract(&lane.peer))?;
    }
    write(path, file).and_then(|()| digest(file))
}

/// Reads and checks a file or an extract, and gives its digest. A folder stands for its successor's file.
pub fn read(path: &Path) -> Result<(Succession, Digest)> {
    let path = if path.is_dir() { opening_path(path) } else { path.into() };
    let read = || {
        let text = std::fs::read_to_string(&path)?;
        let file: Succession = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
        file.check()?;
        digest(&file).map(|digest| (file, digest))
    };
    read().with_context(|| format!("cannot use {} as a succession's file", path.display()))
}

/// The digest of what a file says, however it is laid out.
fn digest(file: &Succession) -> Result<Digest> {
    Ok(Digest::of(&serde_json::to_vec(file)?))
}
