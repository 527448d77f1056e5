//! Runs the scripts of `testing/regressions`, each of which shows one bug on real processes.
//!
//! A script declares its own tests in comments, as that folder's README describes. It exits with 0
//! if the system is right, with 1 for its bug, and with 2 if its set-up failed.
#![allow(clippy::unwrap_used)]

use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, ExitStatus};

use libtest_mimic::{Arguments, Failed, Trial};

/// One test, as its script declares it.
#[derive(Default)]
struct Test {
    name: String,
    script: PathBuf,
    arguments: String,
    /// The words that the script must fail with while its bug is open.
    fails_with: Option<String>,
    needs_mounts: bool,
}

fn main() -> ExitCode {
    let files = entries(&root().join("testing/regressions"))
        .filter(|it| it.is_dir())
        .flat_map(|it| entries(&it));
    let scripts = files.filter(|it| it.extension().is_some_and(|it| it == "py" || it == "sh"));
    let mut tests: Vec<_> = scripts.flat_map(|it| declared_in(&it)).collect();
    tests.sort_by(|a, b| a.name.cmp(&b.name));
    assert!(!tests.is_empty(), "no script declares a test");
    for pair in tests.windows(2) {
        assert!(pair[0].name != pair[1].name, "{} is declared twice", pair[0].name);
    }
    let trials = tests.into_iter().map(|it| {
        let is_skipped = it.name.starts_with("soak::") || (it.needs_mounts && !may_mount());
        Trial::test(it.name.clone(), move || it.check()).with_ignored_flag(is_skipped)
    });
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit_code()
}

/// Whether this process may mount a file system, in a namespace that no other process sees.
fn may_mount() -> bool {
    let words = "--mount --propagation private mount -t tmpfs volume /tmp".split(' ');
    Command::new("unshare").args(words).output().is_ok_and(|it| it.status.success())
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    folder.read_dir().unwrap().map(|it| it.unwrap().path())
}

/// Reads each line `# test: NAME` or `# soak: NAME`, and the lines `#   KEY: VALUE` directly below it.
fn declared_in(script: &Path) -> Vec<Test> {
    let text = std::fs::read_to_string(script).unwrap();
    let (mut lines, mut tests) = (text.lines().peekable(), Vec::new());
    while let Some(line) = lines.next() {
        let name = match line.split_once(": ") {
            Some(("# test", name)) => name.to_owned(),
            Some(("# soak", name)) => format!("soak::{name}"),
            _ => continue,
        };
        let is_a_name = name.chars().all(|it| it.is_ascii_alphanumeric() || "_:".contains(it));
        assert!(is_a_name, "{}: `{name}` cannot be a test's name", script.display());
        let mut test = Test { name, script: script.into(), ..Test::default() };
        while let Some(line) = lines.next_if(|it| it.starts_with("#   ")) {
            match line[1..].trim().split_once(": ") {
                Some(("arguments", words)) => test.arguments = words.into(),
                Some(("fails with", words)) => test.fails_with = Some(words.into()),
                Some(("needs", "mounts")) => test.needs_mounts = true,
                Some(("bug", _)) => {}
                _ => panic!("{}: `{line}` is no property of a test", script.display()),
            }
        }
        tests.push(test);
    }
    tests
}

impl Test {
    fn check(&self) -> Result<(), Failed> {
        let (status, printed) = self.run();
        println!("{printed}");
        let is_expected = self.fails_with.as_ref().is_some_and(|it| printed.contains(it));
        let problem = match status.code() {
            Some(0) if self.fails_with.is_none() => return Ok(()),
            Some(0) => "passed, and is declared to fail".into(),
            Some(1) if is_expected => return Ok(()),
            Some(1) => "failed".into(),
            _ => format!("could not run: {status}"),
        };
        Err(format!("{} {problem}", self.script.display()).into())
    }

    /// Returns how the script ended, and what it printed.
    fn run(&self) -> (ExitStatus, String) {
        let python = root().join("testing/regressions/.venv/bin");
        assert!(python.exists(), "run testing/regressions/venv.sh first");

        // The scripts look for the two programs side by side, under their usual names.
        let work = tempfile::tempdir().unwrap();
        std::fs::set_permissions(&work, PermissionsExt::from_mode(0o755)).unwrap();
        let [tidewater, harness] =
            ["tidewater", "tidewater-harness"].map(|it| work.path().join(it));
        symlink(env!("CARGO_BIN_EXE_e2e_tidewater"), &tidewater).unwrap();
        symlink(env!("CARGO_BIN_EXE_e2e_harness"), &harness).unwrap();

        let is_python = self.script.extension().is_some_and(|it| it == "py");
        let path = format!("{}:{}:/usr/sbin", python.display(), std::env::var("PATH").unwrap());
        let modules = ["sdk/python/src", "testing/regressions"].map(|it| root().join(it));
        // A file and not a pipe, which a process that the script leaves behind would keep open.
        let log = work.path().join("output");
        let output = std::fs::File::create(&log).unwrap();
        let status = Command::new(if is_python { "python" } else { "bash" })
            .arg(&self.script)
            .args(self.arguments.split_whitespace())
            .current_dir(self.script.parent().unwrap())
            .env_remove("TIDEWATER_DIR")
            .env("PATH", path)
            .env("PYTHONPATH", std::env::join_paths(modules).unwrap())
            .env("TIDEWATER_BIN", tidewater)
            .env("TIDEWATER_HARNESS", harness)
            .env("TIDEWATER_SOURCE", root())
            .stdout(output.try_clone().unwrap())
            .stderr(output)
            .status()
            .unwrap();
        (status, String::from_utf8_lossy(&std::fs::read(log).unwrap()).into_owned())
    }
}
