//! A sector of the log of votes cannot be read.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidewater_ledger_node::RestartRefusal;
use tidewater_ledger_node::hooks::ConsensusWal;
use tidewater_ledger_store::{Disk, File, MemoryDisk};

use crate::cluster::run_test;

/// A disk on which one byte of each file fails with EIO, until a file has been replaced.
struct BadDisk {
    disk: MemoryDisk,
    at: u64,
    is_replaced: AtomicBool,
}

struct BadFile(Arc<dyn File>, u64);

impl Disk for BadDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.disk.open(name)?;
        Ok(if self.is_replaced.load(Relaxed) { file } else { Arc::new(BadFile(file, self.at)) })
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.create(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.is_replaced.store(true, Relaxed);
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    fn pause(&self, _: Duration) {}

    fn salt(&self) -> u64 {
        self.disk.salt()
    }
}

impl File for BadFile {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let is_bad = (offset..offset + buffer.len() as u64).contains(&self.1);
        if is_bad { Err(io::Error::from_raw_os_error(5)) } else { self.0.read(offset, buffer) }
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

/// Replica 3 is down, so replica 2 must wait as with any lost log.
#[test]
fn an_unreadable_sector_in_the_log_of_votes_is_damage_and_does_not_stop_its_replica() {
    run_test(async |cluster| {
        cluster.begin().await;
        cluster.load(1000, 0).await;
        cluster.cut_power(&[2, 3], 1).await;
        let log = cluster.disks[2][1].clone();
        for at in (0..log.open("votes.wal").unwrap().size().unwrap()).step_by(4096) {
            let bad = BadDisk { disk: log.copy(), at, is_replaced: false.into() };
            assert!(ConsensusWal::with_laps_of(256 << 10, &bad).unwrap().was_damaged(), "at {at}");
            cluster.disks[2][1] = bad.disk;
        }
        cluster.start(2).await;
        cluster.sleep(10_000).await;
        assert_eq!(cluster.replica(2).restart_refusal(), Some(RestartRefusal::LostVotes));
        cluster.start(3).await;
        cluster.pay(2, 10_000).await.unwrap_or_else(|state| panic!("{state}"));
    });
}
