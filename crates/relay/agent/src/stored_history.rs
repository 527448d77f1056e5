//! A ledger's blocks and outbound lanes as records: those that each block adds, and those that its
//! store may prune.

use std::mem::replace;
use std::ops::RangeInclusive;

use tidewater_connector::api::{LogPrefix, LogRange, Record};
use tidewater_host::{BlockEvents, BlockOutput, Host, StorageUsage};
use tidewater_protocol::{Decode, DecodeError, Frontier, Header, Lane, Reader};

use crate::effects::NoEvent;
use crate::outbox::Outbox;
use crate::outcomes::Outcomes;
use crate::records::{Log, Records};
use crate::retention::Retention;
use crate::snapshot::skip_inbox_archive;
use crate::{Config, usage};

/// A record of [`Log::Headers`].
pub type StoredBlock = (Header, BlockEvents<NoEvent>);

/// The fields of a [`StoredHistory`] that come from a snapshot.
#[derive(Default)]
pub struct Parts {
    pub outboxes: Vec<Outbox>,
    pub retention: Retention,
    pub usage: StorageUsage,
    pub leftovers: Vec<LogPrefix>,
}

/// A sealer's snapshot ends with these.
impl Decode for Parts {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (outboxes, retention, usage) = reader.read()?;
        Ok(Self { outboxes, retention, usage, leftovers: skip_inbox_archive(reader)? })
    }
}

pub struct StoredHistory {
    /// The outbound lanes, by destination.
    pub outboxes: Vec<Outbox>,
    pub retention: Retention,
    pub usage: StorageUsage,
    /// The logs that only an earlier release has read.
    leftovers: Vec<LogPrefix>,
    /// The newest header, unless it is known to be stored.
    unstored: Option<Header>,
}

impl StoredHistory {
    pub fn new(host: &Host, Parts { outboxes, retention, usage, leftovers }: Parts) -> Self {
        let unstored = Some(host.header().clone()).filter(|it| it.entries.size == 0);
        let mut history = Self { outboxes, retention, usage, leftovers, unstored };
        history.update_outboxes(host);
        history
    }

    /// Adds the block that `host` has just finished, and returns its new records. Its record in
    /// [`Log::Deliveries`] has `kept_bytes`.
    pub fn add(
        &mut self,
        host: &Host,
        BlockOutput { header, events, sent, .. }: &BlockOutput<NoEvent>,
        kept_bytes: usize,
        records: &Records,
    ) -> Vec<Record> {
        self.update_outboxes(host);
        let mut added = Vec::new();
        for batch in sent {
            let to = batch.lane().destination;
            let released = self.retention.released(Log::Messages(to));
            for record in self.outboxes[to.index()].append(batch, records) {
                let lane = &mut self.usage.lanes[to.index()];
                usage::count(lane, record.position, record.data.len(), released);
                added.push(record);
            }
        }
        // The headers of an idle ledger's heartbeats are not stored, except for the two between which
        // an era begins, and the one before a send. Those prove where the earlier era ended, and that
        // the send was not made before a cut-off.
        let newest_start = host.relay_state().recoveries().last();
        let begins_era = newest_start.is_some_and(|it| it.header.height == header.height);
        let is_stored = begins_era || !events.is_empty() || !sent.is_empty();
        let parent = replace(&mut self.unstored, (!is_stored).then(|| header.clone()));
        let no_events = BlockEvents::default();
        let is_needed = begins_era || !sent.is_empty();
        let parent = parent.as_ref().filter(|_| is_needed).map(|it| (it, &no_events, 0));
        for (header, events, kept_bytes) in
            parent.into_iter().chain(is_stored.then_some((header, events, kept_bytes)))
        {
            let record = records.encode(Log::Headers, header.height.0, &(header, events));
            let (bytes, released) =
                (record.data.len() + kept_bytes, self.retention.released(Log::Headers));
            usage::count(&mut self.usage.blocks, header.height.0, bytes, released);
            added.push(record);
        }
        added
    }

    /// Returns what a snapshot's step releases. `kept` is as for [`Retention::release`].
    pub fn release(
        &mut self,
        host: &Host,
        outcomes: &Outcomes,
        config: &Config,
        kept: (u64, &[Vec<RangeInclusive<u64>>]),
    ) -> (Vec<LogPrefix>, Vec<LogRange>) {
        let (prefixes, ranges) = self.retention.release(host, outcomes, &self.usage, config, kept);
        ([prefixes, self.leftovers.clone()].concat(), ranges)
    }

    /// Opens the lanes to new ledgers, and tells each lane which of its pages may be missing.
    fn update_outboxes(&mut self, host: &Host) {
        let source = host.config().ledger;
        let new = host.register().ledger_ids().skip(self.outboxes.len());
        let lanes = new.map(|destination| Lane { source, destination });
        self.outboxes.extend(lanes.map(|lane| Outbox::new(lane, Frontier::new())));
        self.usage.lanes.resize(self.outboxes.len(), Vec::new());
        for outbox in &mut self.outboxes {
            outbox.set_released(|log| self.retention.first_kept(log));
        }
    }
}
