//! Tests that damaged, missing and mismatched files give an error or a correct result, never a
//! wrong one.

use tidewater_ledger_store::{Disk, Error, Fault, MemoryDisk, Options, Scrubber, Store};
use tidewater_protocol::{Height, testing::replica_key};

use crate::audit::audit;
use crate::chain::{options, play, played, start, start_with, step};

/// The store's committed height if it is intact, or `None` if it is reported as corrupt.
fn verdict(disk: &MemoryDisk) -> Option<u64> {
    match start(disk).and_then(|store| audit(&store).map(|()| store.committed().0)) {
        Ok(committed) => Some(committed),
        Err(Error::Corrupt { .. }) => None,
        Err(other) => panic!("{other}"),
    }
}

fn pruned(to: u64) -> MemoryDisk {
    let (disk, store) = played(to);
    store.prune(to * 1000, &[]).unwrap();
    disk
}

#[test]
fn no_flipped_bit_changes_an_answer_or_loses_a_sealed_commit() {
    let disk = pruned(34);
    for name in disk.list().unwrap() {
        let length = disk.contents(&name).unwrap().len();
        for at in (0..length).step_by(length / 23 + 1) {
            let damaged = disk.copy();
            damaged.damage(&name, |bytes| bytes[at] ^= 1 << (at % 8));
            assert!(verdict(&damaged).is_none_or(|committed| committed == 34), "{name} at {at}");
        }
    }
}

#[test]
fn damage_before_a_later_write_is_not_taken_for_a_torn_tail() {
    for kind in ["blocks", "history"] {
        let (disk, _) = played(2);
        let name = disk.list().unwrap().into_iter().find(|name| name.starts_with(kind)).unwrap();
        disk.damage(&name, |bytes| bytes[100..300].fill(0));
        assert!(start(&disk).is_err_and(|error| error.is_corruption()));
    }
}

#[test]
fn damage_in_the_middle_of_the_newest_file_is_not_taken_for_a_torn_tail() {
    let ((unsettled, store), (committed, _)) = (played(0), played(3));
    (1..=3).for_each(|height| store.persist_block(&step(height).block).unwrap());
    for (disk, kind) in [(unsettled, "blocks"), (committed, "history")] {
        let name = disk.list().unwrap().into_iter().rfind(|name| name.starts_with(kind)).unwrap();
        let middle = disk.contents(&name).unwrap().len() * 2 / 5;
        disk.damage(&name, |bytes| bytes[middle] ^= 1);
        assert!(start(&disk).is_err_and(|error| error.is_corruption()), "{name}");
    }
}

#[test]
fn no_missing_or_shortened_file_changes_an_answer() {
    let disk = pruned(34);
    for name in disk.list().unwrap() {
        let [missing, halved, emptied] = [(); 3].map(|()| disk.copy());
        missing.remove(&name).unwrap();
        halved.damage(&name, |bytes| bytes.truncate(bytes.len() / 2));
        emptied.damage(&name, Vec::clear);
        for damaged in [missing, halved, emptied] {
            assert!(verdict(&damaged).is_none_or(|committed| committed >= 30), "{name}");
        }
    }
}

#[test]
fn a_lost_segment_of_any_log_is_damage_at_a_start_and_while_the_store_runs() {
    let (disk, options) = (MemoryDisk::new(), Options { keep_bytes: 150_000, ..options() });
    let store = start_with(&disk, options).unwrap();
    play(&store, 55).unwrap();
    store.prune(55_000, &[]).unwrap();
    for kind in ["blocks", "history", "pages", "archive"] {
        let names =
            Vec::from_iter(disk.list().unwrap().into_iter().filter(|it| it.starts_with(kind)));
        assert!(!names.is_empty(), "{kind}");
        for name in names {
            let damaged = disk.copy();
            let running = start_with(&damaged, options).unwrap();
            running.prune(0, &[]).unwrap();
            // A start writes the newest pages again, and may cut them into other segments.
            if damaged.remove(&name).is_err() {
                continue;
            }
            assert!(
                start_with(&damaged.copy(), options).is_err_and(|it| it.is_corruption()),
                "{name}"
            );
            assert!(running.prune(0, &[]).is_err_and(|it| it.is_corruption()), "{name}");
        }
    }
}

#[test]
fn a_lost_list_of_files_is_damage_and_so_hides_no_lost_segment() {
    for disk in [played(3).0, pruned(34)] {
        let lists = disk.list().unwrap().into_iter().filter(|it| it.starts_with("files"));
        lists.for_each(|it| disk.remove(&it).unwrap());
        assert_eq!(verdict(&disk), None);
    }
}

#[test]
fn a_copy_of_a_live_folder_is_an_older_store_or_is_corrupt() {
    let (disk, store) = played(0);
    let moment = |height| {
        play(&store, height).and(store.prune(height * 1000, &[])).unwrap();
        disk.copy()
    };
    let moments: Vec<_> = (1..=45).map(moment).collect();
    let mut verdicts = Vec::new();
    for seed in 0..400_usize {
        // The directory is listed at one moment, and each file is copied at that moment or a later
        // one.
        let (listed, span, copy) = (seed % 35, 1 + seed % 11, MemoryDisk::new());
        for (n, name) in moments[listed].list().unwrap().iter().enumerate() {
            let read = &moments[listed + (seed * 31 + n * n * 17 + seed * n / 3) % span];
            read.contents(name)
                .into_iter()
                .for_each(|bytes| copy.damage(name, |file| *file = bytes));
        }
        let verdict = verdict(&copy);
        if verdict.is_some() {
            let store = start(&copy).unwrap();
            play(&store, 48).and_then(|()| audit(&store)).unwrap();
        }
        verdicts.push(verdict);
    }
    assert!(verdicts.contains(&None) && verdicts.iter().any(Option::is_some));
}

#[test]
fn corruption_found_by_a_reader_stops_the_writer() {
    let (disk, store) = played(20);
    let name = disk.list().unwrap().into_iter().find(|name| name.starts_with("blocks")).unwrap();
    disk.damage(&name, |bytes| bytes[99] ^= 1);
    assert!(store.block_at(Height(1)).is_err_and(|error| error.is_corruption()));
    assert!(matches!(store.persist_block(&step(21).block), Err(Error::Poisoned { .. })));
}

#[test]
fn files_that_are_written_during_a_pass_of_the_scrubber_wait_for_the_next() {
    let ((_, store), mut scrubber) = (played(5), Scrubber::default());
    scrubber.step(&store, 1).unwrap();
    play(&store, crate::chain::HEIGHTS).unwrap();
    let mut steps = [0; 2];
    while let Some(count) = steps.get_mut(scrubber.passes as usize) {
        scrubber.step(&store, 1).unwrap();
        *count += 1;
    }
    assert!(2 * steps[0] < steps[1], "{steps:?}");
}

#[test]
fn the_scrubber_finds_every_flipped_bit_and_nothing_in_a_sound_store() {
    let (disk, store) = played(34);
    store.prune(34_000, &[]).unwrap();
    let pass = |store: &Store, budget| {
        let mut scrubber = Scrubber::default();
        while scrubber.passes == 0 {
            scrubber.step(store, budget)?;
        }
        Ok::<_, Error>(())
    };
    [1, 5000, 1 << 20].into_iter().for_each(|budget| pass(&store, budget).unwrap());
    for name in disk.list().unwrap() {
        let length = disk.contents(&name).unwrap().len();
        for at in (0..length).step_by(length / 7 + 1).chain([length - 1]) {
            let damaged = disk.copy();
            let store = start(&damaged).unwrap();
            damaged.damage(&name, |bytes| bytes[at] ^= 1 << (at % 8));
            assert!(pass(&store, 5000).is_err_and(|it| it.is_corruption()), "{name} at {at}");
        }
    }
}

#[test]
fn the_scrubber_finds_offsets_that_are_zeroed_or_cut_short() {
    let (disk, _) = played(34);
    let mut names = disk.list().unwrap();
    names.retain(|it| it.starts_with("offsets") && disk.contents(it).unwrap().len() > 8);
    assert!(!names.is_empty());
    let faults: [fn(&mut Vec<u8>); 2] = [|it| it.fill(0), |it| it.truncate(8)];
    for name in names {
        for fault in faults {
            let damaged = disk.copy();
            let store = start(&damaged).unwrap();
            damaged.damage(&name, fault);
            let pass = Scrubber::default().step(&store, 1 << 30);
            assert!(pass.is_err_and(|it| it.is_corruption()), "{name}");
        }
    }
}

#[test]
fn a_damaged_certificate_of_a_snapshot_is_written_again_and_condemns_nothing() {
    let (disk, store) = played(34);
    let (manifest, _) = store.manifests().pop().unwrap();
    let sign = |by| (by, manifest.sign(&replica_key(options().ledger, by)));
    store.certify_snapshot(manifest.height, vec![sign(1), sign(2)]).unwrap();
    let name = disk.list().unwrap().into_iter().find(|it| it.starts_with("certificate")).unwrap();
    disk.damage(&name, |bytes| *bytes.last_mut().unwrap() ^= 1);
    let is_certified_after_a_start = || start(&disk.copy()).unwrap().manifests().pop().unwrap().1;
    assert!(!is_certified_after_a_start());

    // A store that starts after the damage has no copy, and collects the signatures again.
    Scrubber::default().step(&start(&disk.copy()).unwrap(), 1 << 30).unwrap();
    Scrubber::default().step(&store, 1 << 30).unwrap();
    assert!(is_certified_after_a_start());
}

#[test]
fn no_crash_during_a_quarantine_loses_a_file_or_leaves_half_a_store_in_use() {
    for at in 0.. {
        let (disk, _) = played(12);
        let files = disk.list().unwrap().len();
        disk.fail_after(at, Fault::Crash);
        let finished = Store::quarantine(&disk).is_ok();
        disk.crash(at);
        assert!(matches!(verdict(&disk.copy()), None | Some(0 | 12)));
        if !finished {
            Store::quarantine(&disk).unwrap();
        }
        let names = disk.list().unwrap();
        assert_eq!(names.iter().filter(|name| name.starts_with("damaged-1.")).count(), files);
        assert_eq!(verdict(&disk), Some(0));
        assert_eq!(start(&disk).unwrap().salvageable().unwrap().snapshot, Height(10));
        if finished {
            return;
        }
    }
}

#[test]
fn a_second_quarantine_keeps_the_first_and_both_stay_until_they_are_replaced() {
    let (disk, _) = played(12);
    for replayed in [3, 11] {
        Store::quarantine(&disk).unwrap();
        let store = start(&disk).unwrap();
        assert_eq!(store.salvageable().unwrap().sealed, Height(12));
        assert!(!store.discard_replaced(0).unwrap());
        play(&store, replayed).unwrap();
    }
    let store = start(&disk).unwrap();
    assert!(!store.discard_replaced(0).unwrap());
    play(&store, 12).unwrap();
    assert!(store.discard_replaced(0).unwrap());
    assert!(disk.list().unwrap().iter().all(|name| !name.starts_with("damaged")));
}

#[test]
fn stores_that_stay_after_their_repair_do_not_make_a_disk_count_as_failing() {
    let (disk, _) = played(2);
    for _ in 0..4 {
        Store::quarantine(&disk).and_then(|()| start(&disk)).unwrap();
    }
    assert!(matches!(Store::quarantine(&disk), Err(Error::FailingDisk)));
    disk.create("damaged-1.replaced").unwrap();
    Store::quarantine(&disk).unwrap();
}

#[test]
fn a_block_that_was_voted_for_survives_a_quarantine() {
    let (disk, store) = played(12);
    store.persist_block(&step(13).block).unwrap();
    Store::quarantine(&disk).unwrap();
    assert_eq!(start(&disk).unwrap().uncommitted_blocks().unwrap(), [step(13).block.clone()]);
}

#[test]
fn a_snapshot_of_an_unknown_version_is_an_error_that_changes_nothing() {
    let (disk, store) = played(12);
    store.save_snapshot(Height(12), vec![200; 50].into()).unwrap();
    play(&store, 15).unwrap();
    let operations = disk.operations();
    assert!(matches!(start(&disk), Err(Error::UnknownVersion { found: 200, .. })));
    assert_eq!(disk.operations(), operations);
}
