//! The README's tour, typed as it stands there, against the committee of 40 that it speaks of.

mod driver;

use driver::{LONG_TIMEOUT, Workspace, eventually};

/// Each `$ tidewater` line, with the lines shown under it.
fn tour() -> Vec<(&'static str, Vec<&'static str>)> {
    let blocks = include_str!("../../../README.md").split("```console\n").skip(1);
    let blocks = blocks.map(|block| block.split("```").next().expect("an end"));
    let steps = blocks.flat_map(|block| block.split("$ tidewater ").skip(1));
    let step = |text: &'static str| {
        let mut lines = text.lines();
        (lines.next().expect("a command"), lines.collect())
    };
    steps.map(step).collect()
}

/// A shown line, up to where it names a height or trails off.
fn gist(line: &str) -> &str {
    line.split("at height").next().expect("a start").trim_end_matches("...")
}

#[test]
fn the_tour_prints_what_the_readme_shows() {
    let workspace = Workspace::new();
    let _up = workspace.up("--ledgers 2 --accounts 10 --archives true");
    assert!(tour().len() >= 10);
    for (command, shown) in tour() {
        let patience = if command.starts_with("send") { LONG_TIMEOUT } else { "" };
        let prints_as_shown = || {
            let output =
                workspace.command(&format!("{command} {patience}")).output().expect("it runs");
            let printed = String::from_utf8_lossy(&output.stdout);
            output.status.success() && shown.iter().all(|line| printed.contains(gist(line)))
        };
        if command.starts_with("status") || command.starts_with("statement") || command == "health"
        {
            eventually(prints_as_shown);
        } else {
            assert!(prints_as_shown(), "`{command}` did not print {shown:?}");
        }
    }
}
