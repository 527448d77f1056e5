//! The block log: every block that the replica stored, final or not, written once. History records
//! point into this log.
//!
//! A segment's name includes the greatest height in all earlier segments. Recovery uses that to
//! find the recent blocks, and pruning uses it to find the segments that no commit refers to. The
//! caller must have checked each block's height, because an absurdly high one would defeat both.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidewater_ledger_state::Block;
use tidewater_protocol::{Digest, Encode, Height, canonical};

use crate::log::Log;
use crate::volume::{Kind, SegmentFiles, Volume};
use crate::{Error, Result};

/// A block can be found by digest for this many heights after its height is committed, even after a
/// restart. Until it has a finality proof, a peer can request it in no other way.
const RECENT: u64 = 256;

/// The size of the height and digest that begin each frame, so that recovery need not decode
/// blocks.
const PREFIX_BYTES: usize = 8 + 32;

/// The location of a block in the block log.
#[derive(Clone, Copy, Debug)]
pub struct BlockLocation {
    pub(crate) segment: u64,
    offset: u64,
}

canonical!(struct BlockLocation { segment, offset });

pub struct BlockLog {
    volume: Volume,
    segment_bytes: u64,
    writer: Mutex<Writer>,
    /// For each segment number, the greatest height in the earlier segments.
    segments: RwLock<BTreeMap<u64, u64>>,
    recent: RwLock<BTreeMap<Digest, (Height, BlockLocation)>>,
    /// See [`Self::read_also_from`].
    twins: OnceLock<Vec<Volume>>,
}

#[derive(Default)]
struct Writer {
    log: Option<Log>,
    segment: u64,
    highest: u64,
}

impl BlockLog {
    pub fn open(volume: Volume, segment_bytes: u64, committed: Height) -> Result<Self> {
        let names = volume.list::<2>(Kind::Blocks)?;
        if let Some(pair) = names.windows(2).find(|pair| pair[0][0] + 1 != pair[1][0]) {
            let name = volume.name(Kind::Blocks, &pair[1]);
            return Err(Error::corrupt(&name, "the segment before it is missing"));
        }
        let (mut writer, mut recent) = (Writer::default(), BTreeMap::new());
        for &[segment, highest_before] in names.iter().rev() {
            let frames = volume.open(&volume.name(Kind::Blocks, &[segment, highest_before]))?;
            writer.highest = writer.highest.max(highest_before);
            let visit = |offset, mut payload: Bytes| {
                payload.truncate(PREFIX_BYTES);
                let (height, digest): (Height, Digest) = frames.decode(payload)?;
                writer.highest = writer.highest.max(height.0);
                recent.insert(digest, (height, BlockLocation { segment, offset }));
                Ok(())
            };
            if writer.log.is_none() {
                writer.log = Some(Log::recover(frames.clone(), visit)?);
                writer.segment = segment;
            } else {
                Log::replay(&frames, visit)?;
            }
            if highest_before <= committed.0.saturating_sub(RECENT) {
                break;
            }
        }
        let segments = RwLock::new(names.into_iter().map(Into::into).collect());
        let (writer, recent) = (Mutex::new(writer), RwLock::new(recent));
        Ok(Self { volume, segment_bytes, writer, segments, recent, twins: OnceLock::new() })
    }

    /// Opens a damaged log for reading. Only the blocks above `sealed` can be found by digest.
    pub fn salvage(volume: Volume, sealed: Height) -> Result<Self> {
        let (names, mut recent) = (volume.list::<2>(Kind::Blocks)?, BTreeMap::new());
        for &[segment, highest_before] in names.iter().rev() {
            let frames = volume.open(&volume.name(Kind::Blocks, &[segment, highest_before]))?;
            Log::salvage(&frames, |offset, mut payload| {
                payload.truncate(PREFIX_BYTES);
                if let Ok((height, digest)) = frames.decode::<(Height, Digest)>(payload)
                    && height > sealed
                {
                    recent.insert(digest, (height, BlockLocation { segment, offset }));
                }
            })?;
            if highest_before <= sealed.0 {
                break;
            }
        }
        let segments = RwLock::new(names.into_iter().map(Into::into).collect());
        let (writer, recent) = (Mutex::default(), RwLock::new(recent));
        Ok(Self { volume, segment_bytes: 0, writer, segments, recent, twins: OnceLock::new() })
    }

    pub fn volume(&self) -> &Volume {
        &self.volume
    }

    pub fn write<'a>(&self, blocks: impl IntoIterator<Item = &'a Block>) -> Result<()> {
        let is_new = |(digest, _): &(Digest, &Block)| self.location(digest).is_none();
        let digested = blocks.into_iter().map(|block| (block.digest(), block));
        let new: Vec<_> = digested.filter(is_new).collect();
        if new.is_empty() {
            return Ok(());
        }
        let writer = &mut *self.writer.lock();
        // Another thread may have written the blocks while this one waited for the lock.
        let new: Vec<_> = new.into_iter().filter(is_new).collect();
        if new.is_empty() {
            return Ok(());
        }
        let highest_before = writer.highest;
        let log = match &mut writer.log {
            Some(log) if log.end() < self.segment_bytes => log,
            full => {
                // The next segment can then reuse the full one's page cache. See
                // journal/decisions/backlog.md.
                full.iter().for_each(|full| full.frames.evict_from_cache());
                let name = self.volume.name(Kind::Blocks, &[writer.segment + 1, highest_before]);
                let create = Log::create(&self.volume, &name)?;
                writer.segment += 1;
                full.insert(create)
            }
        };
        let mut locations = Vec::with_capacity(new.len());
        for (digest, block) in new {
            let offset = log.push_with_gaps(|payload, gaps| {
                (block.height, digest).encode(payload);
                block.encode_with_gaps(payload, Some(gaps));
            });
            writer.highest = writer.highest.max(block.height.0);
            locations
                .push((digest, (block.height, BlockLocation { segment: writer.segment, offset })));
        }
        log.sync()?;
        self.segments.write().entry(writer.segment).or_insert(highest_before);
        self.recent.write().extend(locations);
        Ok(())
    }

    pub fn location(&self, digest: &Digest) -> Option<BlockLocation> {
        self.recent.read().get(digest).map(|&(_, location)| location)
    }

    /// Lets a damaged log take the blocks that it cannot read from other copies of itself.
    pub fn read_also_from(&self, twins: Vec<Volume>) {
        self.twins.get_or_init(|| twins);
    }

    pub fn read(&self, location: BlockLocation, digest: &Digest) -> Result<Block> {
        let lost = || Error::corrupt("the block log", format!("block {digest} is missing"));
        let read = |volume: &Volume, highest_before: Option<u64>| {
            let name =
                volume.name(Kind::Blocks, &[location.segment, highest_before.ok_or_else(lost)?]);
            let (_, found, block): (Height, Digest, Block) =
                volume.open(&name)?.get(location.offset)?;
            if found == *digest { Ok(block) } else { Err(lost()) }
        };
        let read_twin = |twin: &Volume| {
            let mut segments = twin.list::<2>(Kind::Blocks).ok()?.into_iter();
            read(twin, segments.find(|it| it[0] == location.segment).map(|it| it[1])).ok()
        };
        let highest_before = self.segments.read().get(&location.segment).copied();
        read(&self.volume, highest_before).or_else(|error| {
            self.twins.get().into_iter().flatten().find_map(read_twin).ok_or(error)
        })
    }

    /// The stored blocks above `height`, lowest first.
    pub fn above(&self, height: Height) -> Result<Vec<Block>> {
        self.read_above(height).collect()
    }

    /// Like [`Self::above`], but skips the blocks that cannot be read.
    pub fn intact_above(&self, height: Height) -> Vec<Block> {
        self.read_above(height).flatten().collect()
    }

    fn read_above(&self, height: Height) -> impl Iterator<Item = Result<Block>> {
        let mut found: Vec<_> = self.recent.read().clone().into_iter().collect();
        found.retain(|(_, (stored, _))| *stored > height);
        found.sort_by_key(|(_, (stored, _))| *stored);
        found.into_iter().map(|(digest, (_, location))| self.read(location, &digest))
    }

    pub fn forget_old(&self, committed: Height) {
        self.recent.write().retain(|_, (height, _)| committed.0.saturating_sub(height.0) < RECENT);
    }

    /// The segments that begin at `oldest` or later. An earlier one may have no block that is still kept.
    pub fn segment_files(&self, oldest: Height) -> Vec<SegmentFiles> {
        let files = |(&number, &before): (&u64, &u64)| {
            (before + 1, vec![self.volume.name(Kind::Blocks, &[number, before])])
        };
        self.segments.read().iter().map(files).filter(|(first, _)| *first >= oldest.0).collect()
    }

    /// Removes the segments that hold only blocks below `oldest`.
    pub fn prune(&self, oldest: Height) -> Result<()> {
        loop {
            let front: Vec<_> =
                self.segments.read().iter().take(2).map(|(&n, &h)| [n, h]).collect();
            let [first, [_, highest]] = front[..] else { return Ok(()) };
            if highest >= oldest.0 {
                return Ok(());
            }
            self.recent.write().retain(|_, (_, location)| location.segment != first[0]);
            self.segments.write().remove(&first[0]);
            self.volume.remove(&self.volume.name(Kind::Blocks, &first))?;
        }
    }
}
