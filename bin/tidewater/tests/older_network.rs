//! A network of an older format gets a clear error, and is left unchanged.
//!
//! The fixture is the public part of a folder that `tidewater init` made before the register existed.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tidewater_net::keyfile;
use tidewater_protocol::SigningKey;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-2-network");

/// Every path under `folder`, with the contents if it is a file.
fn contents(folder: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            found.extend(contents(&path));
        }
        found.insert(path.clone(), fs::read(path).ok());
    }
    found
}

#[test]
fn every_command_refuses_a_network_of_an_older_format_and_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let folder = directory.path().join("network");
    assert!(Command::new("cp").arg("-R").arg(FIXTURE).arg(&folder).status().unwrap().success());
    fs::create_dir(folder.join("hosts/local/keys")).unwrap();
    for node in ["ledger-0-0", "validator-0", "relayer-0"] {
        let file = folder.join(format!("hosts/local/keys/{node}.identity.key"));
        keyfile::write_signing_key(&file, &SigningKey::from_seed([7; 32])).unwrap();
    }
    let before = contents(&folder);
    for line in [
        "up",
        "up --fresh",
        "up --host local",
        "status 0/1/0",
        "lanes",
        "replica --config hosts/local/ledger-0-0.toml",
        "validator --config hosts/local/validator-0.toml",
        "relayer --config hosts/local/relayer-0.toml",
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command.args(line.split(' ')).current_dir(&folder).env("TIDEWATER_DIR", &folder);
        let output = command.output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        let is_clear = stderr.contains("has version 2") && stderr.contains("Nothing was changed");
        assert!(!output.status.success() && is_clear, "{line}: {stderr}");
        assert_eq!(contents(&folder), before, "{line}");
    }
}
