//! The agent's snapshot, and the only reader of the layouts that earlier releases gave it.

use tidewater_connector::api::LogPrefix;
use tidewater_host::{Extent, HostSnapshot, LanePosition, StorageUsage, UNFINISHED_RESTORE};
use tidewater_protocol::{Decode, DecodeError, LedgerId, Reader};

use crate::asset_names::AssetNames;
use crate::outbox::Outbox;
use crate::outcomes::{Outcomes, Unreported};
use crate::records::Log;
use crate::retention::Retention;
use crate::returns::Returns;
use crate::sends::SendQueues;

/// The last version of a record whose snapshot could hold a restore under way, and an inbox archive.
const LAST_WITH_RESTORES: u8 = 4;

/// The state after one step, apart from what that step left for the next.
pub struct Snapshot {
    pub host: HostSnapshot,
    pub queues: SendQueues,
    pub outboxes: Vec<Outbox>,
    pub outcomes: Outcomes,
    pub retention: Retention,
    pub unreported: Unreported,
    pub usage: StorageUsage,
    pub returns: Returns,
    pub asset_names: AssetNames,
    /// The logs that only an earlier release has read.
    pub leftovers: Vec<LogPrefix>,
}

impl Snapshot {
    /// Decodes the record of this `version`.
    pub fn decode(version: u8, mut reader: Reader) -> Result<Self, DecodeError> {
        let (host, queues, outboxes, outcomes, retention) = reader.read()?;
        let is_earlier = version <= LAST_WITH_RESTORES;
        let unreported = read_or_default(&mut reader)?;
        // The lengths of two lists: the lanes whose sends were being compared with a lost history, and
        // the lost payments that were yet to be reported.
        if is_earlier
            && reader.remaining() > 0
            && (reader.count(0), reader.count(0)) != (Ok(0), Ok(0))
        {
            return Err(UNFINISHED_RESTORE);
        }
        let (usage, returns) = (read_or_default(&mut reader)?, read_or_default(&mut reader)?);
        let leftovers = if is_earlier { skip_inbox_archive(&mut reader)? } else { Vec::new() };
        let asset_names = read_or_default(&mut reader)?;
        reader.finish()?;
        Ok(Self {
            host,
            queues,
            outboxes,
            outcomes,
            retention,
            unreported,
            usage,
            returns,
            asset_names,
            leftovers,
        })
    }
}

/// Reads the state of an earlier release's inbox archive, if it follows, and returns its logs.
pub fn skip_inbox_archive(reader: &mut Reader) -> Result<Vec<LogPrefix>, DecodeError> {
    let (_, _, _, lanes): (u64, u64, Vec<LanePosition>, Vec<Vec<Extent>>) =
        read_or_default(reader)?;
    let sources = (0..).map(LedgerId).zip(lanes).filter(|(_, records)| !records.is_empty());
    Ok(sources.map(|(source, _)| Log::EarlierInbox(source).before(i64::MAX as u64)).collect())
}

/// The first releases' snapshots end early.
fn read_or_default<T: Decode + Default>(reader: &mut Reader) -> Result<T, DecodeError> {
    if reader.remaining() == 0 { Ok(T::default()) } else { reader.read() }
}
