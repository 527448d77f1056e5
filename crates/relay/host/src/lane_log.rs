//! Lane logs: a proof that no event about one peer was left out between two signed headers
//! (protocol.md, rules 9.1 to 9.6).

use tidewater_protocol::{
    BatchWithProof, Decode, DecodeError, Encode, Genesis, Height, Lane, LedgerId, LogHead, LogRow,
    Narrow, Opening, Proof, Proved, Reader, Rules, SignedHeader, VerifyError, canonical,
};

use crate::{Applied, Event, EventSalt};

/// One end of a lane log: a signed header of rules 2, with both of its rows of one peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark {
    /// The header, with the peer's [`Row`](tidewater_protocol::Row).
    pub signed_header: SignedHeader,
    /// The peer's log row.
    pub log: Opening<LogRow>,
}

impl Mark {
    /// The mark for `peer`. `None` unless the header has the form of rules 2, and that peer's rows.
    pub fn new(signed_header: &SignedHeader, peer: LedgerId) -> Option<Self> {
        let log = signed_header.header.log_opening(peer)?;
        Some(Self { signed_header: signed_header.narrowed(peer), log })
    }

    /// Verifies the mark, and returns the end of the log of `peer` and the cursor of its lane.
    fn verify(&self, genesis: &Genesis, peer: LedgerId) -> Result<(LogHead, u64), VerifyError> {
        self.signed_header.verify_narrowed(genesis)?;
        let row = self.signed_header.header.row(peer)?;
        self.signed_header.header.verify_log_opening(peer, &self.log)?;
        Ok((self.log.row.log, row.applied.size))
    }
}

impl Encode for Mark {
    fn encode(&self, out: &mut Vec<u8>) {
        self.signed_header.encode_opened(out);
        self.log.encode(out);
    }
}

impl Decode for Mark {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            signed_header: SignedHeader::decode_opened(Rules::TWO, reader)?,
            log: reader.read()?,
        })
    }
}

/// An event of a lane log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Logged {
    /// The signed height of the event's header.
    pub height: Height,
    /// That header's time.
    pub time_ms: u64,
    /// The event's salt.
    pub salt: [u8; 16],
    /// The event. It is no transaction, so any type will do for those.
    pub event: Event<u8>,
}

canonical!(struct Logged { height, time_ms, salt, event });

/// A ledger's events about one peer between two of its headers, unverified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneLog {
    /// The other ledger.
    pub peer: LedgerId,
    /// The header after which the events begin, or `None` for the start of the log.
    pub first: Option<Mark>,
    /// The events, in order.
    pub events: Vec<Logged>,
    /// The header with which they end.
    pub last: Mark,
}

canonical!(struct LaneLog { peer, first, events, last });

impl LaneLog {
    /// Checks that the log is complete. The caller checks which ledger the headers name, and that
    /// they are early and late enough.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        // Rule 9.3: both marks are valid, of one ledger, and in order.
        let start = self.first.as_ref().map(|it| it.verify(genesis, self.peer)).transpose()?;
        let (end, applied) = self.last.verify(genesis, self.peer)?;
        if let Some(first) = &self.first {
            let [first, last] = [first, &self.last].map(|it| &it.signed_header.header);
            if first.ledger != last.ledger {
                return Err(VerifyError::WrongLedger {
                    found: first.ledger,
                    expected: last.ledger,
                });
            }
            complete_if(first.position() <= last.position())?;
        }
        let (mut log, mut cursor) = (start.unwrap_or_default().0, start.map(|(_, cursor)| cursor));
        for Logged { height, time_ms, salt, event } in &self.events {
            log.append(height.0, *time_ms, &EventSalt(Some(*salt)).leaf(Rules::TWO, event)?);
            // Rule 9.5: the events account for every move of the cursor.
            match event {
                Event::Applied(Applied { sequences, .. }) | Event::Passed { sequences, .. } => {
                    complete_if(cursor.is_none_or(|it| it == sequences.start.0))?;
                    cursor = Some(sequences.end.0);
                }
                Event::Adopted { from, .. } => cursor = Some(from.size),
                _ => {}
            }
        }
        // Rule 9.4: the hash chain leads from one mark to the other.
        complete_if(log == end && cursor.is_none_or(|it| it == applied))
    }

    /// Checks that `batches`, in the order of their numbers, hold every message that the events of
    /// this verified log have applied (rule 9.6).
    pub fn verify_messages(&self, batches: &[BatchWithProof]) -> Result<(), VerifyError> {
        let lane = Lane { source: self.peer, destination: self.last.signed_header.header.ledger };
        for Logged { event, .. } in &self.events {
            let Event::Applied(Applied { sequences, head, .. }) = event else { continue };
            let mut next = sequences.start;
            for batch in batches.iter().filter(|it| it.messages.lane() == lane) {
                if next < sequences.end
                    && batch.messages.range().contains(&next)
                    && batch.verify(head).is_ok()
                {
                    next = batch.messages.end();
                }
            }
            complete_if(next >= sequences.end)?;
        }
        Ok(())
    }
}

impl Proof for LaneLog {
    const PROVED: Proved = Proved::LaneLog;

    fn latest_rules(&self) -> Rules {
        Rules::TWO
    }

    fn encode_in(&self, _: Rules, out: &mut Vec<u8>) {
        self.encode(out);
    }

    fn decode_in(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        if rules == Rules::ONE { Err(DecodeError::Invalid("kind of proof")) } else { reader.read() }
    }
}

fn complete_if(holds: bool) -> Result<(), VerifyError> {
    holds.then_some(()).ok_or(VerifyError::Incomplete)
}
