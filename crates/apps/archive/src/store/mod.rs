//! The archive's store: its tables, which the [`engine`] keeps.
//!
//! Each message is a [`Row`] under its position, which counts the messages in the order of the ledger's
//! blocks. So a period is a range of positions, and one position pages through any index. Proofs are kept
//! once for a run of messages, and cut to one message when it is asked for. Only the receipts of a
//! branch that another ledger has abandoned are ever deleted.

mod accounts;
mod backfilled;
mod bookmarks;
#[cfg(test)]
mod cost;
mod engine;
mod first_format;
mod gaps;
mod proofs;
mod read;
mod search;
mod settled;
#[cfg(test)]
mod tests;
mod unposted;
mod write;

use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;
use tidewater_ledger_state::{Body, Content, MessageFailure, Receipt};
use tidewater_protocol::{
    Bytes, Certificate, Checkpoint, Digest, Encode, Height, Lane, LedgerId, MessageId, NetworkId,
    RangeProof, SignedHeader, canonical,
};

use self::accounts::Addresses;
pub use self::backfilled::AppliedRun;
use self::engine::{Engine, Folder};
pub use self::read::Reader;
pub use self::settled::SettledProof;
pub use self::write::Writer;
use crate::Error;

/// The tables in [`Space::Records`](engine::Space::Records), by the first byte of their keys. A *run* is keyed by its lane,
/// its era and its end, and its value begins with its start. An outbound lane has only era 0.
#[derive(Clone, Copy)]
enum Table {
    /// The network and the ledger.
    Owner = 1,
    /// The [`Cursor`].
    Cursor = 2,
    /// By peer, the first outbound message whose receipt has not been read.
    OutcomeCursors = 3,
    /// Runs of rows that follow each other, with the position of the first.
    Positions = 4,
    /// Runs of outbound messages, with the height of a header and their proof under that.
    Sent = 5,
    /// Those headers, by height.
    Headers = 6,
    /// Runs that a destination has applied, with their [`AppliedProof`].
    Applied = 7,
    /// The same runs of outbound lanes, with only their failures.
    Failures = 8,
    /// By the id of an outbound message, the position of its refusal.
    Refusals = 9,
    /// By a block's time, the position of its first row.
    Times = 10,
    /// By [`CommitteeId`], the chain that leads to that committee.
    Chains = 11,
    /// By source and era, the first number that belongs to that era.
    Adoptions = 12,
    /// The gaps.
    Gaps = 13,
    /// By peer, the era whose history is known to have all its stored receipts.
    OutcomeEras = 14,
    /// By the height that ends a page, that page's gaps in inbound lanes.
    Missed = 15,
    /// By a webhook's name, what its receiver has taken.
    Webhooks = 16,
    /// The accounts' names, unless the ledger cannot list all its addresses.
    Names = 24,
    /// The store's id, which is the time of its creation.
    Id = 17,
    /// By the position of its first row, each inbound run's first id and its era.
    Arrivals = 30,
    /// The number of rows before the first gap that this format has stored, or has filled.
    FirstGap = 31,
    /// By their first position, the rows that were recovered in one commit.
    LateRows = 32,
    /// Runs of recovered outbound messages, with their proof under some head of their lane.
    Frontiers = 33,
    /// Runs of outbound messages, with the event in which this ledger learnt their outcomes.
    Settled = 34,
    /// The same runs, with their [`SettledProof`].
    SettledProofs = 35,
    /// Runs of outbound messages whose transfers became claims when their lane was closed.
    Listed = 36,
    /// By [`CommitteeId`], a stored certificate whose committee's chain no ledger showed at the time.
    Unchained = 37,
    /// The ids of the credits that the ledger's books lack.
    Unposted = 38,
    /// By a webhook's name and a position, an unposted credit that its cursor has passed.
    Deferred = 39,
    /// Runs of outbound messages whose blocks were pruned unread, with the earliest time that those may have.
    Undated = 40,
}

impl Table {
    fn key(self, parts: impl Encode) -> Vec<u8> {
        let mut key = vec![self as u8];
        parts.encode(&mut key);
        key
    }

    /// The key of a table's only record, and the prefix of all of any other's.
    fn prefix(self) -> Vec<u8> {
        vec![self as u8]
    }
}

/// How far the archive has read its ledger.
#[derive(Clone, Debug, Default)]
pub struct Cursor {
    /// The header of the last block. All that this block and the earlier ones sent or applied is a row,
    /// or is in a gap.
    pub last: Option<SignedHeader>,
    /// The number of rows.
    pub rows: u64,
    /// Set once the ledger has shown another branch. The cursor then never moves again.
    pub abandoned: Option<Abandoned>,
    /// The last block after which the archive read on, although the ledger had pruned all proof of its branch.
    pub uncompared: Option<Height>,
}

canonical!(struct Cursor { last, rows, abandoned, uncompared });

/// The end of an archive whose ledger has gone on with another branch of a fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Abandoned {
    /// A block of the archive that the ledger does not have.
    pub height: Height,
    /// The inbound rows from this position on are from such blocks.
    pub first_row: u64,
    /// When the archive found that, in Unix milliseconds.
    pub time_ms: u64,
}

canonical!(struct Abandoned { height, first_row, time_ms });

/// What a webhook's receiver has taken.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The first row that it has not.
    pub position: u64,
    /// The first block whose gaps it has not been told.
    pub height: Height,
    /// Whether `position` has gone back for the [`Abandoned`] rows, and counts their withdrawals.
    pub withdraws: bool,
}

canonical!(struct Progress { position, height, withdraws });

/// A message that the ledger has sent or applied.
#[derive(Clone, Debug)]
struct Row {
    time_ms: u64,
    id: MessageId,
    /// Why this ledger refused an inbound message.
    failure: Option<MessageFailure>,
    body: Bytes,
}

canonical!(struct Row { time_ms, id, failure, body });

/// What proves that a destination has applied a run of messages.
#[derive(Clone, Debug)]
pub struct AppliedProof {
    /// The destination's receipt.
    pub receipt: Receipt,
    /// The certificate under which they were delivered.
    pub certificate: Certificate,
    /// The proof of the messages under the lane's head in both.
    pub range_proof: RangeProof,
}

canonical!(struct AppliedProof { receipt, certificate, range_proof });

/// Names the committee that certifies one source in one era and epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommitteeId(Digest);

impl CommitteeId {
    pub fn of(checkpoint: &Checkpoint) -> Self {
        let Checkpoint { source, era, epoch, committee, .. } = checkpoint;
        Self(Digest::of(&(source, era, epoch, committee).to_bytes()))
    }
}

/// One ledger's archive on disk. Clones share it. Its methods block.
#[derive(Clone)]
pub struct Store {
    ledger: LedgerId,
    /// What [`Table::Names`] holds.
    addresses: Arc<RwLock<Option<Addresses>>>,
    engine: Arc<Engine>,
}

impl Store {
    /// Opens or creates the store of `ledger` in the folder `data`. It converts or repairs one that needs it,
    /// if that leaves `min_free_bytes` on the disk.
    pub fn open(
        data: &Path,
        network: NetworkId,
        ledger: LedgerId,
        min_free_bytes: u64,
    ) -> Result<Self, Error> {
        let folder = Folder::lock(data, min_free_bytes)?;
        first_format::convert(&folder, network, ledger)?;
        let store = Self { ledger, addresses: Arc::default(), engine: folder.open()?.into() };
        match store.reader().record::<(NetworkId, LedgerId)>(Table::Owner.prefix())? {
            None => store.writer().initialize(network)?,
            Some(owner) if owner == (network, ledger) => {}
            Some(_) => return Err(Error::Foreign),
        }
        store.load_names()?;
        Ok(store)
    }

    /// Waits until the store has failed, or has found damage that its next opening repairs.
    pub async fn failure(&self) -> Error {
        self.engine.failure().await.into()
    }

    /// The ledger whose archive this is.
    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    /// The lane from this ledger to `peer`.
    pub fn lane_to(&self, peer: LedgerId) -> Lane {
        Lane { source: self.ledger, destination: peer }
    }

    /// Runs `work` on a thread that may block.
    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let store = self.clone();
        let done = tokio::task::spawn_blocking(move || work(&store)).await;
        done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}

/// The address on `ledger` that a message of `lane` is from or to.
fn own_address<'a>(ledger: LedgerId, lane: Lane, body: &Body<'a>) -> &'a [u8] {
    if lane.source == ledger { body.from } else { body.to }
}

/// The start of an address's keys in its index.
fn address_key(address: &[u8]) -> Vec<u8> {
    [&[address.len() as u8], address].concat()
}

/// The start of a reference's keys in its index. A search compares the references themselves.
fn reference_key(reference: &[u8]) -> Vec<u8> {
    Digest::of(reference).0[..12].to_vec()
}

/// The reference of a transfer that has one.
fn reference_of<'a>(body: &Body<'a>) -> Option<&'a [u8]> {
    match body.content {
        Content::Transfer { reference, .. } if !reference.is_empty() => Some(reference),
        _ => None,
    }
}
