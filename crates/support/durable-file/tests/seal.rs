//! Seals on a real file system.
#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::process::Command;
use std::{fs, io};

use tidewater_durable_file::seal::{Stamp, is_copied_log, renew_log};

fn recorded(folder: &Path) -> Option<Stamp> {
    let text = fs::read_to_string(folder.join("log")).ok()?;
    text.split_once(' ').map(|(inode, born)| (inode.parse().unwrap(), born.parse().unwrap()))
}

fn record(folder: &Path, (inode, born): Stamp) -> io::Result<()> {
    fs::write(folder.join("log"), format!("{inode} {born}"))
}

/// Seals a log in `data`, copies that to `old`, renews the seal, and runs `script`.
fn is_copied_after(script: &str) -> bool {
    let root = tempfile::tempdir().unwrap();
    let data = root.path().join("data");
    for (step, script) in ["mkdir data", "cp -a data old; sleep 0.1", script].iter().enumerate() {
        assert!(
            Command::new("sh").args(["-ec", script]).current_dir(&root).status().unwrap().success()
        );
        if step < 2 {
            renew_log(&data, recorded(&data), |stamp| record(&data, stamp)).unwrap();
        }
    }
    is_copied_log(&data, recorded(&data)).unwrap()
}

#[test]
fn a_copy_is_recognised_whether_it_replaces_the_files_or_is_written_over_them() {
    for script in [
        "rm -r data; mv old data",
        "rm -r data; cp -a old data",
        "tar -cC old . | tar -xC data",
        "cp -a old/. data",
        "cp old/log data/log",
        "rm data/*; cp old/log data",
    ] {
        assert!(is_copied_after(script), "{script}");
    }
}

#[test]
fn a_change_of_owner_mode_or_name_raises_no_alarm() {
    for script in
        ["chown -R $(id -u) data", "chmod -R go= data", "mv data a; mkdir data; mv a/* data"]
    {
        assert!(!is_copied_after(script), "{script}");
    }
}

#[test]
fn crashes_before_and_after_a_stamp_is_recorded_raise_no_alarm() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    for is_recorded in [false, true, false, false, true, true, false] {
        let crash = |stamp| {
            is_recorded.then(|| record(folder, stamp).unwrap());
            Err(io::ErrorKind::Other.into())
        };
        renew_log(folder, recorded(folder), crash).unwrap_err();
        assert!(!is_copied_log(folder, recorded(folder)).unwrap());
    }
}
