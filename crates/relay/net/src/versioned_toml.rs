//! TOML files that begin with `version = 1`: configurations, plans, proposals and lists of keys.
//!
//! A file that names no version has the first, so that people can write one by hand. Any other
//! version is an error of its own, which is reported before any field is looked at.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Serialize};
use toml::Spanned;

/// The version that this release reads and writes.
pub const VERSION: i64 = 1;

#[derive(Deserialize)]
struct Header {
    version: Option<Spanned<i64>>,
}

/// Reads and parses a file.
pub fn load<T: DeserializeOwned>(file: &Path) -> io::Result<T> {
    from_str(&fs::read_to_string(file)?).map_err(io::Error::other)
}

/// Reads a node's configuration, and resolves the `paths` in it against the file's directory.
pub fn load_config<T: DeserializeOwned>(
    file: &Path,
    paths: impl FnOnce(&mut T) -> Vec<&mut PathBuf>,
) -> io::Result<T> {
    let mut config = load(file)?;
    for path in paths(&mut config) {
        *path = file.with_file_name("").join(&*path);
    }
    Ok(config)
}

/// Parses a file's text.
pub fn from_str<T: DeserializeOwned>(text: &str) -> Result<T, toml::de::Error> {
    let Some(version) = toml::from_str::<Header>(text)?.version else {
        return toml::from_str(text);
    };
    if *version.get_ref() != VERSION {
        return Err(toml::de::Error::custom(format_args!(
            "it has version {version}, and this release reads version {VERSION}"
        )));
    }
    // The version's line becomes a comment, so that errors keep their line numbers.
    let line = text[..version.span().start].rfind('\n').map_or(0, |newline| newline + 1);
    toml::from_str(&[&text[..line], "#", &text[line..]].concat())
}

/// The text of a file that holds `value`.
pub fn to_string(value: &impl Serialize) -> Result<String, toml::ser::Error> {
    Ok(format!("version = {VERSION}\n{}", toml::to_string(value)?))
}
