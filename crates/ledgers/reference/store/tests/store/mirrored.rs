//! A store on two disks.

use std::sync::Arc;

use tidewater_ledger_store::{Disk, Fault, Mirrored, Store};

use crate::chain::{options, play, played, start};

#[test]
fn after_a_crash_at_any_write_a_mirror_is_marked_incomplete_or_has_every_commit() {
    let (original, old) = (played(15).0, played(3).0);
    for operations in 2.. {
        let (first, mirror) = (original.copy(), old.copy());
        mirror.fail_after(operations, Fault::Crash);
        let disks = [first, mirror.clone()].map(|it| Arc::new(it) as Arc<dyn Disk>);
        let mirrored = Mirrored::new(disks, 0, |_| false).ok();
        let store = mirrored.and_then(|it| Store::open(Arc::new(it), options()).ok());
        let has_ended = store.as_ref().is_some_and(|store| {
            let mut replayed = (11..=15).map(|it| store.commit(&crate::chain::step(it).executed));
            replayed.all(|it| it.is_ok()) && play(store, 18).is_ok()
        });
        mirror.crash(operations);
        if store.is_some() || !Mirrored::is_incomplete(&mirror).unwrap() {
            assert!(
                start(&mirror).unwrap().committed().0 >= store.map_or(15, |it| it.committed().0)
            );
        }
        if has_ended {
            break;
        }
    }
}

#[test]
fn a_crash_at_any_write_of_a_start_leaves_an_intact_copy_intact() {
    let original = played(25).0;
    for height in [3, 19, 24, 25] {
        let old = played(height).0;
        for operations in 0.. {
            let mirror = old.copy();
            mirror.fail_after(operations, Fault::Crash);
            let disks = [original.copy(), mirror.clone()].map(|it| Arc::new(it) as Arc<dyn Disk>);
            let has_ended = Mirrored::new(disks, 0, |_| false).is_ok();
            mirror.crash(operations);
            assert!(height < 25 || !Mirrored::is_incomplete(&mirror).unwrap());
            let store = start(&mirror).unwrap();
            store.check_complete().unwrap();
            assert!(store.committed().0 >= if has_ended { 25 } else { height });
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn a_store_that_has_lost_any_file_of_blocks_is_not_complete() {
    let original = played(45).0;
    for name in original.list().unwrap().iter().filter(|it| it.starts_with("blocks")) {
        let disk = original.copy();
        disk.remove(name).unwrap();
        let store = Store::open(Arc::new(disk), options());
        assert!(store.and_then(|it| it.check_complete()).is_err(), "{name}");
    }
}
