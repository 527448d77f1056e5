//! Runs the scripts of `testing/regressions`, each of which shows one bug on real processes.
//!
//! A script exits with 0 if the system is right, with 1 for its bug, and with 2 if its set-up
//! failed. While a bug is open, its test is marked `should_panic` with the words that the script
//! prints for that bug. The test then fails if the script passes, or fails for another reason.
#![allow(clippy::unwrap_used)]

use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Command;

/// Runs a script, given as its path under `testing/regressions` and its arguments.
fn run(line: &str) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
    let folder = root.join("testing/regressions");
    let python = folder.join(".venv/bin");
    assert!(python.exists(), "run testing/regressions/venv.sh first");

    // The scripts look for the two programs side by side, under their usual names.
    let work = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&work, PermissionsExt::from_mode(0o755)).unwrap();
    let [tidewater, harness] = ["tidewater", "tidewater-harness"].map(|it| work.path().join(it));
    symlink(env!("CARGO_BIN_EXE_e2e_tidewater"), &tidewater).unwrap();
    symlink(env!("CARGO_BIN_EXE_e2e_harness"), &harness).unwrap();

    let mut words = line.split_whitespace();
    let script = folder.join(words.next().unwrap());
    let is_python = script.extension().is_some_and(|it| it == "py");
    let path = format!("{}:{}:/usr/sbin", python.display(), std::env::var("PATH").unwrap());
    // A file and not a pipe, which a process that the script leaves behind would keep open.
    let log = work.path().join("output");
    let output = std::fs::File::create(&log).unwrap();
    let status = Command::new(if is_python { "python" } else { "bash" })
        .arg(&script)
        .args(words)
        .current_dir(script.parent().unwrap())
        .env_remove("TIDEWATER_DIR")
        .env("PATH", path)
        .env("PYTHONPATH", root.join("sdk/python/src"))
        .env("TIDEWATER_BIN", tidewater)
        .env("TIDEWATER_HARNESS", harness)
        .env("TIDEWATER_SOURCE", root)
        .stdout(output.try_clone().unwrap())
        .stderr(output)
        .status()
        .unwrap();

    let printed = String::from_utf8_lossy(&std::fs::read(log).unwrap()).into_owned();
    assert!(status.code() != Some(1), "{line} failed:\n{printed}");
    // The output stays out of this message, so that a failed set-up never passes for a known bug.
    println!("{printed}");
    assert!(status.success(), "{line} could not run: {status}");
}

/// Declares a test for each `claim: "script and arguments";`.
macro_rules! scripts {
    ($($(#[$mark:meta])* $claim:ident: $line:literal;)*) => {
        $(
            $(#[$mark])*
            #[test]
            fn $claim() {
                crate::run($line);
            }
        )*
    };
}
