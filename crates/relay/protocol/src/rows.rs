//! A checkpoint's rows in either form: the lists of rules 1, or the Merkle root of rules 2 with
//! whichever rows are at hand (protocol.md, section 4).
//!
//! No row can be read unless it is under the root. Equality ignores which rows are at hand.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::cmp::Ordering;
use core::hash::{Hash, Hasher};

use crate::row::tree_of;
use crate::{
    DecodeError, Digest, Encode, Era, Lane, LedgerId, MAX_LEDGERS, MemoryTree, Opening, Reader,
    Row, Rules, TreeHead, VerifyError, canonical,
};

/// Every row of a checkpoint, as one list for each field. The lists are indexed by peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowLists {
    /// See [`Header::outbound`](crate::Header::outbound). The source's own entry is its trail.
    pub outbound: Vec<TreeHead>,
    /// See [`Row::applied`].
    pub applied: Vec<TreeHead>,
    /// See [`Row::adopted`].
    pub adopted: Vec<Era>,
}

canonical!(struct RowLists {
    outbound <= MAX_LEDGERS, applied <= MAX_LEDGERS, adopted <= MAX_LEDGERS
});

impl RowLists {
    fn row(&self, source: LedgerId, peer: LedgerId) -> Result<Row, VerifyError> {
        listed_row((&self.outbound, &self.applied, &self.adopted), source, peer)
    }
}

/// The row of `peer` in the lists of `source`. The trail is no part of the source's own row.
pub(crate) fn listed_row(
    (outbound, applied, adopted): (&[TreeHead], &[TreeHead], &[Era]),
    source: LedgerId,
    peer: LedgerId,
) -> Result<Row, VerifyError> {
    match (outbound.get(peer.index()), applied.get(peer.index()), adopted.get(peer.index())) {
        (Some(&outbound), Some(&applied), Some(&adopted)) => {
            let outbound = if peer == source { TreeHead::empty() } else { outbound };
            Ok(Row { peer, outbound, applied, adopted })
        }
        _ => Err(VerifyError::WrongLane { found: Lane { source, destination: peer } }),
    }
}

/// What a checkpoint of rules 2 signs in place of its lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Commitment {
    trail: TreeHead,
    ledgers: u16,
    root: Digest,
}

canonical!(struct Commitment { trail, ledgers, root });

/// The rows of a checkpoint. They are read through [`Checkpoint`](crate::Checkpoint). Cloning is
/// cheap.
#[derive(Clone, Debug)]
pub struct Rows(Arc<Held>);

#[derive(Debug)]
enum Held {
    Listed(RowLists),
    All(Commitment, RowLists, MemoryTree),
    /// One opening, and the result of verifying it for the peer that it names.
    One(Commitment, Opening<Row>, Result<(), VerifyError>),
    None(Commitment),
}

impl Rows {
    /// All the rows of `source`, in the form of `rules`.
    pub fn new(rules: Rules, source: LedgerId, lists: RowLists) -> Self {
        if rules == Rules::ONE {
            return Self(Arc::new(Held::Listed(lists)));
        }
        let rows = (0..=u16::MAX).map_while(|peer| lists.row(source, LedgerId(peer)).ok());
        let tree = tree_of(rows);
        let commitment = Commitment {
            trail: lists.outbound.get(source.index()).copied().unwrap_or_default(),
            ledgers: lists.outbound.len().try_into().unwrap_or(u16::MAX),
            root: tree.head().root,
        };
        Self(Arc::new(Held::All(commitment, lists, tree)))
    }

    /// The part that is signed: the commitment of rules 2, or else the lists.
    fn signed(&self) -> Result<&Commitment, &RowLists> {
        match &*self.0 {
            Held::Listed(lists) => Err(lists),
            Held::All(it, ..) | Held::One(it, ..) | Held::None(it) => Ok(it),
        }
    }

    pub(crate) fn rules(&self) -> Rules {
        self.signed().map_or(Rules::ONE, |_| Rules::TWO)
    }

    pub(crate) fn ledgers(&self) -> usize {
        self.signed().map_or_else(|lists| lists.outbound.len(), |it| it.ledgers.into())
    }

    /// Every row, if all are at hand.
    pub(crate) fn lists(&self) -> Option<&RowLists> {
        match &*self.0 {
            Held::Listed(lists) | Held::All(_, lists, _) => Some(lists),
            Held::One(..) | Held::None(_) => None,
        }
    }

    pub(crate) fn row(&self, source: LedgerId, peer: LedgerId) -> Result<Row, VerifyError> {
        let wrong_lane =
            |destination| VerifyError::WrongLane { found: Lane { source, destination } };
        match &*self.0 {
            Held::One(_, Opening { row, .. }, _) if row.peer != peer => Err(wrong_lane(row.peer)),
            Held::One(_, opening, verdict) => verdict.clone().map(|()| opening.row),
            _ => self.lists().ok_or(wrong_lane(peer))?.row(source, peer),
        }
    }

    pub(crate) fn lane(&self, source: LedgerId, destination: LedgerId) -> Option<&TreeHead> {
        match &*self.0 {
            Held::Listed(lists) | Held::All(_, lists, _) => lists.outbound.get(destination.index()),
            Held::One(it, ..) | Held::None(it) if destination == source => Some(&it.trail),
            Held::One(_, Opening { row, .. }, Ok(())) if row.peer == destination => {
                Some(&row.outbound)
            }
            _ => None,
        }
    }

    /// The opening that it was narrowed to or decoded with. It may be invalid.
    pub(crate) fn opening(&self) -> Option<&Opening<Row>> {
        let Held::One(_, opening, _) = &*self.0 else { return None };
        Some(opening)
    }

    /// The same root with `opening`, valid or not, and no other row. Lists stay as they are.
    pub(crate) fn with_opening(&self, source: LedgerId, opening: Option<Opening<Row>>) -> Self {
        let Ok(&it) = self.signed() else { return self.clone() };
        Self(Arc::new(opening.map_or(Held::None(it), |opening| {
            let verdict = opening.verify((source, opening.row.peer), it.ledgers, &it.root);
            let verdict = verdict.map(drop);
            Held::One(it, opening, verdict)
        })))
    }

    /// The same root with only the row of `peer`, if all are at hand. Otherwise it is unchanged.
    pub(crate) fn narrowed(&self, source: LedgerId, peer: LedgerId) -> Self {
        let Held::All(it, lists, tree) = &*self.0 else { return self.clone() };
        let row = lists.row(source, peer).ok().filter(|_| peer != source);
        let opening = row.and_then(|row| Opening::build(tree, row));
        Self(Arc::new(opening.map_or(Held::None(*it), |opening| Held::One(*it, opening, Ok(())))))
    }

    /// Writes the part that is signed.
    pub(crate) fn encode_signed(&self, out: &mut Vec<u8>) {
        match self.signed() {
            Ok(commitment) => commitment.encode(out),
            Err(lists) => lists.encode(out),
        }
    }

    /// Reads the part that is signed under rules 2.
    pub(crate) fn decode_root(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self(Arc::new(Held::None(reader.read()?))))
    }
}

impl PartialEq for Rows {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.signed() == other.signed()
    }
}

impl Eq for Rows {}

impl PartialOrd for Rows {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Rows {
    fn cmp(&self, other: &Self) -> Ordering {
        self.signed().cmp(&other.signed())
    }
}

impl Hash for Rows {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.signed().hash(state);
    }
}
