//! A write-through cache of the newest records of one log, so that a recent receipt needs no read of
//! the store. It is a suffix of the log without gaps, and has no record that the owner may have pruned.

use std::collections::VecDeque;

use tidewater_connector::api::{LogPrefix, Record};

use crate::records::Log;

const MAX_BYTES: usize = 8 << 20;

pub struct RecentRecords {
    log: u32,
    records: VecDeque<Record>,
    bytes: usize,
    released: u64,
}

impl RecentRecords {
    /// The log's records must be written in the order of their positions, and never deleted.
    pub fn new(log: Log) -> Self {
        Self { log: log.number(), records: VecDeque::new(), bytes: 0, released: 0 }
    }

    /// Applies a step that the store has committed.
    pub fn on_commit(&mut self, records: &[Record], releases: &[LogPrefix]) {
        for record in records.iter().filter(|it| it.log == self.log) {
            self.bytes += record.data.len();
            self.records.push_back(record.clone());
        }
        let release = releases.iter().find(|it| it.log == self.log);
        self.released = release.map_or(self.released, |it| it.before);
        while let Some(oldest) =
            self.records.pop_front_if(|it| self.bytes > MAX_BYTES || it.position < self.released)
        {
            self.bytes -= oldest.data.len();
        }
    }

    /// The log's records from `start` on, or `None` if only the store knows them.
    pub fn from(&self, log: Log, start: u64) -> Option<impl Iterator<Item = &Record>> {
        (log.number() == self.log && self.records.front()?.position <= start)
            .then(|| self.records.range(self.records.partition_point(|it| it.position < start)..))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_answers_for_no_position_that_was_evicted_or_released() {
        let record = |log: Log, position, bytes| Record {
            log: log.number(),
            position,
            data: vec![0; bytes].into(),
        };
        let first = |recent: &RecentRecords, start| {
            recent.from(Log::Headers, start).map(|mut it| it.next().map(|it| it.position))
        };
        let mut recent = RecentRecords::new(Log::Headers);
        let headers = [5, 8, 9].map(|it| record(Log::Headers, it, 1));
        recent.on_commit(&headers, &[Log::Deliveries.before(9)]);
        recent.on_commit(&[record(Log::Steps, 10, 1)], &[]);
        let found = [4, 5, 6, 10].map(|it| first(&recent, it));
        assert_eq!(found, [None, Some(Some(5)), Some(Some(8)), Some(None)]);
        recent.on_commit(&[], &[Log::Headers.before(6)]);
        assert_eq!([5, 8].map(|it| first(&recent, it)), [None, Some(Some(8))]);
        recent.on_commit(&[record(Log::Headers, 12, MAX_BYTES)], &[]);
        assert_eq!([9, 12].map(|it| first(&recent, it)), [None, Some(Some(12))]);
    }
}
