//! The documents' links lead somewhere, the manual keeps no diary, and the indexes are whole.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::{Path, PathBuf};

/// The prefixes of the journal's bug ids.
const BUG_SERIES: [&str; 11] = [
    "agent",
    "agreement",
    "checks",
    "clients",
    "database",
    "governors",
    "known",
    "promises",
    "safety",
    "stall",
    "users",
];

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

/// The Markdown files at or under `path`.
fn pages(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|it| pages(it.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(path.extension().is_some_and(|it| it == "md").then_some(path)),
    }
}

fn manual() -> Vec<PathBuf> {
    let tops = ["README.md", "CHANGELOG.md", "CONTRIBUTING.md", "SECURITY.md", "docs"];
    tops.into_iter().flat_map(|it| pages(root().join(it))).collect()
}

/// A page's text outside its blocks of code.
fn prose(page: &Path) -> String {
    fs::read_to_string(page).unwrap().split("```").step_by(2).collect()
}

/// The file and the anchor of each link to the project itself.
fn links(page: &Path) -> Vec<(PathBuf, String)> {
    let text = prose(page);
    let targets = text.split("](").skip(1).filter_map(|it| it.split(')').next());
    let local = targets.filter(|it| !it.contains(':')).map(|target| {
        let (file, anchor) = target.split_once('#').unwrap_or((target, ""));
        let file = if file.is_empty() { page.into() } else { page.parent().unwrap().join(file) };
        (file.canonicalize().unwrap_or(file), anchor.to_owned())
    });
    local.collect()
}

fn has_heading(page: &Path, anchor: &str) -> bool {
    prose(page).lines().filter(|it| it.starts_with('#')).any(|heading| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.chars().filter(|it| it.is_alphanumeric() || "-_".contains(*it)).eq(anchor.chars())
    })
}

#[test]
fn every_link_of_the_manual_leads_somewhere() {
    let mut broken = Vec::new();
    for page in manual() {
        for (file, anchor) in links(&page) {
            if !file.exists() || !(anchor.is_empty() || has_heading(&file, &anchor)) {
                broken.push(format!("{}: {}#{anchor}", page.display(), file.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_manual_names_no_bug_by_its_id() {
    let mut named = Vec::new();
    for page in manual() {
        let text = prose(&page);
        for series in BUG_SERIES.map(|it| format!("{it}-")) {
            if text.split(&series).skip(1).any(|rest| rest.starts_with(char::is_numeric)) {
                named.push(format!("{}: {series}", page.display()));
            }
        }
    }
    assert!(named.is_empty(), "{named:#?}");
}

#[test]
fn every_page_of_the_manual_is_in_its_index() {
    let index = root().join("docs/README.md");
    let listed = Vec::from_iter(links(&index).into_iter().map(|it| it.0));
    let mut unlisted = pages(root().join("docs"));
    unlisted.retain(|it| *it != index && !listed.contains(it));
    assert!(unlisted.is_empty(), "{unlisted:#?}");
}
