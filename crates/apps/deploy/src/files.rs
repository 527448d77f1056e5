//! File operations whose errors name the file. Writes are atomic and synced.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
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
    write(path, content)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o600)).at(path)
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    versioned_toml::load(path).at(path)
}

/// Creates a directory with mode 0700.
pub fn private_folder(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).at(path)
}

/// Hard-links an immutable file, or copies it if the file system cannot link.
pub fn link_or_copy(original: &Path, copy: &Path) -> Result<()> {
    fs::hard_link(original, copy).or_else(|_| fs::copy(original, copy).map(drop)).at(copy)
}
