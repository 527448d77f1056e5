//! The file that a command's `--out` names.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use tidewater_net::durable_file;
use tidewater_protocol::Bytes;

/// Writes `contents` to `path`. It replaces a file only if that is empty or `is_same_kind`, so that a
/// mistyped name destroys no key or other data.
pub fn write(path: &Path, contents: &[u8], is_same_kind: impl FnOnce(Bytes) -> bool) -> Result<()> {
    let file = path.display();
    if fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() > 0) {
        let old = fs::read(path).with_context(|| format!("cannot read {file}, which exists"))?;
        ensure!(
            is_same_kind(old.into()),
            "{file} was kept, because it is not a file that this command writes. Name another file with --out"
        );
    }
    durable_file::create(path, contents).with_context(|| format!("cannot write {file}"))
}
