//! The shipped binary has no attackers, and forwards the harness's commands to a second binary.
#![allow(clippy::unwrap_used)]

use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Command, Output};

const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");

fn run(binary: impl AsRef<Path>, line: &str) -> Output {
    let mut command = Command::new(binary.as_ref());
    command.args(line.split(' ')).env_remove("TIDEWATER_HARNESS").output().unwrap()
}

#[test]
fn the_shipped_binary_has_no_attack_commands() {
    for line in ["attack --help", "capture --help"] {
        let stderr = String::from_utf8(run(BINARY, line).stderr).unwrap();
        assert!(stderr.contains("unrecognized subcommand"), "{stderr}");
    }
}

#[test]
fn harness_commands_go_to_the_binary_beside_it_or_say_that_it_is_absent() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let binary = directory.path().join("tidewater");
    std::fs::hard_link(BINARY, &binary).unwrap();

    for line in ["bench smoke.toml --json", "--json bench smoke.toml"] {
        let absent = run(&binary, line);
        let stdout = String::from_utf8(absent.stdout).unwrap();
        assert!(!absent.status.success());
        assert!(
            stdout.starts_with("{\"error\"") && stdout.contains("tidewater-harness"),
            "{stdout}"
        );
    }

    symlink("/bin/echo", directory.path().join("tidewater-harness")).unwrap();
    for line in ["bench smoke.toml --seed 7 --json", "--json load --dir net a.toml", "audit --help"]
    {
        assert_eq!(String::from_utf8(run(&binary, line).stdout).unwrap().trim_end(), line);
    }
}
