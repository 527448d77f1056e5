//! A validator's signer and write-ahead log, on a disk that can lose power at any moment.

use std::{cell::RefCell, io, rc::Rc, sync::Arc};

use tidewater_protocol::*;
use tidewater_validator::*;

use crate::fixtures::*;

#[derive(Clone, Debug)]
pub struct Disk(pub Rc<RefCell<DiskState>>);

#[derive(Debug)]
pub struct DiskState {
    pub cached: Vec<u8>,
    synced: Vec<u8>,
    pub syncs: usize,
    pub failing: bool,
}

impl Disk {
    pub fn new() -> Self {
        let new = new_vote_log(2);
        let platters = DiskState { cached: new.clone(), synced: new, syncs: 0, failing: false };
        Self(Rc::new(platters.into()))
    }

    /// Of the unsynced bytes, only the first `kept` reach the disk.
    pub fn lose_power(&self, kept: usize) {
        let DiskState { cached, synced, failing, .. } = &mut *self.0.borrow_mut();
        let unsynced = synced.iter_mut().zip(&*cached).filter(|(old, new)| **old != **new);
        unsynced.take(kept).for_each(|(old, new)| *old = *new);
        (*cached, *failing) = (synced.clone(), false);
    }
}

impl WalStorage for Disk {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        Ok(self.0.borrow().cached.clone())
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.0.borrow_mut().cached[offset..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let platters = &mut *self.0.borrow_mut();
        if platters.failing {
            return Err(io::Error::other("the power is going"));
        }
        platters.synced.clone_from(&platters.cached);
        platters.syncs += 1;
        Ok(())
    }
}

/// A signer and its write-ahead log on a [`Disk`].
pub struct TestValidator {
    pub signer: Signer,
    pub log: VoteLog<Disk>,
}

impl TestValidator {
    pub fn start(genesis: &Arc<Genesis>, number: u16, disk: &Disk) -> Self {
        let log = VoteLog::open(disk.clone(), genesis).unwrap();
        Self { signer: Signer::new(genesis, vote_key(number), log.histories()), log }
    }

    pub fn flush(&mut self) -> Vec<Vote> {
        let Some(batch) = self.signer.take_batch() else { return Vec::new() };
        batch.sign().release(self.log.record(&batch).unwrap())
    }

    /// Offers `block` with whatever proofs the signer asks of `history`.
    pub fn offer(&mut self, block: &VerifiedHeader, history: &History) -> Result<(), SignError> {
        let asked = self.signer.on_header(block, NO_PROOFS);
        let Err(SignError::MissingProofs(lanes)) = asked else { return asked };
        let prove = |(to, old, new): (LedgerId, TreeHead, TreeHead)| {
            Some((to, ConsistencyProof::build(&history.lane, old.size, new.size)?))
        };
        self.signer.on_header(block, &Vec::from_iter(lanes.into_iter().filter_map(prove)))
    }

    pub fn record(&mut self, block: &VerifiedHeader, history: &History) -> io::Result<Durable> {
        self.offer(block, history).unwrap();
        self.log.record(&self.signer.take_batch().unwrap())
    }
}

/// Validator 1 of four, which has signed nothing of a new history.
pub fn start() -> (History, TestValidator, Disk) {
    let (genesis, disk) = (genesis(4), Disk::new());
    (History::new(&genesis, SOURCE), TestValidator::start(&genesis, 1, &disk), disk)
}

pub fn heights(votes: Vec<Vote>) -> Vec<u64> {
    votes.iter().map(|vote| vote.checkpoint.height.0).collect()
}
