//! Converts a store of version 1, which was a database of `fjall`, with one copy of everything.
//!
//! Rows and records keep their keys, so positions, cursors and webhooks go on. All that follows from the
//! rows is derived again, since that format could lose a stretch of an index unnoticed.

use fjall::{Database, KeyspaceCreateOptions, KvPair};
use tidewater_protocol::{
    Encode, Era, Height, Lane, LedgerId, MessageId, NetworkId, Sequence, SignedHeader,
};

use super::engine::{Batch, Engine, Folder, Space, StoreError};
use super::read::decode;
use super::{Cursor, Progress, Row, Table};
use crate::Error;

/// The key of the record that held the version.
const VERSION_KEY: &[u8] = &[0];

/// Converts the store in `folder` if it has that format. It stays as it is until its successor is whole.
pub(super) fn convert(folder: &Folder, network: NetworkId, ledger: LedgerId) -> Result<(), Error> {
    if !folder.store.join("keyspaces").exists() {
        return Ok(());
    }
    folder.check_room(&folder.store)?;
    tracing::info!("converting the archive's store from an earlier release's format");
    folder.replace(|new| {
        let old = Database::builder(&folder.store).open().map_err(StoreError::from)?;
        let mut batch = Batch::default();
        for pair in pairs(&old, "records")? {
            let (key, value) = pair?;
            if *key == Table::Owner.prefix() && (network, ledger) != decode(&value)? {
                return Err(Error::Foreign);
            }
            add_record(&mut batch, ledger, &key, &value)?;
            new.commit_if_large(&mut batch)?;
        }
        add_rows(new, &mut batch, ledger, pairs(&old, "rows")?)?;
        Ok(new.commit(&batch)?)
    })
}

fn pairs(
    old: &Database,
    keyspace: &str,
) -> Result<impl Iterator<Item = Result<KvPair, StoreError>>, StoreError> {
    let keyspace = old.keyspace(keyspace, KeyspaceCreateOptions::default)?;
    Ok(keyspace.iter().map(|it| Ok(it.into_inner()?)))
}

fn add_record(batch: &mut Batch, ledger: LedgerId, key: &[u8], value: &[u8]) -> Result<(), Error> {
    let is_in = |table: Table| key.starts_with(&table.prefix());
    let mut put = |key: &[u8], value: &[u8]| batch.insert(Space::Records, key, value);
    if is_in(Table::Cursor) {
        let (last, rows): (Option<SignedHeader>, u64) = decode(value)?;
        put(key, &Cursor { last, rows, ..Cursor::default() }.to_bytes());
    } else if is_in(Table::Webhooks) {
        let (position, height): (u64, Height) = decode(value)?;
        put(key, &Progress { position, height, withdraws: false }.to_bytes());
    } else if key != VERSION_KEY {
        put(key, value);
    }
    if is_in(Table::Positions) {
        let (_, lane, era, _): (u8, Lane, Era, Sequence) = decode(key)?;
        let (sequence, position): (Sequence, u64) = decode(value)?;
        if lane.destination == ledger {
            put(&Table::Arrivals.key(position), &(MessageId { lane, sequence }, era).to_bytes());
        }
    }
    Ok(())
}

fn add_rows(
    new: &Engine,
    batch: &mut Batch,
    ledger: LedgerId,
    rows: impl Iterator<Item = Result<KvPair, StoreError>>,
) -> Result<(), Error> {
    let mut time_ms = None;
    for pair in rows {
        let (key, value) = pair?;
        let (position, row): (u64, Row) = (decode(&key)?, decode(&value)?);
        row.add_to(batch, ledger, position);
        if time_ms.replace(row.time_ms) != Some(row.time_ms) {
            let key = Table::Times.key((row.time_ms, position));
            batch.insert(Space::Records, key, position.to_bytes());
        }
        new.commit_if_large(batch)?;
    }
    Ok(())
}
