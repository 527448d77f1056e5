//! Checks that the top-level modules of each crate that ships import each other without a cycle.
//!
//! The check reads the source as text. It sees paths that begin with `crate::`, or with `super::` in a
//! top-level module, and follows the named re-exports in `lib.rs`. It ignores comments and unit tests,
//! and does not see calls of methods that one module adds to another's type.
#![allow(clippy::unwrap_used)]

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

#[test]
fn the_top_level_modules_of_a_crate_that_ships_do_not_import_each_other_in_a_cycle() {
    let mut cycles = Vec::new();
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let files = ["bin", "crates"].into_iter().flat_map(|it| rust_files(&root.join(it)));
    for lib in files.filter(|it| it.ends_with("src/lib.rs")) {
        let src = lib.parent().unwrap();
        let (path, imports) = (src.strip_prefix(&root).unwrap(), module_imports(src));
        let reach = |module| reachable(&imports, module);
        for (module, direct) in &imports {
            let on_cycle = Vec::from_iter(direct.iter().filter(|it| reach(it).contains(module)));
            if !on_cycle.is_empty() {
                cycles.push(format!("{}: {module} -> {on_cycle:?}", path.display()));
            }
        }
    }
    assert!(cycles.is_empty(), "imports that lie on a cycle:\n{}", cycles.join("\n"));
}

/// For each top-level module, the other top-level modules that it imports.
type Imports = BTreeMap<String, BTreeSet<String>>;

fn module_imports(src: &Path) -> Imports {
    let entries = fs::read_dir(src).unwrap().map(|entry| entry.unwrap().path());
    let stem = |path: &Path| path.file_stem().unwrap().to_str().unwrap().to_owned();
    let entries = Vec::from_iter(entries.filter(|it| !["lib", "main"].contains(&&*stem(it))));
    // The module that each name in the crate's root belongs to.
    let mut homes = BTreeMap::from_iter(entries.iter().map(|it| (stem(it), stem(it))));
    for statement in code(&src.join("lib.rs")).split("use ").skip(1) {
        let mut names = identifiers(statement.split(';').next().unwrap())
            .filter(|it| !["crate", "self"].contains(it));
        let Some(module) = names.next().and_then(|it| homes.get(it).cloned()) else { continue };
        names.for_each(|name| _ = homes.entry(name.into()).or_insert(module.clone()));
    }
    let mut imports = Imports::new();
    for entry in &entries {
        let found = imports.entry(stem(entry)).or_default();
        for file in rust_files(entry) {
            let mut code = code(&file);
            if file == *entry || file == entry.join("mod.rs") {
                code = code.replace("super::", "crate::");
            }
            let names = code.split("crate::").skip(1).flat_map(first_segments);
            found.extend(names.filter_map(|name| homes.get(name).cloned()));
        }
        found.remove(&stem(entry));
    }
    imports
}

fn rust_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        _ if path.file_stem().is_some_and(|it| it == "tests") => Vec::new(),
        Ok(entries) => entries.flat_map(|entry| rust_files(&entry.unwrap().path())).collect(),
        Err(_) if path.extension().is_some_and(|it| it == "rs") => vec![path.to_owned()],
        Err(_) => Vec::new(),
    }
}

/// A file's text, without comment lines and without its inline `tests` module.
fn code(file: &Path) -> String {
    let text = fs::read_to_string(file).unwrap();
    let lines = text.lines().take_while(|line| !line.ends_with("mod tests {"));
    Vec::from_iter(lines.filter(|line| !line.trim_start().starts_with("//"))).join("\n")
}

fn identifiers(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|it| !it.is_empty())
}

/// The first segment of the path at the start of `text`, or of each path in a `{...}` group.
fn first_segments(text: &str) -> Vec<&str> {
    let (mut starts, mut depth) = (Vec::new(), 0);
    for (index, c) in text.char_indices() {
        depth += i32::from(c == '{') - i32::from(c == '}');
        match (depth, c) {
            (0, _) if index == 0 => return identifiers(text).take(1).collect(),
            (0, _) => {
                return starts
                    .iter()
                    .flat_map(|&it| identifiers(&text[it..index]).next())
                    .collect();
            }
            (1, '{' | ',') => starts.push(index),
            _ => {}
        }
    }
    Vec::new()
}

fn reachable<'a>(imports: &'a Imports, from: &'a String) -> BTreeSet<&'a String> {
    let (mut seen, mut pending) = (BTreeSet::new(), vec![from]);
    while let Some(module) = pending.pop() {
        pending.extend(imports[module].iter().filter(|it| seen.insert(*it)));
    }
    seen
}
