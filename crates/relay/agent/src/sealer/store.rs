//! A sealer's store: a connector that has records and no accounts, in one file of `redb`.
//!
//! It is a cache of what the chain's logs give. Only a commit with a snapshot is synced.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use redb::{Database, Durability, ReadableDatabase, ReadableTable, Table, TableDefinition};
use tidewater_connector::api::{
    CommitRequest, Connector, ConnectorError, LoadReply, LoadRequest, OpenRequest, PollReply,
    PollRequest, Record, StepResult, async_trait,
};

use super::error::SealerError;
use crate::records::Log;

/// The records, by log and position.
const RECORDS: TableDefinition<(u32, u64), &[u8]> = TableDefinition::new("records");
const CACHE_BYTES: usize = 32 << 20;

type RecordTable<'a> = Table<'a, (u32, u64), &'static [u8]>;

pub struct Store {
    pub path: PathBuf,
    database: Database,
}

impl Store {
    /// Opens or creates the store. Only one process can have it open.
    pub fn create(path: &Path) -> Result<Self, SealerError> {
        let create = || -> Result<_, redb::Error> {
            path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
            let database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
            tidewater_net::durable_file::make_private(path)?;
            let store = Self { path: path.into(), database };
            store.write(Durability::None, |_| Ok(())).map(|()| store)
        };
        create().map_err(|error| SealerError::Store(path.into(), error.to_string()))
    }

    /// Deletes each of these logs from a position on.
    pub fn truncate(&self, ends: impl Iterator<Item = (Log, u64)>) -> Result<(), SealerError> {
        let written = self.write(Durability::None, |table| {
            for (log, end) in ends {
                table.retain_in((log.number(), end)..=(log.number(), u64::MAX), |_, _| false)?;
            }
            Ok(())
        });
        written.map_err(|error| SealerError::Store(self.path.clone(), error.to_string()))
    }

    fn write(
        &self,
        durability: Durability,
        change: impl FnOnce(&mut RecordTable) -> Result<(), redb::Error>,
    ) -> Result<(), redb::Error> {
        let mut transaction = self.database.begin_write()?;
        // A start after a crash then need not read the whole file.
        transaction.set_quick_repair(matches!(durability, Durability::Immediate));
        transaction.set_durability(durability)?;
        change(&mut transaction.open_table(RECORDS)?)?;
        Ok(transaction.commit()?)
    }

    fn read(&self, request: LoadRequest) -> Result<LoadReply, redb::Error> {
        let LoadRequest { log, start, max_records, max_bytes } = request;
        let table = self.database.begin_read()?.open_table(RECORDS)?;
        let (mut records, mut bytes) = (Vec::new(), 0);
        for entry in
            ReadableTable::range(&table, (log, start)..=(log, u64::MAX))?.take(max_records as usize)
        {
            let (key, value) = entry?;
            let data = Bytes::copy_from_slice(value.value());
            bytes += data.len();
            records.push(Record { log, position: key.value().1, data });
            if bytes >= max_bytes as usize {
                break;
            }
        }
        Ok(LoadReply { records })
    }

    fn failure(&self, error: redb::Error) -> ConnectorError {
        let error = SealerError::Store(self.path.clone(), error.to_string());
        ConnectorError::Unavailable(error.to_string())
    }
}

#[async_trait]
impl Connector for Store {
    // The file's lock takes the place of a lease.
    async fn open(&self, _: OpenRequest) -> Result<StepResult, ConnectorError> {
        Ok(StepResult::default())
    }

    async fn poll(&self, _: PollRequest) -> Result<PollReply, ConnectorError> {
        Ok(PollReply::default())
    }

    async fn commit(&self, request: CommitRequest) -> Result<StepResult, ConnectorError> {
        let has_snapshot = request.records.iter().any(|it| it.log == Log::Snapshots.number());
        let durability = if has_snapshot { Durability::Immediate } else { Durability::None };
        let written = self.write(durability, |table| {
            for record in &request.records {
                table.insert((record.log, record.position), &record.data[..])?;
            }
            for prefix in request.deletions.iter().chain(&request.releases) {
                table.retain_in((prefix.log, 0)..(prefix.log, prefix.before), |_, _| false)?;
            }
            for range in &request.released_ranges {
                table
                    .retain_in((range.log, range.start)..(range.log, range.before), |_, _| false)?;
            }
            Ok(())
        });
        written.map(|()| StepResult::default()).map_err(|error| self.failure(error))
    }

    async fn load(&self, request: LoadRequest) -> Result<LoadReply, ConnectorError> {
        self.read(request).map_err(|error| self.failure(error))
    }
}
