//! The record of what a load sent and was told: the clients' side of an audit.
//!
//! A transaction and a message take 32 bytes each, so 13 million of both fit in under a gigabyte.
//! Bytes are remembered by a [`Fingerprint`], which catches faults but would not stop a forger who
//! set out to fool the audit. The full digests in the proofs do that.

use std::{fs, io, ops::Range, path::Path, time::Duration};

use tidewater_ledger_state::MessageError;
use tidewater_protocol::{
    Decode, Digest, Encode, Lane, LedgerId, MessageId, NetworkId, Sequence, canonical,
};

use crate::{
    scenario::{Scenario, Traffic},
    stats::{ClockReading, MessageTimes, Timings},
};

const MAGIC: &[u8] = b"tidewater/record/2\n";
/// More than an hour at 20,000 messages a second.
const MOST_RESERVED: usize = 1 << 27;

/// The height of a receipt that came from the source, which does not say in which of the
/// destination's blocks the message was applied.
pub const UNKNOWN_HEIGHT: u32 = u32::MAX;

/// The first eight bytes of a SHA-256.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint(pub u64);

/// One load's record. Times are Unix microseconds on the load's own machine.
#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    /// The network that was loaded.
    pub network: NetworkId,
    /// The start of the first phase.
    pub start_us: u64,
    /// The measured phases.
    pub measured: Vec<Range<u64>>,
    /// In the order in which they were due.
    pub transactions: Vec<TransactionRecord>,
    /// The valid transactions' messages, in the same order.
    pub messages: Vec<MessageRecord>,
    /// What the client said that it should never say, such as a second receipt.
    pub surprises: Vec<String>,
    /// What the replicas' clocks said meanwhile, if they were asked.
    pub clocks: Vec<ClockReading>,
}

/// One transaction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TransactionRecord {
    /// The fingerprint of the transaction's bytes.
    pub id: Fingerprint,
    /// When it was scheduled.
    pub due_us: u64,
    /// The place of its first message in [`Record::messages`].
    pub first_message: u32,
    /// How many messages it has there.
    pub messages: u32,
    /// The height at which it was said to be final, if it was.
    pub height: u32,
    /// The sender's ledger.
    pub source: LedgerId,
    /// Whether it was meant to be accepted.
    pub intent: Intent,
    /// What its sender was told.
    pub answer: TransactionOutcome,
}

/// Whether a transaction is valid, or how it is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// It must be accepted.
    Valid,
    /// One bit of its signature is wrong.
    BadSignature,
    /// It sends more than the account has.
    Overdraft,
    /// It is cut short.
    Malformed,
}

/// What became of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionOutcome {
    /// Nothing, so far.
    Nothing,
    /// It is final, and took effect.
    Accepted,
    /// It is final, and did nothing because a lane was full.
    LaneFull,
    /// It is final, and did nothing for another reason.
    Rejected,
    /// The replicas would not take it.
    TurnedAway,
    /// It was told "try later", and was not sent again. It may be final all the same.
    GivenUp,
    /// The load's own client had no room for it, so it never left.
    NotSent,
    /// Its nonce is used, and the replicas have pruned the record of what used it. It is no refusal.
    TooOld,
}

/// One message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct MessageRecord {
    /// The fingerprint of the body that the sender asked for.
    pub body: Fingerprint,
    /// Its number, once its transaction was accepted.
    pub sequence: Sequence,
    /// The destination's height in its receipt, or [`UNKNOWN_HEIGHT`], or 0 while there is no receipt.
    pub receipt_height: u32,
    /// From when it was due until the receipt came, or 71 minutes if it took longer.
    pub waited_us: u32,
    /// Where it goes.
    pub destination: LedgerId,
    /// Why the destination must refuse it, if it must.
    pub intended: Option<MessageError>,
    /// Why the receipt says that it was refused, if it does.
    pub told: Option<MessageError>,
}

canonical!(struct Fingerprint(_));
canonical!(struct Record { network, start_us, measured, transactions, messages, surprises, clocks });
canonical!(struct TransactionRecord { id, due_us, first_message, messages, height, source, intent, answer });
canonical!(struct MessageRecord { body, sequence, receipt_height, waited_us, destination, intended, told });
canonical!(enum Intent { 0 => Valid, 1 => BadSignature, 2 => Overdraft, 3 => Malformed });
canonical!(enum TransactionOutcome { 0 => Nothing, 1 => Accepted, 2 => LaneFull, 3 => Rejected, 4 => TurnedAway, 5 => GivenUp, 6 => NotSent, 7 => TooOld });

impl Fingerprint {
    /// The fingerprint of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Digest::of(bytes).into()
    }
}

impl From<Digest> for Fingerprint {
    fn from(digest: Digest) -> Self {
        Self(u64::from_be_bytes(digest.0.as_chunks().0[0]))
    }
}

impl TransactionRecord {
    /// The places of its messages in [`Record::messages`].
    pub fn places(&self) -> Range<usize> {
        let first = self.first_message as usize;
        first..first + self.messages as usize
    }

    /// The name that one of its messages was given.
    pub fn name(&self, message: &MessageRecord) -> MessageId {
        let lane = Lane { source: self.source, destination: message.destination };
        MessageId { lane, sequence: message.sequence }
    }
}

impl Record {
    /// A record with nothing in it yet, and room for all of `scenario`: growing would stall the load.
    pub fn blank(network: NetworkId, scenario: &Scenario, start_us: u64) -> Self {
        let micros = |time: Duration| start_us + time.as_micros() as u64;
        let measured = scenario.spans().filter(|(phase, _)| phase.measured);
        let room = |each: fn(&Traffic) -> f64| {
            let expected = scenario.phases.iter().map(|it| it.messages() * each(&it.traffic));
            ((expected.sum::<f64>() * 1.02) as usize).min(MOST_RESERVED)
        };
        Self {
            network,
            start_us,
            measured: measured.map(|(_, span)| micros(span.start)..micros(span.end)).collect(),
            transactions: Vec::with_capacity(room(|it| (1.0 + it.invalid) / f64::from(it.batch))),
            messages: Vec::with_capacity(room(|_| 1.0)),
            surprises: Vec::new(),
            clocks: Vec::new(),
        }
    }

    /// Every message of every transaction that was said to be accepted.
    pub fn accepted(&self) -> impl Iterator<Item = (&TransactionRecord, &MessageRecord)> {
        let accepted =
            self.transactions.iter().filter(|it| it.answer == TransactionOutcome::Accepted);
        accepted.flat_map(|it| self.messages[it.places()].iter().map(move |message| (it, message)))
    }

    /// The times of each message that has a receipt. `timings` go by ledger, and may be empty.
    pub fn journeys(&self, timings: &[Timings]) -> impl Iterator<Item = MessageTimes> {
        let told = self.accepted().filter(|(_, message)| message.receipt_height != 0);
        told.map(|(sending, message)| {
            let final_us = || timings.get(sending.source.index())?.final_us(sending.height.into());
            let destination = timings.get(message.destination.index());
            let applied_us = destination.and_then(|it| it.stored_us(message.receipt_height.into()));
            MessageTimes {
                lane: (sending.source.0, message.destination.0),
                due_us: sending.due_us,
                relay_us: final_us().zip(applied_us),
                told_us: sending.due_us + u64::from(message.waited_us),
            }
        })
    }

    /// Writes the record to a file.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let mut bytes = MAGIC.to_vec();
        self.encode(&mut bytes);
        fs::write(path, bytes)
    }

    /// Reads what [`save`](Self::save) wrote.
    pub fn load(path: &Path) -> io::Result<Self> {
        let bytes = bytes::Bytes::from(fs::read(path)?);
        let content = bytes.starts_with(MAGIC).then(|| bytes.slice(MAGIC.len()..));
        content
            .and_then(|content| Self::from_bytes(content).ok())
            .filter(|it| it.transactions.iter().all(|sent| sent.places().end <= it.messages.len()))
            .ok_or_else(|| {
                io::Error::new(io::ErrorKind::InvalidData, "not a whole record of a load")
            })
    }
}
