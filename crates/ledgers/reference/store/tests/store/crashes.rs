//! Tests that inject a power failure, a process crash or a disk error at every step of a replica's
//! work.

use tidewater_ledger_store::{Error, Fault, MemoryDisk, Result, Store};
use tidewater_protocol::Height;

use crate::audit::audit;
use crate::chain::{Step, start, step};

const LAST: u64 = 32;

/// The heights that the store has reported as durable.
#[derive(Default)]
struct Confirmed {
    kept: u64,
    committed: u64,
    snapshot: Option<Height>,
}

impl Confirmed {
    fn work(&mut self, store: &Store) -> Result<()> {
        for height in store.committed().0 + 1..=LAST {
            let Step { block, executed, finality, snapshot } = step(height);
            store.persist_block(block)?;
            self.kept = height;
            store.commit(executed)?;
            self.committed = height;
            store.seal(finality)?;
            if let Some(state) = snapshot {
                store.save_snapshot(block.height, state.clone())?;
                self.snapshot = Some(block.height);
            }
            if height % 4 == 0 {
                store.prune(block.time_ms, &[])?;
            }
        }
        Ok(())
    }

    fn check(&self, disk: &MemoryDisk) -> Store {
        let store = start(disk).unwrap();
        assert!(store.committed().0 >= self.committed);
        assert!(store.latest_snapshot().unwrap().map(|(height, _)| height) >= self.snapshot);
        if let Some(height) = store.snapshot_height() {
            assert!(store.finality(height).unwrap().found().is_some());
        }
        if self.kept > store.committed().0 {
            assert!(store.uncommitted_blocks().unwrap().contains(&step(self.kept).block));
        }
        audit(&store).unwrap();
        store
    }
}

fn at_every_step(fault: Fault, aftermath: impl Fn(u64, &MemoryDisk, &mut Confirmed)) {
    for at in 0.. {
        let (disk, mut promised) = (MemoryDisk::new(), Confirmed::default());
        disk.fail_after(at, fault);
        if let Ok(store) = start(&disk) {
            let Err(error) = promised.work(&store) else { return assert!(disk.operations() <= at) };
            assert!(matches!(error, Error::Disk { .. }), "{error}");
            let before = disk.operations();
            let later = store.persist_block(&step(LAST).block);
            assert!(
                matches!(later, Err(Error::Poisoned { cause, .. }) if cause == error.to_string())
            );
            assert!(matches!(store.commit(&step(1).executed), Err(Error::Poisoned { .. })));
            assert_eq!(disk.operations(), before);
        }
        aftermath(at, &disk, &mut promised);
        let store = promised.check(&disk);
        promised.work(&store).unwrap();
        disk.crash(at);
        promised.check(&disk);
    }
}

#[test]
fn a_power_failure_at_any_step_breaks_no_promise() {
    at_every_step(Fault::Crash, |at, disk, _| disk.crash(at));
}

#[test]
fn a_second_power_failure_during_recovery_breaks_no_promise() {
    at_every_step(Fault::Crash, |at, disk, promised| {
        disk.crash(!at);
        disk.fail_after(at % 29, Fault::Crash);
        start(disk).and_then(|store| promised.work(&store)).ok();
        disk.crash(at);
    });
}

#[test]
fn what_a_killed_process_left_unsynced_is_durable_once_it_is_shown() {
    at_every_step(Fault::Crash, |at, disk, promised| {
        disk.restart();
        let store = start(disk).unwrap();
        promised.committed = store.committed().0;
        promised.kept =
            store.uncommitted_blocks().unwrap().last().map_or(0, |block| block.height.0);
        disk.crash(at);
    });
}

#[test]
fn a_full_disk_stops_the_store_before_it_confirms_anything() {
    at_every_step(Fault::Full, |_, disk, _| disk.restart());
}

#[test]
fn a_failed_write_or_sync_stops_the_store_before_it_confirms_anything() {
    at_every_step(Fault::Broken, |at, disk, _| disk.crash(at));
}

#[test]
fn what_a_failed_sync_left_readable_is_durable_once_it_is_shown() {
    at_every_step(Fault::Broken, |at, disk, promised| {
        disk.restart();
        promised.committed = start(disk).unwrap().committed().0;
        disk.crash(at);
    });
}

#[test]
fn nothing_is_confirmed_on_top_of_what_a_failed_sync_dropped() {
    at_every_step(Fault::Broken, |at, disk, promised| {
        // A second sync may fail during the recovery.
        disk.restart();
        disk.fail_after(at % 7, Fault::Broken);
        drop(start(disk));
        disk.restart();
        disk.fail_after(30, Fault::Crash);
        start(disk).and_then(|store| promised.work(&store)).ok();
        disk.crash(at);
    });
}
