//! What the journal keeps through a power cut, and what it refuses to open.

use tidewater_committee::*;
use tidewater_proof::*;

use crate::{
    disk::{Core, Disk},
    world::*,
};

#[test]
fn all_votes_that_are_ready_share_one_sync() {
    let (genesis, disk) = (genesis(4), Disk::new());
    let mut core = Core::start(&genesis, 0, &disk);
    for ledger in [SOURCE, DESTINATION] {
        let mut history = History::new(&genesis, ledger);
        for _ in 0..3 {
            core.signer.on_final(&history.send("a"), Lineage::Pruned).unwrap();
        }
    }
    let before = disk.0.borrow().syncs;
    assert_eq!(core.flush().len(), 6);
    assert_eq!(disk.0.borrow().syncs, before + 1);
}

#[test]
fn a_torn_write_at_any_point_of_several_laps_loses_nothing_that_was_synced() {
    let (genesis, disk) = (genesis(4), Disk::new());
    let mut history = History::new(&genesis, SOURCE);
    let mut core = Core::start(&genesis, 0, &disk);
    for step in 0..3 * journal_length(2) / 2 / 512 {
        let synced = history.send("synced");
        core.record(&synced).unwrap();
        if step % 3 == 0 {
            disk.0.borrow_mut().failing = true;
            assert!(core.record(&history.send("torn")).is_err());
            disk.lose_power(step * 37 % 600);
            core = Core::start(&genesis, 0, &disk);
            let remembered = core.journal.pledges()[&SOURCE].at(synced.header().height);
            assert_eq!(remembered, Some(&synced.header().checkpoint()), "step {step}");
        }
    }
}

#[test]
fn what_a_killed_process_left_unsynced_is_synced_before_it_is_believed() {
    let (genesis, disk) = (genesis(4), Disk::new());
    let block = History::new(&genesis, SOURCE).send("a");
    let mut core = Core::start(&genesis, 0, &disk);
    disk.0.borrow_mut().failing = true;
    assert!(core.record(&block).is_err());
    disk.0.borrow_mut().failing = false;

    Core::start(&genesis, 0, &disk);
    disk.lose_power(0);
    assert!(Core::start(&genesis, 0, &disk).signer.newest(SOURCE).is_some());
}

#[test]
fn damage_before_the_last_record_is_refused() {
    let (genesis, disk) = (genesis(4), Disk::new());
    let mut history = History::new(&genesis, SOURCE);
    let mut core = Core::start(&genesis, 0, &disk);
    for _ in 0..3 {
        core.record(&history.send("a")).unwrap();
    }
    for offset in [0, 33, 40, 100, 512, 512 + 200] {
        disk.0.borrow_mut().cached[offset] ^= 1;
        assert!(matches!(Journal::open(disk.clone(), &genesis), Err(JournalError::Damaged(_))));
        disk.0.borrow_mut().cached[offset] ^= 1;
    }
    let other = Genesis { network: NetworkId::default(), ..(*genesis).clone() };
    assert!(matches!(Journal::open(disk.clone(), &other), Err(JournalError::OtherNetwork)));
    disk.0.borrow_mut().cached.truncate(1024);
    assert!(matches!(Journal::open(disk, &genesis), Err(JournalError::WrongLength { .. })));
}

#[test]
fn two_processes_cannot_share_a_journal() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("journal");
    let _first = JournalFile::open(&path, 4096).unwrap();
    assert!(JournalFile::open(&path, 4096).is_err());
}
