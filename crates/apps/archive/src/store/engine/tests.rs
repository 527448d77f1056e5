//! Tests of the engine against a map, with segments of a few commits.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use super::*;

type Contents = BTreeMap<(Space, Vec<u8>), Vec<u8>>;

fn folder(data: &Path) -> Folder {
    let mut folder = Folder::lock(data, 0).unwrap();
    folder.segment_bytes = 20_000;
    folder
}

/// Makes commit `number`, which adds keys, and replaces and removes earlier ones.
fn commit(engine: &Engine, expected: &mut Contents, number: u64) {
    let mut batch = Batch::default();
    for index in 0..40 {
        let random = xxh3_64(&[number, index].map(u64::to_be_bytes).concat());
        let (space, key) = (Space::ALL[index as usize % 4], (random % 300).to_be_bytes().to_vec());
        if index % 9 == 8 {
            batch.remove(space, &key);
            expected.remove(&(space, key));
        } else {
            let value = random.to_be_bytes().repeat(if index == 3 { 200 } else { 3 });
            batch.insert(space, &key, &value);
            expected.insert((space, key), value);
        }
    }
    engine.commit(&batch).unwrap();
}

/// A store with seven closed segments and some commits after those.
fn filled() -> (TempDir, Contents) {
    let (data, mut expected) = (TempDir::new().unwrap(), Contents::new());
    let engine = folder(data.path()).open().unwrap();
    (0..52).for_each(|it| commit(&engine, &mut expected, it));
    drop(engine);
    assert_eq!(folder(data.path()).open().unwrap().index.flushed(), 7);
    (data, expected)
}

fn contents(engine: &Engine) -> Result<Contents, StoreError> {
    let snapshot = engine.snapshot();
    let pairs = |space| {
        let pairs = snapshot.prefix(space, b"");
        pairs.map(move |it| it.map(|(key, value)| ((space, key.to_vec()), value.to_vec())))
    };
    Space::ALL.into_iter().flat_map(pairs).collect()
}

/// What the store holds, if both of its copies are whole.
fn scrubbed(data: &Path) -> Result<Contents, StoreError> {
    let engine = folder(data).open()?;
    scrub::pass(&engine.index, &engine.alarm, true, || true)?;
    contents(&engine)
}

fn paths_in(folder: &Path) -> Vec<PathBuf> {
    let below = |path: PathBuf| match path.is_dir() {
        true => [paths_in(&path), vec![path]].concat(),
        false => vec![path],
    };
    fs::read_dir(folder).unwrap().flat_map(|it| below(it.unwrap().path())).collect()
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for path in paths_in(from).iter().rev() {
        let copy = to.join(path.strip_prefix(from).unwrap());
        if path.is_dir() { fs::create_dir(copy) } else { fs::copy(path, copy).map(drop) }.unwrap();
    }
}

/// A copy of `data`, in memory if that is possible, since the tests open thousands.
fn copy_of(data: &Path) -> TempDir {
    let copy = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
    copy_folder(data, copy.path());
    copy
}

/// Harms a copy of `data`, and checks that nothing is lost, at the latest after one restart.
fn survives(data: &Path, expected: &Contents, path: &Path, what: &str, harm: impl FnOnce(&Path)) {
    let (copy, name) = (copy_of(data), path.strip_prefix(data).unwrap());
    harm(&copy.path().join(name));
    let found = scrubbed(copy.path()).or_else(|_| scrubbed(copy.path()));
    let found = found.unwrap_or_else(|error| panic!("{name:?} {what}: {error}"));
    assert!(found == *expected, "{name:?} {what}: the contents differ");
}

#[test]
fn any_one_file_or_folder_may_be_lost() {
    let (data, expected) = filled();
    for path in paths_in(&data.path().join("store")) {
        let remove = |it: &Path| fs::remove_file(it).or_else(|_| fs::remove_dir_all(it)).unwrap();
        survives(data.path(), &expected, &path, "is lost", remove);
    }
}

#[test]
fn any_one_file_may_be_cut_short_or_have_a_zeroed_block_or_a_flipped_bit() {
    let (data, expected) = filled();
    for path in paths_in(data.path()).into_iter().filter(|it| it.is_file()) {
        let bytes = fs::read(&path).unwrap();
        let harm = |what: String, bytes: &[u8]| {
            survives(data.path(), &expected, &path, &what, |it| fs::write(it, bytes).unwrap());
        };
        for length in [0, bytes.len() / 2, bytes.len().saturating_sub(frame::HEADER_BYTES)] {
            harm(format!("has {length} bytes"), &bytes[..length]);
        }
        let (mut zeroed, middle) = (bytes.clone(), bytes.len() / 2);
        zeroed[middle..bytes.len().min(middle + 512)].fill(0);
        harm("has a zeroed block".into(), &zeroed);
        let flips = std::env::var("FLIPS").map_or(12, |it| it.parse().unwrap());
        for at in (0..bytes.len()).step_by(bytes.len() / flips + 1) {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1 << (at % 8);
            harm(format!("has a flipped bit in byte {at}"), &flipped);
        }
    }
}

#[test]
fn a_repaired_copy_can_repair_the_other() {
    let (data, expected) = filled();
    for lost in ["index", "log", "index", "tail", "log"] {
        fs::remove_dir_all(data.path().join("store").join(lost)).unwrap();
        assert!(scrubbed(data.path()).unwrap() == expected, "without {lost}");
    }
}

#[test]
fn a_store_without_room_for_a_repair_goes_on_from_its_index_and_repairs_later() {
    let (data, mut expected) = filled();
    let lost = data.path().join("store/log/0000000003");
    fs::remove_file(&lost).unwrap();
    let engine = Folder::lock(data.path(), u64::MAX).unwrap().open().unwrap();
    commit(&engine, &mut expected, 52);
    assert!(contents(&engine).unwrap() == expected && !lost.exists());
    drop(engine);
    assert!(scrubbed(data.path()).unwrap() == expected);
}

#[test]
fn a_store_with_two_damaged_copies_says_so_and_deletes_nothing() {
    let (data, _) = filled();
    for lost in ["store/log/0000000003", "store/index/rows/current"] {
        fs::remove_file(data.path().join(lost)).unwrap();
    }
    let before = paths_in(data.path());
    assert!(matches!(folder(data.path()).open().err(), Some(StoreError::BothDamaged(3))));
    assert_eq!(paths_in(data.path()), before);
}

#[test]
fn a_commit_that_is_torn_anywhere_is_dropped_whole_and_later_ones_are_kept() {
    let (data, before) = filled();
    let [first, second] = log::paths(Path::new("store"), 8);
    let synced = fs::read(data.path().join(&first)).unwrap();
    commit(&folder(data.path()).open().unwrap(), &mut Contents::new(), 52);
    let whole = fs::read(data.path().join(&first)).unwrap();
    for hole in (synced.len()..whole.len()).step_by(64) {
        let (copy, mut torn, mut expected) = (copy_of(data.path()), whole.clone(), before.clone());
        torn[hole..whole.len().min(hole + 64)].fill(0xff);
        fs::write(copy.path().join(&first), torn).unwrap();
        fs::write(copy.path().join(&second), &synced[..hole % synced.len()]).unwrap();
        commit(&folder(copy.path()).open().unwrap(), &mut expected, 53);
        assert!(scrubbed(copy.path()).unwrap() == expected, "a hole at {hole}");
    }
}

#[test]
fn unsynced_changes_outlast_the_process_do_not_grow_the_log_and_join_the_next_commit() {
    let (data, mut expected) = filled();
    let log_bytes = || fs::metadata(data.path().join("store/log/0000000008")).unwrap().len();
    let (before, engine) = (log_bytes(), folder(data.path()).open().unwrap());
    for value in 0..100 {
        let mut batch = Batch::default();
        batch.insert(Space::Records, "cursor", vec![value; 100 - usize::from(value)]);
        engine.commit_unsynced(&batch).unwrap();
    }
    drop(engine);
    expected.insert((Space::Records, "cursor".into()), vec![99]);
    assert!(scrubbed(data.path()).unwrap() == expected);
    assert_eq!(log_bytes(), before);
    commit(&folder(data.path()).open().unwrap(), &mut expected, 52);
    fs::remove_file(data.path().join("store/tail/unsynced")).unwrap();
    assert!(scrubbed(data.path()).unwrap() == expected);
}

#[test]
fn unsynced_changes_alone_are_flushed_out_of_memory_and_reach_the_log_first() {
    let data = TempDir::new().unwrap();
    let engine = folder(data.path()).open().unwrap();
    for value in 0..20 {
        let mut batch = Batch::default();
        batch.insert(Space::Records, "cursor", [value; 2000]);
        engine.commit_unsynced(&batch).unwrap();
    }
    drop(engine);
    assert_eq!(folder(data.path()).open().unwrap().index.flushed(), 2);
    fs::remove_dir_all(data.path().join("store/index")).unwrap();
    assert!(scrubbed(data.path()).unwrap().into_values().eq([vec![19; 2000]]));
}

#[test]
fn a_snapshot_does_not_change_while_commits_are_flushed_and_compacted() {
    let (data, mut expected) = filled();
    let engine = folder(data.path()).open().unwrap();
    let (snapshot, before) = (engine.snapshot(), expected.clone());
    (52..200).for_each(|it| commit(&engine, &mut expected, it));
    for ((space, key), value) in &before {
        assert_eq!(snapshot.get(*space, key).unwrap().unwrap(), value);
    }
    assert_eq!(
        Space::ALL.map(|it| snapshot.prefix(it, b"").count()).iter().sum::<usize>(),
        before.len()
    );
    assert!(contents(&engine).unwrap() == expected);
}

#[test]
fn a_replacement_that_stops_at_any_step_leaves_one_whole_store() {
    let (data, expected) = filled();
    let partial = TempDir::new().unwrap();
    drop(folder(partial.path()).open().unwrap());
    let (whole, partial) = (data.path().join("store"), partial.path().join("store"));
    for steps in [
        [("store", &whole), ("store.new", &partial)],
        [("store.old", &partial), ("store.new", &whole)],
        [("store.old", &partial), ("store", &whole)],
    ] {
        let data = TempDir::new().unwrap();
        for (name, from) in steps {
            copy_folder(from, &data.path().join(name));
        }
        assert!(scrubbed(data.path()).unwrap() == expected, "{steps:?}");
        assert_eq!(fs::read_dir(data.path()).unwrap().count(), 1);
    }
}

#[test]
fn a_store_that_is_in_use_and_a_later_releases_are_refused() {
    let data = TempDir::new().unwrap();
    let engine = folder(data.path()).open().unwrap();
    assert!(matches!(Folder::lock(data.path(), 0).err(), Some(StoreError::InUse(_))));
    drop(engine);
    frame::write_number(&data.path().join("store/version"), 3).unwrap();
    assert!(matches!(folder(data.path()).open().err(), Some(StoreError::UnknownVersion(3))));
}
