//! [`Store`] and its write methods. Whatever a method calls durable survives any crash.
//!
//! Block writes, commits and background work each have their own files and their own lock, so none
//! waits for another's sync. After a failed write or detected corruption, nothing more is written.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidewater_ledger_state::{Block, ExecutedBlock};
use tidewater_protocol::{Height, LedgerId, NetworkId, SignedHeader};

use crate::blocks::Blocks;
use crate::generation::Generation;
use crate::identity::Identity;
use crate::outbox::Boundaries;
use crate::quarantine::Quarantined;
use crate::snapshots::Snapshots;
use crate::volume::{LASTING, Volume};
use crate::{Disk, Error, Lookup, Result};

/// The identity and retention settings of a store.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The network.
    pub network: NetworkId,
    /// The replica's ledger.
    pub ledger: LedgerId,
    /// How many ledgers the network has.
    pub ledgers: u16,
    /// History and acknowledged messages are kept at least this long.
    pub retention_ms: u64,
    /// The nodes for consistency proofs are kept this much longer than their messages.
    pub proof_retention_ms: u64,
    /// The size of a segment of blocks or messages. A history segment is a quarter of this. Pruning
    /// removes whole segments.
    pub segment_bytes: u64,
}

impl Options {
    /// The defaults: one day's retention, one week's for consistency proofs, and segments of 32
    /// MiB.
    pub fn new(network: NetworkId, ledger: LedgerId, ledgers: u16) -> Self {
        let (retention_ms, proof_retention_ms) = (86_400_000, 7 * 86_400_000);
        Self { network, ledger, ledgers, retention_ms, proof_retention_ms, segment_bytes: 32 << 20 }
    }
}

/// All of a replica's persistent data, except for the consensus write-ahead log.
pub struct Store {
    pub(crate) options: Options,
    identity: Identity,
    pub(crate) root: Volume,
    pub(crate) blocks: Blocks,
    current: RwLock<Arc<Generation>>,
    committing: Mutex<()>,
    /// The lock for background work. It guards the list of obsolete files, which are removed a few
    /// at a time.
    pub(crate) background: Mutex<Vec<String>>,
    pub(crate) restoring: futures::lock::Mutex<()>,
    /// The damaged stores that this one is to replace, newest first.
    pub(crate) quarantined: RwLock<Vec<Arc<Quarantined>>>,
}

impl Store {
    /// Opens or creates a store, truncates torn tails, and syncs the rest.
    ///
    /// The outbox then reaches at least to [`Self::latest_snapshot`]. To refill it, execute and
    /// [`Self::commit`] each block from there to [`Self::committed`] again.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        Self::check_versions(disk.clone(), options)?;
        let root = Volume::new(disk.clone());
        let identity = Identity::establish(&root, &options)?;
        let current = Generation::open(root.with(identity.generation, identity.salt), options)?;
        let committed = current.history.view().committed;
        let blocks =
            Blocks::open(root.with(LASTING, identity.salt), options.segment_bytes, committed)?;
        blocks.settle(committed);
        let replaced = root.files_of(LASTING + 1..identity.generation)?;
        let store = Self::assemble(options, identity, root, blocks, current);
        *store.background.lock() = replaced;
        // This read detects a block log that is older than the history.
        store.block_at(committed)?.here();
        *store.quarantined.write() = Quarantined::open_all(&disk, options)?;
        store.keep_unsealed_of_quarantined()?;
        Ok(store)
    }

    /// Fails if the disk holds another release's or another ledger's store. Changes nothing, and
    /// leaves damage for [`Self::open`] to report.
    pub fn check_versions(disk: Arc<dyn Disk>, options: Options) -> Result<()> {
        let root = Volume::new(disk);
        match Identity::salvage(&root, &options) {
            Ok(it) => Snapshots::salvage(root.with(it.generation, it.salt))?.check_versions(),
            Err(error) if error.is_corruption() => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub(crate) fn assemble(
        options: Options,
        identity: Identity,
        root: Volume,
        blocks: Blocks,
        current: Generation,
    ) -> Self {
        Self {
            options,
            identity,
            root,
            blocks,
            current: RwLock::new(Arc::new(current)),
            committing: Mutex::default(),
            background: Mutex::default(),
            restoring: futures::lock::Mutex::default(),
            quarantined: RwLock::default(),
        }
    }

    /// Durably stores a block that may or may not become final. Storing it again does nothing. The
    /// caller must have checked its height and the range proofs of its deliveries.
    pub fn keep_block(&self, block: &Block) -> Result<()> {
        self.keep_blocks([block])
    }

    /// Like [`Self::keep_block`], for several blocks with one sync.
    pub fn keep_blocks<'a>(&self, blocks: impl IntoIterator<Item = &'a Block>) -> Result<()> {
        self.root.healthy()?;
        self.blocks.keep(blocks)
    }

    /// Durably records the results of the next block, which must have been stored. For a height
    /// that is already committed, it only refills the outbox.
    pub fn commit(&self, executed: &ExecutedBlock) -> Result<()> {
        self.commit_all([executed], &Bytes::new())
    }

    /// Commits consecutive heights with one sync, along with the consensus engine's `decision`
    /// that covers them, if there is one.
    pub fn commit_all<'a>(
        &self,
        batch: impl IntoIterator<Item = &'a ExecutedBlock>,
        decision: &Bytes,
    ) -> Result<()> {
        let batch: Vec<_> = batch.into_iter().collect();
        let _committing = self.committing.lock();
        self.root.healthy()?;
        let current = self.current();
        let view = current.history.view();
        let (mut newest, mut tip, mut fresh) = (view.committed, view.tip, Vec::new());
        for &executed in &batch {
            let (header, height) = (&executed.header, executed.header.height);
            if height <= view.committed {
                match self.header(height)? {
                    Lookup::Found(stored) if stored != *header => {
                        return Err(Error::Diverged { height });
                    }
                    _ => continue,
                }
            } else if height != newest.next() {
                return Err(Error::OutOfOrder { height, missing: "the commit before it" });
            } else if tip.is_some_and(|tip| tip != header.parent) {
                return Err(Error::Diverged { height });
            }
            let place = self.blocks.place(&header.block);
            fresh
                .push((executed, place.ok_or(Error::OutOfOrder { height, missing: "its block" })?));
            (newest, tip) = (height, Some(header.digest()));
        }
        current.history.append(&fresh, decision)?;
        self.blocks.settle(newest);
        batch.into_iter().try_for_each(|executed| Self::post(&current, executed))
    }

    /// Makes the finality proofs since the last commit durable.
    pub fn sync_seals(&self) -> Result<()> {
        self.root.healthy()?;
        self.current().history.sync()
    }

    /// Appends a committed block's messages to the outbox.
    fn post(current: &Generation, executed: &ExecutedBlock) -> Result<()> {
        let height = executed.header.height;
        for run in &executed.sent {
            let destination = run.lane().destination.index();
            let lane = current.lanes.get(destination).filter(|lane| lane.size() >= run.first().0);
            let lane = lane.ok_or(Error::OutOfOrder { height, missing: "the replay before it" })?;
            if lane.size() < run.end().0 {
                lane.append(run, Boundaries::AtEnd)?;
                let head = executed.header.outbound.get(destination);
                if head.is_none_or(|head| head.size == run.end().0 && *head != lane.head()) {
                    return Err(current.volume.poison(Error::Diverged { height }));
                }
            }
        }
        Ok(())
    }

    /// Adds a committed height's finality proof, which the caller has verified. It is durable with
    /// the next commit or snapshot; until then a crash may move [`Self::first_unsealed`] back.
    pub fn seal(&self, finality: &SignedHeader) -> Result<()> {
        let _committing = self.committing.lock();
        self.root.healthy()?;
        self.current().history.seal(finality)
    }

    /// Saves a snapshot of the state at a committed height, and removes all but the newest two. It
    /// is throttled to take seconds, so call it on a background thread.
    pub fn save_snapshot(&self, height: Height, books: Bytes) -> Result<()> {
        let _background = self.background.lock();
        self.current().save_snapshot(height, &books)
    }

    /// Removes what has outlived the retention, unless a kept snapshot needs it or it is
    /// unacknowledged. Also writes out the outbox and finished indexes, so call it about once a
    /// second from a background thread, and the disk sees no bursts.
    /// The lanes to the ledgers in `keep` lose no messages, because their acknowledgements are in doubt.
    pub fn prune(&self, now_ms: u64, keep: &[LedgerId]) -> Result<()> {
        let mut replaced = self.background.lock();
        let current = self.current();
        current.sync_lanes()?;
        current.history.file_indexes()?;
        current.prune(self.horizon_ms(now_ms), keep)?;
        let expired_ms = self.horizon_ms(now_ms).saturating_sub(self.options.proof_retention_ms);
        current.lanes.iter().try_for_each(|lane| lane.expire_archive(expired_ms))?;
        self.blocks.prune(current.history.view().oldest())?;
        std::iter::from_fn(|| replaced.pop()).take(2).try_for_each(|name| self.root.remove(&name))
    }

    /// The retention period of the history.
    pub fn retention_ms(&self) -> u64 {
        self.options.retention_ms
    }

    /// The timestamp up to which blocks are beyond the retention period.
    pub fn horizon_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_sub(self.options.retention_ms)
    }

    pub(crate) fn current(&self) -> Arc<Generation> {
        self.current.read().clone()
    }

    /// An empty volume for a state sync to fill. It has no effect until it is installed.
    pub(crate) fn next_generation(&self) -> Result<Volume> {
        let next = self.current().volume.generation + 1;
        self.root.files_of(next..u64::MAX)?.iter().try_for_each(|name| self.root.remove(name))?;
        Ok(self.root.with(next, self.identity.salt))
    }

    /// Makes a filled volume the current generation, unless the store has reached its height
    /// meanwhile.
    pub(crate) fn install(&self, volume: Volume) -> Result<Option<Height>> {
        let generation = Generation::open(volume, self.options)?;
        let height = generation.history.view().committed;
        let (mut replaced, _committing) = (self.background.lock(), self.committing.lock());
        if height <= self.committed() {
            return self.next_generation().map(|_| None);
        }
        self.identity.with_generation(generation.volume.generation).save(&self.root)?;
        *replaced = self.root.files_of(LASTING + 1..generation.volume.generation)?;
        *self.current.write() = Arc::new(generation);
        self.blocks.settle(height);
        Ok(Some(height))
    }
}
