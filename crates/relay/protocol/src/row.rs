//! Rows: what a header says of the lanes with one peer, and the Merkle proof of one row
//! (protocol.md, section 4).

use alloc::vec::Vec;

use crate::{
    Decode, DecodeError, Digest, Encode, Era, IndexedPath, Lane, LedgerId, MemoryTree, Reader,
    Rules, TreeHead, VerifyError, Versioned, canonical,
};

/// The state of a ledger's two lanes with one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    /// The other ledger.
    pub peer: LedgerId,
    /// The Merkle head of the lane to the peer.
    pub outbound: TreeHead,
    /// The Merkle head of the messages that were applied from the peer.
    pub applied: TreeHead,
    /// The peer's era to which `applied` refers.
    pub adopted: Era,
}

canonical!(struct Row { peer, outbound, applied, adopted });

impl Row {
    /// The row of lanes that have carried nothing. A ledger's own row is always this.
    pub fn empty(peer: LedgerId) -> Self {
        Self { peer, outbound: TreeHead::empty(), applied: TreeHead::empty(), adopted: Era(0) }
    }
}

/// Whether a ledger's two lanes with a peer still take messages (protocol.md, section 7, "Leaving").
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LaneState {
    /// They do.
    #[default]
    Open,
    /// They take no new send.
    Closing,
    /// They never change again.
    Closed,
}

canonical!(enum LaneState { 0 => Open, 1 => Closing, 2 => Closed });

/// The end of a lane log, which is a hash chain of a ledger's events about one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogHead {
    /// The number of events.
    pub count: u64,
    /// The last hash of the chain.
    pub link: Digest,
}

canonical!(struct LogHead { count, link });

impl LogHead {
    /// Adds the event with this `leaf`, from the header with this signed height and time (rule 9.1).
    pub fn append(&mut self, signed_height: u64, time_ms: u64, leaf: &Digest) {
        let entry = (self.link, signed_height, time_ms, leaf);
        self.link = Digest::tagged("tidewater/lane-log/1", &entry.to_bytes());
        self.count = self.count.saturating_add(1);
    }
}

/// What a header says of one peer beyond its [`Row`]. Validators do not sign it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogRow {
    /// The other ledger.
    pub peer: LedgerId,
    /// Whether the lanes are open.
    pub state: LaneState,
    /// See [`Header::settled`](crate::Header::settled).
    pub settled: u64,
    /// The end of the peer's lane log.
    pub log: LogHead,
}

canonical!(struct LogRow { peer, state, settled, log });

/// A leaf of a tree that has one for each ledger.
pub trait PeerRow: Encode {
    /// The first byte of the leaf's hash, which no other kind of leaf or node has.
    const PREFIX: u8;

    /// The ledger whose row it claims to be.
    fn peer(&self) -> LedgerId;

    /// The leaf's hash.
    fn leaf(&self) -> Digest {
        let mut bytes = Vec::with_capacity(96);
        (Self::PREFIX, self).encode(&mut bytes);
        Digest::of(&bytes)
    }
}

/// The tree of the leaves of `rows`, whose encodings all have one length.
pub(crate) fn tree_of<T: PeerRow>(rows: impl Iterator<Item = T>) -> MemoryTree {
    let mut bytes = Vec::new();
    let count = rows.inspect(|row| (T::PREFIX, row).encode(&mut bytes)).count();
    let leaves = Vec::from_iter(bytes.chunks(bytes.len().checked_div(count).unwrap_or(1)));
    Digest::of_each(&leaves).into_iter().collect()
}

impl PeerRow for Row {
    const PREFIX: u8 = 2;

    fn peer(&self) -> LedgerId {
        self.peer
    }
}

impl PeerRow for LogRow {
    const PREFIX: u8 = 3;

    fn peer(&self) -> LedgerId {
        self.peer
    }
}

/// An unverified row, with its Merkle path to a root over all rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opening<T> {
    /// The row.
    pub row: T,
    /// The path.
    pub path: IndexedPath,
}

impl<T: Encode> Encode for Opening<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        (&self.row, &self.path).encode(out);
    }
}

impl<T: Decode> Decode for Opening<T> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { row: reader.read()?, path: reader.read()? })
    }
}

impl<T: PeerRow> Opening<T> {
    /// Proves `row` in `tree`. `None` if the tree has no leaf for its peer.
    pub(crate) fn build(tree: &MemoryTree, row: T) -> Option<Self> {
        Some(Self {
            path: IndexedPath::build(tree, row.peer().0, tree.size().try_into().ok()?)?,
            row,
        })
    }

    /// Checks that this is the row of `peer` under `root`, which `source` made of `ledgers` rows.
    pub fn verify(
        &self,
        (source, peer): (LedgerId, LedgerId),
        ledgers: u16,
        root: &Digest,
    ) -> Result<&T, VerifyError> {
        // Rule 2.2: the row is the peer's, and a ledger is not its own peer.
        if self.row.peer() != peer || peer == source {
            return Err(VerifyError::WrongLane {
                found: Lane { source, destination: self.row.peer() },
            });
        }
        // Rule 2.2: the peer and the signed count fix the path's shape.
        let found = self.path.root(self.row.leaf(), peer.0, ledgers)?;
        (found == *root).then_some(&self.row).ok_or(VerifyError::WrongRoot)
    }
}

/// A value that signs rows: a checkpoint or a header, with or without its signatures.
///
/// Under rules 2 it holds all of its rows, one or none. Under rules 1 it always holds them all, and
/// none of these methods changes it.
pub trait Narrow: Versioned {
    /// The same value with only the row of `peer`, if it has them all. Otherwise it is unchanged.
    #[must_use]
    fn narrowed(&self, peer: LedgerId) -> Self;

    /// The opening that it was narrowed to or decoded with. It may be invalid.
    fn opening(&self) -> Option<&Opening<Row>>;

    /// The same value with no row but `opening`.
    #[must_use]
    fn with_opening(self, opening: Option<Opening<Row>>) -> Self;

    /// Appends the bare encoding and, under rules 2, the opening. A value that was not narrowed gets
    /// one that is valid for no peer.
    fn encode_opened(&self, out: &mut Vec<u8>) {
        self.encode_bare(out);
        if self.rules() != Rules::ONE {
            let missing =
                || Opening { row: Row::empty(LedgerId(u16::MAX)), path: IndexedPath::default() };
            match self.opening() {
                Some(opening) => opening.encode(out),
                None => missing().encode(out),
            }
        }
    }

    /// Reads what [`encode_opened`](Self::encode_opened) wrote.
    fn decode_opened(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let value: Self = reader.bare(rules)?;
        Ok(if rules == Rules::ONE { value } else { value.with_opening(Some(reader.read()?)) })
    }
}
