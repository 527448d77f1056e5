//! A ledger's blocks and outbound lanes as records: those that each block adds, and those that its
//! store may prune.

use std::{mem::replace, sync::Arc};

use tidewater_connector::api::{CommitRequest, Record};
use tidewater_host::{BlockEvents, BlockOutput, Host, StorageUsage};
use tidewater_protocol::{Frontier, Header, Lane};

use crate::effects::NoEvent;
use crate::inbox_archive::{Batch, InboxArchive, ReadDeliveries};
use crate::outbox::Outbox;
use crate::outcomes::Outcomes;
use crate::records::{Log, Records};
use crate::retention::Retention;
use crate::{Config, usage};

/// The fields of a [`StoredHistory`] that a snapshot holds.
pub type Parts = (Vec<Outbox>, Retention, StorageUsage, Arc<InboxArchive>);

pub struct StoredHistory {
    /// The outbound lanes, by destination.
    pub outboxes: Vec<Outbox>,
    pub retention: Retention,
    pub usage: StorageUsage,
    pub inbox: Arc<InboxArchive>,
    /// The records that are being prepared for the inbox archive.
    inbox_batch: Option<Batch>,
    /// The newest header, unless it is known to be stored.
    unstored: Option<Header>,
}

impl StoredHistory {
    pub fn new(host: &Host, (outboxes, retention, usage, inbox): Parts) -> Self {
        let unstored = Some(host.header().clone()).filter(|it| it.entries.size == 0);
        let mut history = Self { outboxes, retention, usage, inbox, inbox_batch: None, unstored };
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
        // an era begins. Those prove which blocks a restore has kept.
        let newest_start = host.relay_state().recoveries().last();
        let begins_era = newest_start.is_some_and(|it| it.header.height == header.height);
        let is_stored = begins_era || !events.is_empty() || !sent.is_empty();
        let parent = replace(&mut self.unstored, (!is_stored).then(|| header.clone()));
        let no_events = BlockEvents::default();
        let parent = parent.as_ref().filter(|_| begins_era).map(|it| (it, &no_events, 0));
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

    /// Adds to a snapshot's `request` the records for the inbox archive, and the releases.
    pub fn archive_and_release(
        &mut self,
        (host, outcomes): (&Host, &Outcomes),
        request: &mut CommitRequest,
        records: &Records,
        config: &Config,
        (keep_bytes, signed_from): (u64, &[u64]),
        read_deliveries: ReadDeliveries,
    ) {
        let inbox = Arc::make_mut(&mut self.inbox);
        if let Some(batch) = self.inbox_batch.take_if(|it| it.is_finished()) {
            request.records.extend(inbox.finish_batch(batch));
        }
        request.releases = self.retention.release(
            host,
            outcomes,
            &self.usage,
            inbox,
            config,
            (keep_bytes, signed_from),
        );
        if self.inbox_batch.is_none() {
            let (tip, released) = (host.header(), self.retention.released(Log::Headers));
            self.inbox_batch =
                inbox.begin_batch(records, tip, released, keep_bytes, read_deliveries);
        }
    }

    /// Opens the lanes to new ledgers, and tells each lane which of its pages may be missing.
    fn update_outboxes(&mut self, host: &Host) {
        let source = host.config().ledger;
        let new = host.register().ledger_ids().skip(self.outboxes.len());
        let lanes = new.map(|destination| Lane { source, destination });
        self.outboxes.extend(lanes.map(|lane| Outbox::new(lane, Frontier::new())));
        self.usage.lanes.resize(self.outboxes.len(), Vec::new());
        for outbox in &mut self.outboxes {
            outbox.set_released(|log| self.retention.released(log));
        }
    }
}
