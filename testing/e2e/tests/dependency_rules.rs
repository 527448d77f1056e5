//! The rules about what may import what, checked against `cargo metadata`.
//!
//! A crate *ships* unless it is under `testing/`. `bin/tidewater/tests` checks the binary's commands.
#![allow(clippy::unwrap_used)]

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

/// A crate of the workspace. Paths are relative to the workspace's root.
struct Crate {
    path: PathBuf,
    dependencies: Vec<Dependency>,
    /// What the crate's features, other than `testing` itself, turn on.
    enabled_by_features: Vec<String>,
}

/// A dependency on another crate of the workspace.
struct Dependency {
    path: PathBuf,
    is_dev: bool,
    enables_testing: bool,
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

fn workspace() -> Vec<Crate> {
    let arguments = ["metadata", "--no-deps", "--format-version", "1"];
    let output = Command::new(env!("CARGO")).args(arguments).current_dir(root()).output().unwrap();
    let metadata: Value = serde_json::from_slice(&output.stdout).unwrap();
    let list = |value: &Value| value.as_array().unwrap().clone();
    let relative = |path: &str| Path::new(path).strip_prefix(root()).unwrap().to_owned();
    let dependency = |it: &Value| {
        Some(Dependency {
            path: relative(it["path"].as_str()?),
            is_dev: it["kind"] == "dev",
            enables_testing: list(&it["features"]).contains(&"testing".into()),
        })
    };
    let package = |it: &Value| Crate {
        path: relative(it["manifest_path"].as_str().unwrap()).parent().unwrap().to_owned(),
        dependencies: list(&it["dependencies"]).iter().filter_map(dependency).collect(),
        enabled_by_features: (it["features"].as_object().unwrap().iter())
            .filter(|(name, _)| *name != "testing")
            .flat_map(|(_, enabled)| list(enabled))
            .map(|enabled| enabled.as_str().unwrap().to_owned())
            .collect(),
    };
    list(&metadata["packages"]).iter().map(package).collect()
}

fn ships(path: &Path) -> bool {
    !path.starts_with("testing")
}

/// Asserts that no dependency `is_forbidden`, and lists those that are.
#[track_caller]
fn forbid(is_forbidden: impl Fn(&Path, &Dependency) -> bool) {
    let mut found = Vec::new();
    for Crate { path, dependencies, .. } in workspace() {
        let forbidden = dependencies.into_iter().filter(|it| is_forbidden(&path, it));
        found.extend(forbidden.map(|it| format!("{} -> {}", path.display(), it.path.display())));
    }
    assert!(found.is_empty(), "forbidden dependencies: {found:#?}");
}

#[test]
fn the_relay_and_its_support_crates_import_no_ledger_and_no_application_even_in_tests() {
    let is_core =
        |path: &Path| path.starts_with("crates/relay") || path.starts_with("crates/support");
    assert!(workspace().iter().any(|it| is_core(&it.path) && !it.dependencies.is_empty()));
    forbid(|from, to| is_core(from) && !is_core(&to.path));
}

#[test]
fn the_support_crates_import_only_each_other_even_in_tests() {
    let is_support = |path: &Path| path.starts_with("crates/support");
    assert!(workspace().iter().any(|it| is_support(&it.path) && !it.dependencies.is_empty()));
    forbid(|from, to| is_support(from) && !is_support(&to.path));
}

#[test]
fn nothing_that_ships_imports_test_code() {
    forbid(|from, to| ships(from) && !to.is_dev && !ships(&to.path));
}

/// Cargo unifies features across everything that it builds together, and `cargo build` builds the
/// harness with `tidewater`. So the rule covers the harness too: only the simulator is exempt.
#[test]
fn nothing_that_is_built_with_the_binary_turns_on_a_testing_feature() {
    forbid(|from, to| from != Path::new("testing/sim") && !to.is_dev && to.enables_testing);
    forbid(|_, to| to.path == Path::new("testing/sim"));
    for Crate { path, enabled_by_features, .. } in workspace() {
        assert!(
            !enabled_by_features.iter().any(|it| it.ends_with("testing")),
            "{}",
            path.display()
        );
    }
}
