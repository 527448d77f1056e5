//! The block: what the replicas agree to execute (ledger.md, "Blocks").
//!
//! A block may hold invalid items, which execution skips. Its digest covers a delivery's bodies
//! only through their range proof, so a replica must verify every delivery's proof before it
//! accepts a block as matching a digest.

use tidewater_protocol::{
    Deadline, Decode, DecodeError, Delivery, Digest, Encode, Gap, Height, MAX_MEMBERS, Reader,
    Recovery, Rules, SignedHeader, Submission, VoteTableReader, VoteTableWriter, canonical,
};

use crate::Transaction;
use crate::nonces::RESERVED_NONCES;

/// One item of a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// An account's signed transaction.
    Transaction(Transaction),
    /// A submission to the relay, which carries its own proof. It is boxed because it is a hundred
    /// times larger than a transaction.
    Submission(Box<Submission>),
}

canonical!(enum Item { 0 => Transaction(transaction), 1 => Submission(submission) });

/// The tag of [`Item::Submission`].
const SUBMISSION: u8 = 1;

impl Item {
    /// The item's id in a block's digest. Computing it does not hash a delivery's bodies.
    pub fn id(&self) -> Digest {
        match self {
            Self::Transaction(transaction) => transaction.id(),
            Self::Submission(submission) => submission.id(),
        }
    }

    /// The delivery, if this item is one.
    pub fn delivery(&self) -> Option<&Delivery> {
        let Submission::Delivery(delivery) = self.submission()? else { return None };
        Some(delivery)
    }

    /// The submission, if this is one.
    pub fn submission(&self) -> Option<&Submission> {
        let Self::Submission(submission) = self else { return None };
        Some(submission)
    }
}

impl From<Transaction> for Item {
    fn from(transaction: Transaction) -> Self {
        Self::Transaction(transaction)
    }
}

impl From<Submission> for Item {
    fn from(submission: Submission) -> Self {
        Self::Submission(Box::new(submission))
    }
}

/// A block of the reference ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Block {
    /// The digest of the previous block.
    pub parent: Digest,
    /// The previous block's height plus one.
    pub height: Height,
    /// The consensus view in which the block was proposed.
    pub view: u64,
    /// The proposer's clock, in Unix milliseconds. Execution never lets time run backwards.
    pub time_ms: u64,
    /// Whether to make a checkpoint, if a lane has moved since the last one.
    pub checkpoint_requested: bool,
    /// The leader's random bytes, which salt the messages that no transaction sends. Only an earlier
    /// release's block has none, and no replica votes for such a block.
    pub seed: Option<Digest>,
    /// Whether the last release with seeds and without windows made it. It is executed under that
    /// release's rules, and no replica votes for it.
    pub predates_windows: bool,
    /// The height that an operator called the ledger's newest, if this block records that word.
    pub word: Option<Height>,
    /// Random nonces from replicas that have just started. A replica that finds its own knows that
    /// the block is recent. Any nonce makes the next request for a checkpoint succeed.
    pub recovery_nonces: Vec<u64>,
    /// The items, in the order of their execution.
    pub items: Vec<Item>,
}

/// The bits of a block's flags.
const CHECKPOINT_REQUESTED: u8 = 1;
const HAS_SEED: u8 = 2;
/// This one belongs to the encoding alone, and the digest does not cover it.
const HAS_VOTE_TABLE: u8 = 4;
/// Only a block with a seed has this one.
const HAS_WINDOWS: u8 = 8;
/// Only a block with windows has this one.
const RECORDS_WORD: u8 = 16;

impl Encode for Block {
    fn encode(&self, out: &mut Vec<u8>) {
        self.encode_with_gaps(out, None);
    }
}

impl Decode for Block {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (parent, height, view, time_ms, flags): (_, _, _, _, u8) = reader.read()?;
        let release = flags & (HAS_SEED | HAS_WINDOWS);
        let word = if flags & HAS_WINDOWS != 0 { RECORDS_WORD } else { 0 };
        let known = CHECKPOINT_REQUESTED | HAS_VOTE_TABLE | release | word;
        if flags & !known != 0 || release == HAS_WINDOWS {
            return Err(DecodeError::UnknownTag(flags));
        }
        Ok(Self {
            parent,
            height,
            view,
            time_ms,
            checkpoint_requested: flags & CHECKPOINT_REQUESTED != 0,
            seed: (flags & HAS_SEED != 0).then(|| reader.read()).transpose()?,
            predates_windows: release == HAS_SEED,
            word: (flags & RECORDS_WORD != 0).then(|| reader.read()).transpose()?,
            recovery_nonces: reader.list(MAX_MEMBERS)?,
            items: if flags & HAS_VOTE_TABLE != 0 {
                read_table_and_items(reader)?
            } else if flags & HAS_SEED != 0 {
                reader.read()?
            } else {
                decode_earlier_items(reader)?
            },
        })
    }
}

fn read_table_and_items(reader: &mut Reader) -> Result<Vec<Item>, DecodeError> {
    let mut table: VoteTableReader = reader.read()?;
    reader.list_with(usize::MAX, |reader| match reader.skip_prefix(&[SUBMISSION]) {
        true => table.read(reader).map(Item::from),
        false => reader.read(),
    })
}

/// Decodes the items of an earlier release's block. Nothing says which release wrote it, so the layout
/// of the first is tried only if the later one fails.
fn decode_earlier_items(reader: &mut Reader) -> Result<Vec<Item>, DecodeError> {
    let start = reader.clone();
    reader.read().or_else(|_| {
        *reader = start;
        Ok(reader.read::<Vec<FirstReleaseItem>>()?.into_iter().map(|it| it.0).collect())
    })
}

/// An item of the first release, in which the order of a restore had a lost header and no approvals.
/// That order keeps its bytes, and is never valid again.
struct FirstReleaseItem(Item);

impl Decode for FirstReleaseItem {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        const SUBMISSION_OF_A_RECOVERY: [u8; 2] = [SUBMISSION, 5];
        let submission_start = reader.position() + 1;
        if !reader.skip_prefix(&SUBMISSION_OF_A_RECOVERY) {
            return reader.read().map(Self);
        }
        reader.bare::<Recovery>(Rules::ONE)?;
        reader.read::<Option<SignedHeader>>()?;
        let payload = reader.since(submission_start);
        Ok(Self(Submission::Undecoded { rules: Rules::ONE, payload }.into()))
    }
}

impl Block {
    /// Whether an earlier release made it.
    pub fn is_of_earlier_release(&self) -> bool {
        self.seed.is_none() || self.predates_windows
    }

    /// Whether it holds a governors' order that never expires, as an earlier release's could be.
    pub fn has_order_without_deadline(&self) -> bool {
        self.items.iter().any(|item| match item {
            Item::Submission(submission) => match &**submission {
                Submission::LimitOrder(order) => order.deadline == Deadline::NONE,
                Submission::LaneOrder(order) => order.deadline == Deadline::NONE,
                _ => false,
            },
            Item::Transaction(_) => false,
        })
    }

    /// Whether it holds a transaction whose nonce only a ledger that an earlier release restored takes.
    pub fn has_reserved_nonce(&self) -> bool {
        let is_reserved = |it: &Transaction| RESERVED_NONCES.contains(&it.nonce());
        self.items.iter().any(|item| matches!(item, Item::Transaction(it) if is_reserved(it)))
    }

    /// Whether an item, if it is valid, takes the ledger to rules that this program lacks.
    pub fn leads_to_unsupported_rules(&self) -> bool {
        self.items
            .iter()
            .any(|item| matches!(item, Item::Submission(it) if it.leads_to_unsupported_rules()))
    }

    /// Appends the block's encoding. With `gaps`, the messages of large deliveries go there instead.
    pub fn encode_with_gaps(&self, out: &mut Vec<u8>, mut gaps: Option<&mut Vec<Gap>>) {
        let mut table = VoteTableWriter::new(self.items.iter().filter_map(Item::submission));
        self.encode_head(u8::from(table.is_some()) * HAS_VOTE_TABLE, out);
        table.as_ref().inspect(|table| table.encode(out));
        (self.items.len() as u32).encode(out);
        let mut encode = |submission: &Submission, out: &mut Vec<u8>| match &mut table {
            Some(table) => table.write(submission, out),
            None => submission.encode(out),
        };
        for item in &self.items {
            let Some(submission) = item.submission() else {
                item.encode(out);
                continue;
            };
            out.push(SUBMISSION);
            match &mut gaps {
                Some(gaps) => gaps.extend(submission.encode_with_gap(out, &mut encode)),
                None => encode(submission, out),
            }
        }
    }

    /// Encodes the fields before the items.
    fn encode_head(&self, more_flags: u8, out: &mut Vec<u8>) {
        let flags = u8::from(self.checkpoint_requested) * CHECKPOINT_REQUESTED
            + u8::from(self.seed.is_some()) * HAS_SEED
            + u8::from(!self.is_of_earlier_release()) * HAS_WINDOWS
            + u8::from(self.word.is_some()) * RECORDS_WORD
            + more_flags;
        (self.parent, self.height, self.view, self.time_ms, flags).encode(out);
        self.seed.inspect(|seed| seed.encode(out));
        self.word.inspect(|height| height.encode(out));
        self.recovery_nonces.encode(out);
    }

    /// The block's digest, which covers its fields and each item's kind and id.
    pub fn digest(&self) -> Digest {
        let mut bytes = Vec::with_capacity(128 + 33 * self.items.len());
        self.encode_head(0, &mut bytes);
        for item in &self.items {
            (matches!(item, Item::Submission(_)), item.id()).encode(&mut bytes);
        }
        Digest::tagged("tidewater/block/1", &bytes)
    }

    /// The block's deliveries, whether or not they are valid.
    pub fn deliveries(&self) -> impl Iterator<Item = &Delivery> {
        self.items.iter().filter_map(Item::delivery)
    }
}
