//! Small files that survive a power loss, and errors that name them.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use serde::de::DeserializeOwned;
use tidewater_net::{durable_file, versioned_toml};

use crate::error::{At, Result};

pub fn write(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    durable_file::create(path, content.as_ref()).at(path)
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    versioned_toml::load(path).at(path)
}

/// Makes a folder that only its owner can enter, inside one that exists.
pub fn private_folder(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).at(path)
}

/// Gives a file that never changes a second name, at no cost where the file system allows.
pub fn link_or_copy(original: &Path, copy: &Path) -> Result<()> {
    fs::hard_link(original, copy).or_else(|_| fs::copy(original, copy).map(drop)).at(copy)
}
