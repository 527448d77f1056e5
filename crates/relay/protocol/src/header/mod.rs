//! Block headers, and their digests (protocol.md, section 4).

mod encoding;
mod finality;

use alloc::vec::Vec;

use crate::checkpoint::{check_lane_count, signed_height};

use crate::row::tree_of;
use crate::rows::listed_row;
use crate::{
    Bare, Checkpoint, Digest, Encode, Epoch, Era, Height, LaneState, LedgerId, LogHead, LogRow,
    MemoryTree, NetworkId, Opening, Row, RowLists, Rows, Rules, Signature, SigningKey, TreeHead,
    VerifyError, VerifyingKey, Versioned,
};
pub use finality::{SignedHeader, VerifiedHeader};

/// A block header: a commitment to the ledger's state after one block.
///
/// Under rules 2 its digest covers Merkle roots over the four lists. A header in a proof or a
/// submission then has only those roots, and its lists are empty: see [`HeaderForm`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The ledger's network.
    pub network: NetworkId,
    /// The ledger.
    pub ledger: LedgerId,
    /// The block's height within its era, which rules 2 call its number.
    pub height: Height,
    /// The digest of the previous header.
    pub parent: Digest,
    /// The block's time, in milliseconds of Unix time.
    pub time_ms: u64,
    /// The block's digest.
    pub block: Digest,
    /// The Merkle head of the block's events.
    pub entries: TreeHead,
    /// The ledger's era.
    pub era: Era,
    /// How many handovers came before this height.
    pub epoch: Epoch,
    /// The digest of the committee that certifies this height.
    pub committee: Digest,
    /// At a handover, the digest of the committee that certifies later heights.
    pub next: Option<Digest>,
    /// The Merkle head of each outbound lane, by destination. The ledger's own entry is its trail:
    /// a Merkle log of the blocks of its checkpoints, so that one branch of a fork never extends
    /// another.
    pub outbound: Vec<TreeHead>,
    /// The Merkle head of the applied messages of each inbound lane, by source.
    pub applied: Vec<TreeHead>,
    /// The era of each source to which its head in `applied` refers.
    pub adopted: Vec<Era>,
    /// By destination, one past the last message whose outcome the ledger has recorded. It is an
    /// index for finding those records, and is not part of the checkpoint.
    pub settled: Vec<u64>,
    /// Whether validators sign this height.
    pub is_checkpoint: bool,
    /// The rules whose form it has, with the fields that only rules 2 have.
    pub form: HeaderForm,
}

/// The part of a [`Header`] that depends on its rules.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HeaderForm {
    /// Rules 1.
    Old,
    /// Rules 2, with every row in the header's lists.
    Whole {
        /// The rules, which are not rules 1.
        rules: Rules,
        /// The hash chain of the earlier checkpoints (rule 2.5).
        history: Digest,
        /// By peer, the lanes' state and the end of the lane log. It ends with the last entry that is not
        /// the default, so that headers with one digest are equal.
        logs: Vec<(LaneState, LogHead)>,
    },
    /// Rules 2, with at most one row.
    Narrowed {
        /// The hash chain of the earlier checkpoints (rule 2.5).
        history: Digest,
        /// The root over the [`Row`]s, and the one that is at hand.
        rows: Rows,
        /// The root over the [`LogRow`]s.
        logs: Digest,
    },
}

impl HeaderForm {
    /// The form of a ledger's first header under `rules`.
    pub fn first(rules: Rules) -> Self {
        match rules {
            Rules::ONE => Self::Old,
            _ => Self::Whole { rules, history: Digest::default(), logs: Vec::new() },
        }
    }
}

impl Header {
    /// The digest that a replica signs.
    pub fn digest(&self) -> Digest {
        match self.form {
            HeaderForm::Old => Digest::tagged("tidewater/header/2", &self.to_bytes()),
            _ => self.checkpoint().block,
        }
    }

    /// The header's checkpoint. Validators sign it only if `is_checkpoint` is set. This hashes every
    /// row, which [`VerifiedHeader::checkpoint`] has done already.
    pub fn checkpoint(&self) -> Checkpoint {
        let start = self.first_fields();
        let block = match self.last_fields() {
            Some(rest) => Digest::tagged("tidewater/header/3", &(Bare(&start), rest).to_bytes()),
            None => self.digest(),
        };
        Checkpoint { block, ..start }
    }

    /// The fields that a checkpoint has too, with the digest of the block and not of the header.
    fn first_fields(&self) -> Checkpoint {
        let Self {
            network,
            ledger: source,
            height,
            time_ms,
            block,
            era,
            epoch,
            committee,
            next,
            ..
        } = *self;
        let rows = if let HeaderForm::Narrowed { rows, .. } = &self.form {
            rows.clone()
        } else {
            let (outbound, applied) = (self.outbound.clone(), self.applied.clone());
            Rows::new(
                self.rules(),
                source,
                RowLists { outbound, applied, adopted: self.adopted.clone() },
            )
        };
        Checkpoint { network, source, height, time_ms, block, era, epoch, committee, rows, next }
    }

    /// The fields that follow those under rules 2.
    fn last_fields(&self) -> Option<impl Encode> {
        Some((self.parent, self.entries, self.logs_root()?, self.history()?, self.is_checkpoint))
    }

    /// The hash chain of the earlier checkpoints. Rules 1 have none.
    pub fn history(&self) -> Option<Digest> {
        match self.form {
            HeaderForm::Old => None,
            HeaderForm::Whole { history, .. } | HeaderForm::Narrowed { history, .. } => {
                Some(history)
            }
        }
    }

    /// The header that follows this one, with nothing changed but its place in the chain.
    #[must_use]
    pub fn child(&self) -> Self {
        let checkpoint = self.checkpoint();
        let mut child =
            Self { height: self.height.next(), parent: checkpoint.block, ..self.clone() };
        // Rule 2.5: each checkpoint enters the history of the next header.
        if let (HeaderForm::Whole { history, .. }, true) = (&mut child.form, self.is_checkpoint) {
            *history = extend_history(history, &checkpoint.digest());
        }
        child
    }

    /// Gives it the form of `rules`. Its history and its lane logs begin when it leaves rules 1, and go on
    /// through any later switch.
    pub fn set_rules(&mut self, rules: Rules) {
        if self.rules() == rules {
            return;
        }
        match &mut self.form {
            HeaderForm::Whole { rules: own, .. } if !rules.is_first() => *own = rules,
            form => *form = HeaderForm::first(rules),
        }
    }

    /// Adds the event with this `leaf` to the lane log of `peer` (rule 9.1). Rules 1 have no such log.
    pub fn log_event(&mut self, peer: LedgerId, leaf: &Digest) {
        let height = self.signed_height();
        if let HeaderForm::Whole { logs, .. } = &mut self.form {
            logs.resize(logs.len().max(peer.index() + 1), Default::default());
            logs[peer.index()].1.append(height.0, self.time_ms, leaf);
        }
    }

    /// The state of the lanes with `peer`, if the header has all of its rows. Under rules 1 they are open.
    pub fn lane_state(&self, peer: LedgerId) -> LaneState {
        self.log_row(peer).map_or(LaneState::Open, |row| row.state)
    }

    /// Sets that state. An event about `peer` must be [logged](Self::log_event) too.
    pub fn set_lane_state(&mut self, peer: LedgerId, state: LaneState) {
        if let HeaderForm::Whole { logs, .. } = &mut self.form {
            logs.resize(logs.len().max(peer.index() + 1), Default::default());
            logs[peer.index()].0 = state;
        }
    }

    /// The [`LogRow`] of `peer`, if the header has the form of rules 2 and all of its rows.
    pub fn log_row(&self, peer: LedgerId) -> Option<LogRow> {
        let HeaderForm::Whole { logs, .. } = &self.form else { return None };
        let (state, log) = logs.get(peer.index()).copied().unwrap_or_default();
        Some(LogRow { peer, state, settled: *self.settled.get(peer.index())?, log })
    }

    /// That row with its Merkle path.
    pub fn log_opening(&self, peer: LedgerId) -> Option<Opening<LogRow>> {
        Opening::build(&self.log_tree(), self.log_row(peer)?)
    }

    /// Checks that `opening` is valid for `peer` in this header (rule 2.2).
    pub fn verify_log_opening(
        &self,
        peer: LedgerId,
        opening: &Opening<LogRow>,
    ) -> Result<(), VerifyError> {
        let wrong_rules = VerifyError::WrongRules { found: self.rules(), expected: Rules::TWO };
        let ledgers = self.ledgers().try_into().unwrap_or(u16::MAX);
        opening
            .verify((self.ledger, peer), ledgers, &self.logs_root().ok_or(wrong_rules)?)
            .map(drop)
    }

    fn log_tree(&self) -> MemoryTree {
        tree_of((0..=u16::MAX).map_while(|peer| self.log_row(LedgerId(peer))))
    }

    fn logs_root(&self) -> Option<Digest> {
        match self.form {
            HeaderForm::Old => None,
            HeaderForm::Whole { .. } => Some(self.log_tree().head().root),
            HeaderForm::Narrowed { logs, .. } => Some(logs),
        }
    }

    /// As [`Checkpoint::has_all_rows`].
    pub fn has_all_rows(&self) -> bool {
        !matches!(self.form, HeaderForm::Narrowed { .. })
    }

    /// As [`Checkpoint::ledgers`].
    pub fn ledgers(&self) -> usize {
        match &self.form {
            HeaderForm::Narrowed { rows, .. } => rows.ledgers(),
            _ => self.outbound.len(),
        }
    }

    /// As [`Checkpoint::row`].
    pub fn row(&self, peer: LedgerId) -> Result<Row, VerifyError> {
        match &self.form {
            HeaderForm::Narrowed { rows, .. } => rows.row(self.ledger, peer),
            _ => listed_row((&self.outbound, &self.applied, &self.adopted), self.ledger, peer),
        }
    }

    /// As [`Checkpoint::signed_height`].
    pub fn signed_height(&self) -> Height {
        signed_height(self.rules(), self.position())
    }

    /// As [`Checkpoint::position`].
    pub fn position(&self) -> (Era, Height) {
        (self.era, self.height)
    }

    /// The epoch of the block after this one.
    pub fn next_epoch(&self) -> Epoch {
        if self.next.is_some() { self.epoch.next() } else { self.epoch }
    }

    /// Each destination with its lane's head. Leaves out the trail.
    pub fn lanes(&self) -> impl Iterator<Item = (LedgerId, TreeHead)> {
        let heads = (0..=u16::MAX).map(LedgerId).zip(self.outbound.iter().copied());
        heads.filter(|(destination, _)| *destination != self.ledger)
    }

    /// The head of the lane to `destination`. It is empty if that ledger joined in a later epoch.
    pub fn lane_head(&self, destination: LedgerId) -> TreeHead {
        let head = match &self.form {
            HeaderForm::Narrowed { rows, .. } => rows.lane(self.ledger, destination),
            _ => self.outbound.get(destination.index()),
        };
        head.copied().unwrap_or_else(TreeHead::empty)
    }

    /// How many messages of each inbound lane have been applied, by source.
    pub fn cursors(&self) -> impl Iterator<Item = u64> {
        self.applied.iter().map(|head| head.size)
    }

    /// How many messages from `source` have been applied. It is 0 for an unknown ledger.
    pub fn cursor(&self, source: LedgerId) -> u64 {
        self.row(source).map_or(0, |row| row.applied.size)
    }

    /// Checks that each list has exactly one entry for each of so many `ledgers`.
    pub fn check_lane_count(&self, ledgers: usize) -> Result<(), VerifyError> {
        let listed =
            [self.outbound.len(), self.applied.len(), self.adopted.len(), self.settled.len()];
        check_lane_count(&if self.has_all_rows() { listed } else { [self.ledgers(); 4] }, ledgers)
    }

    /// Signs the header as a replica.
    pub fn sign(&self, key: &SigningKey) -> Signature {
        key.sign_digest(&self.digest())
    }

    /// Checks one replica's signature.
    pub fn verify(&self, key: &VerifyingKey, signature: &Signature) -> Result<(), VerifyError> {
        key.verify_raw(&self.digest().0, signature)
    }
}

/// Adds the checkpoint with this digest to a header's `history` (rule 2.5).
pub(crate) fn extend_history(history: &Digest, checkpoint: &Digest) -> Digest {
    Digest::tagged("tidewater/history/1", &(history, checkpoint).to_bytes())
}
