//! File operations whose errors name the file. Writes are atomic and synced.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use serde::de::DeserializeOwned;
use tidewater_net::{durable_file, versioned_toml};

use crate::error::{At, Result};

pub fn write(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    durable_file::create(path, content.as_ref()).at(path)
}

/// Writes a file in a directory that only its owner can enter.
pub fn write_secret(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    path.parent().map_or(Ok(()), private_folder)?;
    durable_file::create_private(path, content.as_ref()).at(path)
}

/// Whether nothing has this name. Unlike `!path.exists()`, it is false for a dangling link and after
/// an I/O error, which say nothing about what is there.
pub fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Durably removes a file, if there is one.
pub fn remove(path: &Path) -> Result<()> {
    durable_file::erase(path).at(path)
}

/// Durably renames a folder whose files are synced. It replaces nothing but an empty folder.
pub fn rename_folder(from: &Path, to: &Path) -> Result<()> {
    File::open(from).and_then(|folder| folder.sync_all()).at(from)?;
    durable_file::rename(from, to).at(to)
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    versioned_toml::load(path).at(path)
}

/// Creates a directory and its ancestors.
pub fn folder(path: &Path) -> Result<()> {
    durable_file::create_folder(path).at(path)
}

/// Creates a directory with mode 0700.
pub fn private_folder(path: &Path) -> Result<()> {
    durable_file::create_private_folder(path).at(path)
}

/// Hard-links an immutable file, or copies it if the file system cannot link.
pub fn link_or_copy(original: &Path, copy: &Path) -> Result<()> {
    match fs::hard_link(original, copy) {
        Ok(()) => durable_file::sync_name(copy).at(copy),
        Err(_) => write(copy, fs::read(original).at(original)?),
    }
}
