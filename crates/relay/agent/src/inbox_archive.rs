//! The agent's [inbox archive](tidewater_host::inbox_archive): a log of records for each source.
//!
//! No block is released until its records are stored. A thread reads the blocks that are due, and the
//! next snapshot's step stores its records together with the archive's state, so none is stored twice.

use std::thread::{self, JoinHandle};

use tidewater_connector::api::{LogPrefix, Record};
use tidewater_host::inbox_archive::{
    LanePosition, first_archived_heights, lane_position, lanes_to_archive,
};
use tidewater_host::{BlockEvents, Extent, LaneExcerpt};
use tidewater_protocol::{Delivery, Header, LedgerId, Narrow, canonical};

use crate::effects::NoEvent;
use crate::records::{Log, Records};
use crate::{AgentError, usage};

/// The most bytes of records in one step. It is twice what the steps between two snapshots can bring.
const BATCH_BYTES: usize = 64 << 20;
const BLOCKS_PER_LOAD: u32 = 256;

/// A record of [`Log::Headers`].
pub type StoredBlock = (Header, BlockEvents<NoEvent>);

/// A record of [`Log::Inbox`]. The agent signs its header whenever it shows it.
pub type StoredRecord = (Header, LanePosition, LaneExcerpt);

/// Reads the deliveries of a step.
pub type ReadDeliveries = fn(&Records, u64) -> Result<Vec<Delivery>, AgentError>;

/// The archive's part of a snapshot.
#[derive(Clone, Default)]
pub struct InboxArchive {
    /// The blocks below this height are beyond both the retention and `keep_bytes`.
    pub due: u64,
    /// The blocks below this height have been archived.
    reached: u64,
    /// By source, the lanes' positions there.
    positions: Vec<LanePosition>,
    /// By source, the sizes of the records.
    lanes: Vec<Vec<Extent>>,
}

canonical!(struct InboxArchive { due, reached, positions, lanes });

/// The thread that prepares the records from some height on, and the archive's state with them.
pub struct Batch {
    from: u64,
    thread: JoinHandle<Result<(InboxArchive, Vec<Record>), AgentError>>,
}

impl Batch {
    pub fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }
}

impl InboxArchive {
    /// The prefixes of the blocks and of the archive that the ledger's owner may prune.
    pub fn releases(&mut self, keep_bytes: u64) -> Vec<LogPrefix> {
        let blocks = if keep_bytes == 0 { self.due } else { self.reached };
        let mut prefixes = Vec::from([Log::Headers, Log::Deliveries].map(|it| it.before(blocks)));
        let kept = first_archived_heights(self.lanes.clone(), keep_bytes);
        for ((source, lane), first) in (0..).map(LedgerId).zip(&mut self.lanes).zip(kept) {
            prefixes.extend(
                (!lane.is_empty()).then(|| Log::Inbox(source).before(first.min(self.reached))),
            );
            lane.retain(|it| it.first >= first);
        }
        prefixes
    }

    /// Begins to read the blocks that are due, and are not yet `released`.
    pub fn begin_batch(
        &self,
        records: &Records,
        tip: &Header,
        released: u64,
        keep_bytes: u64,
        read: ReadDeliveries,
    ) -> Option<Batch> {
        (released < self.due).then_some(())?;
        let (mut next, records, tip) = (self.clone(), records.clone(), tip.clone());
        let work = move || {
            next.read_batch(&records, &tip, released, keep_bytes, read).map(|batch| (next, batch))
        };
        let thread = thread::Builder::new().name("archive".into()).spawn(work).ok()?;
        Some(Batch { from: self.reached, thread })
    }

    /// Takes on a finished `batch`, and returns its records. One that has failed is begun again.
    pub fn finish_batch(&mut self, batch: Batch) -> Vec<Record> {
        match batch.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
            Ok((next, records)) if batch.from == self.reached => {
                *self = Self { due: self.due, ..next };
                return records;
            }
            // The step that had stored the batch before it was not committed.
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot archive the blocks that are due for release")
            }
        }
        Vec::new()
    }

    fn read_batch(
        &mut self,
        records: &Records,
        tip: &Header,
        released: u64,
        keep_bytes: u64,
        read: ReadDeliveries,
    ) -> Result<Vec<Record>, AgentError> {
        let load = |from, count| records.load_blocking::<StoredBlock>(Log::Headers, from, count);
        let first_kept = load(self.due, 1)?.pop().map(|(_, block)| block.0);
        let sources = lanes_to_archive(first_kept.as_ref().unwrap_or(tip), tip, keep_bytes);
        self.lanes.resize(tip.ledgers(), Vec::new());
        // After blocks that were released without being archived, the lanes' positions are unknown.
        let mut follows = released <= self.reached;
        self.reached = self.reached.max(released);
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while self.reached < self.due {
            let mut blocks = load(self.reached, BLOCKS_PER_LOAD)?;
            blocks.retain(|(height, _)| *height < self.due);
            if blocks.is_empty() {
                self.reached = self.due;
            }
            for (height, block) in blocks {
                if bytes >= BATCH_BYTES {
                    return Ok(batch);
                }
                let sources = if follows { &sources[..] } else { &[] };
                for (source, stored) in
                    self.records_of(&block, sources, || read(records, height))?
                {
                    let record = records.encode(Log::Inbox(source), height, &stored);
                    usage::count(&mut self.lanes[source.index()], height, record.data.len(), 0);
                    bytes += record.data.len();
                    batch.push(record);
                }
                let ledgers = (0..).map(LedgerId).take(block.0.ledgers());
                self.positions = ledgers.map(|it| lane_position(&block.0, it)).collect();
                (self.reached, follows) = (height + 1, true);
            }
        }
        Ok(batch)
    }

    /// The records of the next `block`, for those of `sources` whose lanes it concerns.
    fn records_of(
        &self,
        (header, events): &StoredBlock,
        sources: &[LedgerId],
        read_deliveries: impl FnOnce() -> Result<Vec<Delivery>, AgentError>,
    ) -> Result<Vec<(LedgerId, StoredRecord)>, AgentError> {
        let before =
            |source: LedgerId| self.positions.get(source.index()).copied().unwrap_or_default();
        let is_concerned = |it: &LedgerId| {
            before(*it) != lane_position(header, *it)
                || events.iter().any(|event| LaneExcerpt::takes(*it, event))
        };
        let concerned = Vec::from_iter(sources.iter().copied().filter(is_concerned));
        if concerned.is_empty() {
            return Ok(Vec::new());
        }
        let deliveries = read_deliveries()?;
        let record = |source| {
            let excerpt = LaneExcerpt::build(source, events, &deliveries);
            (source, (header.narrowed(source), before(source), excerpt))
        };
        Ok(concerned.into_iter().map(record).collect())
    }
}
