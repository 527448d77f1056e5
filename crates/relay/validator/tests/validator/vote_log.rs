//! What the write-ahead log keeps through a power cut, and which files it does not open.

use tidewater_protocol::*;
use tidewater_validator::*;

use crate::{
    fixtures::*,
    test_disk::{Disk, TestValidator},
};

#[test]
fn all_votes_that_are_ready_share_one_sync() {
    let (genesis, disk) = (genesis(4), Disk::new());
    let mut core = TestValidator::start(&genesis, 0, &disk);
    for ledger in [SOURCE, DESTINATION] {
        let mut history = History::new(&genesis, ledger);
        for _ in 0..3 {
            core.offer(&history.send("a"), &history).unwrap();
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
    let mut core = TestValidator::start(&genesis, 0, &disk);
    for step in 0..3 * new_vote_log(2).len() / 2 / 512 {
        let synced = history.send("synced");
        core.record(&synced, &history).unwrap();
        if step % 3 == 0 {
            disk.0.borrow_mut().failing = true;
            assert!(core.record(&history.send("torn"), &history).is_err());
            disk.lose_power(step * 37 % 600);
            core = TestValidator::start(&genesis, 0, &disk);
            assert_eq!(core.log.damaged_sectors(), 0);
            let remembered = core.log.histories()[&SOURCE].at(synced.header().height);
            assert_eq!(remembered, Some(&synced.header().checkpoint()), "step {step}");
        }
    }
}

#[test]
fn what_a_killed_process_left_unsynced_is_synced_before_it_is_believed() {
    let (genesis, disk) = (genesis(4), Disk::new());
    let mut history = History::new(&genesis, SOURCE);
    let block = history.send("a");
    let mut core = TestValidator::start(&genesis, 0, &disk);
    disk.0.borrow_mut().failing = true;
    assert!(core.record(&block, &history).is_err());
    disk.0.borrow_mut().failing = false;

    TestValidator::start(&genesis, 0, &disk);
    disk.lose_power(0);
    assert!(TestValidator::start(&genesis, 0, &disk).signer.newest(SOURCE).is_some());
}

#[test]
fn damage_before_the_last_record_is_rejected() {
    let (genesis, disk) = (genesis(4), Disk::new());
    let mut history = History::new(&genesis, SOURCE);
    let mut core = TestValidator::start(&genesis, 0, &disk);
    for _ in 0..3 {
        core.record(&history.send("a"), &history).unwrap();
    }
    for offset in [0, 27, 40, 512, 1024, 1024 + 33, 1024 + 40, 1024 + 100, 1536, 1536 + 200] {
        disk.0.borrow_mut().cached[offset] ^= 1;
        assert!(matches!(VoteLog::open(disk.clone(), &genesis), Err(VoteLogError::Damaged(_))));
        disk.0.borrow_mut().cached[offset] ^= 1;
    }
    let other = Genesis { network: NetworkId::default(), ..(*genesis).clone() };
    assert!(matches!(VoteLog::open(disk.clone(), &other), Err(VoteLogError::OtherNetwork)));
    disk.0.borrow_mut().cached.truncate(1024);
    assert!(matches!(
        VoteLog::open(disk, &genesis),
        Err(VoteLogError::Damaged(Damage::Length { .. }))
    ));
}

#[test]
fn two_processes_cannot_share_a_log() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("journal");
    let _first = VoteLog::open_file(&path, &genesis(4)).unwrap();
    assert!(VoteLog::open_file(&path, &genesis(4)).is_err());
}

/// The contents of a write-ahead log with one vote in it.
fn used_log() -> Vec<u8> {
    let (genesis, disk) = (genesis(4), Disk::new());
    let mut history = History::new(&genesis, SOURCE);
    let block = history.send("a");
    TestValidator::start(&genesis, 0, &disk).record(&block, &history).unwrap();
    disk.0.borrow().cached.clone()
}

#[test]
fn a_zeroed_random_or_truncated_log_is_kept_aside_and_replaced_by_an_empty_one() {
    let (folder, used) = (tempfile::tempdir().unwrap(), used_log());
    let path = folder.path().join("journal");
    let random = (0..used.len() / 32).flat_map(|n| Digest::of(&n.to_be_bytes()).0).collect();
    let only_the_header = [&used[..512], &vec![0; used.len() - 512]].concat();
    let cases = [vec![0; used.len()], random, only_the_header, used[..2048].to_vec(), Vec::new()];
    for (number, damaged) in cases.iter().enumerate() {
        std::fs::write(&path, damaged).unwrap();
        assert!(VoteLog::open_file(&path, &genesis(4)).unwrap().histories().is_empty());
        assert_eq!(VoteLogFile::count_damaged(&path), number + 1);
    }
    for (number, damaged) in cases.iter().enumerate() {
        let kept = std::fs::read(path.with_extension(format!("damaged-{number}"))).unwrap();
        assert!(kept == *damaged);
    }
}

#[test]
fn a_log_that_is_overwritten_from_any_sector_on_is_reported_once_and_keeps_what_is_intact() {
    let (folder, used) = (tempfile::tempdir().unwrap(), used_log());
    let path = folder.path().join("journal");
    // Its one vote lies in the third sector.
    for (count, (start, filler)) in (1..).zip([(1024, 0), (1024, 0xa5), (1536, 0), (8192, 0xff)]) {
        let damaged = [&used[..start], &vec![filler; used.len() - start]].concat();
        std::fs::write(&path, &damaged).unwrap();
        for _ in 0..2 {
            let log = VoteLog::open_file(&path, &genesis(4)).unwrap();
            assert_eq!(log.histories().is_empty(), start == 1024);
            assert_eq!(VoteLogFile::count_damaged(&path), count);
        }
        let kept = path.with_extension(format!("damaged-{}", count - 1));
        assert!(std::fs::read(kept).unwrap() == damaged);
    }
}

#[test]
fn a_log_of_an_older_or_newer_format_is_an_error_that_changes_nothing() {
    let (folder, used) = (tempfile::tempdir().unwrap(), used_log());
    let path = folder.path().join("journal");
    let overwritten = |offset: usize, bytes: &[u8]| {
        let mut image = used.clone();
        image[offset..][..bytes.len()].copy_from_slice(bytes);
        image
    };
    let body = Bytes::from(vec![7; 300]);
    let older = overwritten(0, &(Digest::of(&body), &body).to_bytes());
    let header = b"tidewater validator log\n\0\0\0\x63";
    let newer = overwritten(0, &[&header[..], &Digest::of(header).0].concat());
    let checksum = Digest::tagged("tidewater/validator-log-record", &body);
    let other_record = overwritten(1024, &(checksum, &body).to_bytes());
    for (image, words) in [(older, "version 0"), (newer, "version 99"), (other_record, "a format")]
    {
        std::fs::write(&path, &image).unwrap();
        let error = VoteLog::open_file(&path, &genesis(4)).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
        assert!(std::fs::read(&path).unwrap() == image);
        assert_eq!(std::fs::read_dir(&folder).unwrap().count(), 1);
    }
}

#[test]
fn a_new_log_is_no_larger_among_a_thousand_ledgers_than_among_eight() {
    assert!(new_vote_log(1024).len() == new_vote_log(8).len() && new_vote_log(8).len() < 5 << 20);
}
