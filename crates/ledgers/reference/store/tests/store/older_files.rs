//! Tests that the better of two copies of an older store's file is recognised.

use std::cmp::Ordering;
use std::sync::Arc;

use futures::executor::block_on;
use tidewater_ledger_store::state_sync::restore;
use tidewater_ledger_store::{
    Disk, MemoryDisk, Mirrored, Result, Scrubber, Store, compare_older_files,
};

use crate::chain::{GENESIS, HEIGHTS, options, played};
use crate::peers::Behaviour::Honest;
use crate::peers::ThreePeers;

fn compare(disks: [&MemoryDisk; 2]) -> Vec<(String, Ordering)> {
    let disks = disks.map(|it| Arc::new(it.clone()) as Arc<dyn Disk>);
    compare_older_files(&disks).unwrap().into_iter().collect()
}

/// Overwrites the first byte, and then the whole, of each file that `is_older`.
fn assert_finds_any_damage(intact: &MemoryDisk, is_older: impl Fn(&String) -> bool) {
    let names = Vec::from_iter(intact.list().unwrap().into_iter().filter(is_older));
    assert!(names.len() > 5 && compare([intact, &intact.copy()]).is_empty());
    for name in names {
        let damaged = intact.copy();
        let file = damaged.open(&name).unwrap();
        for length in [1, file.size().unwrap() as usize] {
            file.write(0, &vec![0xff; length]).unwrap();
            assert_eq!(compare([&damaged, intact]), [(name.clone(), Ordering::Less)]);
            assert_eq!(compare([intact, &damaged]), [(name.clone(), Ordering::Greater)]);
        }
    }
}

#[test]
fn the_damaged_copy_of_any_quarantined_file_is_the_worse() {
    let (disk, _) = played(30);
    Store::quarantine(&disk).unwrap();
    assert_finds_any_damage(&disk, |name| name.starts_with("damaged-1."));
}

#[test]
fn the_damaged_copy_of_any_file_of_an_earlier_generation_is_the_worse() {
    let ((disk, store), (_, holder)) = (played(30), played(HEIGHTS));
    let peers = ThreePeers::new(&holder, [Honest; 3]);
    block_on(restore(&store, &peers, &GENESIS, &Default::default(), 0)).unwrap().unwrap();
    assert_finds_any_damage(&disk, |name| name.split('-').nth(1) == Some("1"));
}

#[test]
fn the_scrubber_finds_a_quarantined_file_that_differs_from_its_mirror() {
    let (intact, _) = played(15);
    Store::quarantine(&intact).unwrap();
    let scrub = |damaged: Option<&String>| -> Result<()> {
        let disks = [intact.copy(), MemoryDisk::new()].map(|it| Arc::new(it) as Arc<dyn Disk>);
        let mirrored = Mirrored::new(disks.clone(), 0, &Default::default(), |_| false).unwrap();
        let store = Store::open(Arc::new(mirrored), options()).unwrap();
        if let Some(file) = damaged.map(|it| disks[0].open(it).unwrap()) {
            file.write(file.size().unwrap() - 4, b"junk").unwrap();
        }
        let mut scrubber = Scrubber::default();
        while scrubber.passes == 0 {
            scrubber.step(&store, 5_000)?;
        }
        Ok(())
    };
    scrub(None).unwrap();
    for name in intact.list().unwrap().iter().filter(|it| it.starts_with("damaged-1.")) {
        assert!(scrub(Some(name)).unwrap_err().is_corruption(), "{name}");
    }
}
