//! [`Store`] and its write methods. Whatever a method calls durable survives any crash.
//!
//! Block writes, commits and background work each have their own files and their own lock, so none
//! waits for another's sync. After a failed write or detected corruption, nothing more is written.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidewater_ledger_state::{Block, ExecutedBlock};
use tidewater_protocol::{Height, LedgerId, NetworkId, SignedHeader};

use crate::block_log::BlockLog;
use crate::generation::Generation;
use crate::identity::Identity;
use crate::log::Log;
use crate::outbox::Boundaries;
use crate::snapshots::{SnapshotCertificate, SnapshotDownload};
use crate::volume::{Kind, Volume};
use crate::{Disk, Error, Lookup, Options, Result};

/// All of a replica's persistent data, except for the consensus write-ahead log.
pub struct Store {
    pub(crate) options: Options,
    identity: Identity,
    pub(crate) root: Volume,
    pub(crate) blocks: BlockLog,
    current: RwLock<Arc<Generation>>,
    committing: Mutex<()>,
    /// The lock for background work. It guards the list of obsolete files, which are removed a few
    /// at a time.
    pub(crate) background: Mutex<Vec<String>>,
    /// See [`Self::keep_proofs_from`].
    proofs_needed_from: Mutex<Vec<u64>>,
    /// See [`Self::keep_old_proofs_only_from`].
    signed_sizes: Mutex<Vec<Vec<RangeInclusive<u64>>>>,
    /// See [`Self::extend_retention`].
    extra_retention_ms: Mutex<u64>,
    /// A cache of the sizes of finished segments, by their files.
    pub(crate) segment_sizes: Mutex<BTreeMap<Vec<String>, u64>>,
    /// The lock for a state sync. It guards the download that the last attempt left unfinished.
    pub(crate) restoring: futures::lock::Mutex<Option<SnapshotDownload>>,
    /// The damaged stores that this one is to replace, newest first.
    pub(crate) quarantined: RwLock<Vec<Arc<Quarantined>>>,
    /// The generations that state syncs have replaced but kept, newest first.
    pub(crate) earlier: RwLock<Vec<Arc<Self>>>,
}

/// The readable remains of one damaged store.
pub struct Quarantined {
    pub number: u64,
    /// The store, or `None` if it cannot be opened at all.
    pub store: Option<Arc<Store>>,
    /// Whether its repair has ended, so that it stays only for the data before a gap.
    pub is_replaced: AtomicBool,
}

impl Store {
    /// The network and the ledger whose store is on `disk`, which is not changed.
    pub fn identify(disk: Arc<dyn Disk>) -> Result<(NetworkId, LedgerId)> {
        Identity::read(&Volume::new(disk)).map(|(_, it)| (it.network, it.ledger))
    }

    pub(crate) fn assemble(
        options: Options,
        identity: Identity,
        root: Volume,
        blocks: BlockLog,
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
            proofs_needed_from: Mutex::default(),
            signed_sizes: Mutex::default(),
            extra_retention_ms: Mutex::default(),
            segment_sizes: Mutex::default(),
            restoring: futures::lock::Mutex::default(),
            quarantined: RwLock::default(),
            earlier: RwLock::default(),
        }
    }

    /// Durably stores a block that may or may not become final. Storing it again does nothing. The
    /// caller must have checked its height and the range proofs of its deliveries.
    pub fn persist_block(&self, block: &Block) -> Result<()> {
        self.persist_blocks([block])
    }

    /// Like [`Self::persist_block`], for several blocks with one sync.
    pub fn persist_blocks<'a>(&self, blocks: impl IntoIterator<Item = &'a Block>) -> Result<()> {
        self.root.healthy()?;
        self.blocks.write(blocks)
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
            let location = self.blocks.location(&header.block);
            fresh.push((
                executed,
                location.ok_or(Error::OutOfOrder { height, missing: "its block" })?,
            ));
            (newest, tip) = (height, Some(header.digest()));
        }
        current.history.append(&fresh, decision)?;
        self.blocks.forget_old(newest);
        batch.into_iter().try_for_each(|executed| self.append_to_outbox(&current, executed))
    }

    /// Makes the finality proofs since the last commit durable.
    pub fn sync_seals(&self) -> Result<()> {
        self.root.healthy()?;
        self.current().history.sync()
    }

    /// Appends a committed block's messages to the outbox.
    fn append_to_outbox(&self, current: &Generation, executed: &ExecutedBlock) -> Result<()> {
        let height = executed.header.height;
        current.add_lanes(&executed.header, &self.options)?;
        for batch in &executed.sent {
            let destination = batch.lane().destination;
            let lane = current.lane(destination).filter(|lane| lane.size() >= batch.first().0);
            let lane = lane.ok_or(Error::OutOfOrder { height, missing: "the replay before it" })?;
            if lane.size() < batch.end().0 {
                lane.append(batch, Boundaries::AtEnd)?;
                let head = executed.header.outbound.get(destination.index());
                if head.is_none_or(|head| head.size == batch.end().0 && *head != lane.head()) {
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
    pub fn save_snapshot(&self, height: Height, state: Bytes) -> Result<()> {
        let _background = self.background.lock();
        self.current().save_snapshot(height, &state)
    }

    /// Stores the certificate of a kept snapshot, with which this store alone can restore another. It
    /// waits for other background work.
    pub fn certify_snapshot(&self, height: Height, certificate: SnapshotCertificate) -> Result<()> {
        let _background = self.background.lock();
        self.current().snapshots.certify(height, certificate)
    }

    /// Removes data beyond both the retention period and [`Options::keep_bytes`], unless a snapshot
    /// needs it or it is unacknowledged.
    /// It also syncs the outbox and writes finished indexes, so call it about once a second from a
    /// background thread to avoid bursts of I/O.
    /// The lane to each ledger in `keep` also keeps its messages from that number on.
    pub fn prune(&self, now_ms: u64, keep: &[(LedgerId, u64)]) -> Result<()> {
        let mut replaced = self.background.lock();
        let (current, now_ms) = (self.current(), now_ms.saturating_sub(self.extra_retention_ms()));
        if let Some(mut interrupted) = self.restoring.try_lock() {
            interrupted.take_if(|it| it.manifest.height <= self.committed());
        }
        current.sync_lanes()?;
        current.history.write_indexes()?;
        let (usage, keep_bytes) = (self.usage()?, self.options.keep_bytes);
        let first_block = Height(usage.first_kept_block(keep_bytes));
        let first_messages = usage.first_kept_messages(keep_bytes);
        let kept_from = |to: LedgerId| {
            let first = first_messages.get(to.index()).copied().unwrap_or(0);
            keep.iter().filter(|it| it.0 == to).fold(first, |first, it| first.min(it.1))
        };
        let first_block = current.first_kept_block(self.horizon_ms(now_ms), first_block)?;
        current.prune(self.horizon_ms(now_ms), first_block, kept_from)?;
        let expired_ms = self.horizon_ms(now_ms).saturating_sub(self.options.proof_retention_ms);
        for (destination, lane) in current.lanes().iter().enumerate() {
            lane.expire_archive(expired_ms, self.first_needed_page(destination))?;
            let needed = self.signed_sizes.lock().get(destination).cloned();
            needed.map(|it| lane.bridge_archive(expired_ms, &it)).transpose()?;
        }
        self.blocks.prune(self.oldest_in_block_log()?)?;
        current.volume.update_file_list()?;
        std::iter::from_fn(|| replaced.pop()).take(2).try_for_each(|name| self.root.remove(&name))
    }

    /// Releases what is kept for peers in a state sync, up to the heights that they have `reached`, and
    /// all of it once a lease's term is over. Call it before [`Self::prune`].
    pub fn review_leases(&self, monotonic_ms: u64, reached: &[(u16, Height)]) {
        let current = self.current();
        let oldest_kept = current.snapshots.kept().first().map(|it| it.manifest.height);
        current.leases.review(monotonic_ms, reached, oldest_kept.unwrap_or_default());
    }

    /// Keeps, and backfills, the consistency proofs from these sizes of the lanes on, however old
    /// they are. The sizes are by destination, and hold until the next call.
    pub fn keep_proofs_from(&self, sizes: Vec<u64>) {
        *self.proofs_needed_from.lock() = sizes;
    }

    /// Beyond their retention, keeps consistency proofs only from these sizes, by destination. A lane
    /// that is left out keeps them all.
    pub fn keep_old_proofs_only_from(&self, sizes: Vec<Vec<RangeInclusive<u64>>>) {
        *self.signed_sizes.lock() = sizes;
    }

    /// The first page of a lane whose Merkle nodes must not expire.
    pub(crate) fn first_needed_page(&self, destination: usize) -> u64 {
        let size = self.proofs_needed_from.lock().get(destination).copied();
        size.map_or(u64::MAX, |size| size.saturating_sub(1) / crate::outbox::PAGE_MESSAGES)
    }

    /// Keeps, and backfills, the history for so much longer than the retention, until the next call.
    pub fn extend_retention(&self, extra_ms: u64) {
        *self.extra_retention_ms.lock() = extra_ms;
    }

    pub(crate) fn extra_retention_ms(&self) -> u64 {
        *self.extra_retention_ms.lock()
    }

    /// Whether every write goes to a mirror as well.
    pub fn has_mirror(&self) -> bool {
        self.root.disk().has_mirror()
    }

    /// The retention period of the history.
    pub fn retention_ms(&self) -> u64 {
        self.options.retention_ms
    }

    /// The timestamp up to which blocks are beyond the retention period.
    pub fn horizon_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_sub(self.options.retention_ms)
    }

    /// Whether both stores are copies, of any age, of one that was once created empty.
    pub fn has_origin_of(&self, other: &Self) -> bool {
        self.identity.salt == other.identity.salt
    }

    /// Whether both are copies of one store with the same generation. What only the older of them has
    /// at the start of a log, the newer has pruned.
    pub fn has_logs_of(&self, other: &Self) -> bool {
        self.has_origin_of(other) && self.generation() == other.generation()
    }

    /// Whether it has an intact block above the last commit of `other`, which that store lacks.
    pub fn has_block_beyond(&self, other: &Self) -> bool {
        let is_lacked = |it: &Block| !matches!(other.block(&it.digest()), Ok(Some(_)));
        self.blocks.intact_above(other.committed()).iter().any(is_lacked)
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
    /// meanwhile. The present one stays as an older store, until the backfill has what is retained of it.
    pub(crate) fn install(&self, volume: Volume) -> Result<Option<Height>> {
        let generation = Generation::open(volume, self.options)?;
        let height = generation.history.view().committed;
        let (mut replaced, _committing) = (self.background.lock(), self.committing.lock());
        if height <= self.committed() {
            return self.next_generation().map(|_| None);
        }
        let (old, identity) =
            (self.current(), self.identity.with_generation(generation.volume.generation));
        if self.committed() > Height(0) {
            let mut ends = Log::create(&old.volume, &old.volume.name(Kind::Ends, &[]))?;
            ends.push(&old.sync_lanes()?);
            old.history.sync().and_then(|()| ends.sync())?;
        }
        identity.save(&self.root)?;
        *self.current.write() = Arc::new(generation);
        *replaced = self.open_earlier(identity)?;
        self.blocks.forget_old(height);
        Ok(Some(height))
    }
}
