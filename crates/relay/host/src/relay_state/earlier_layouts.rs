//! The converter, which reads the relay's history in the layouts of earlier releases' snapshots.
//!
//! Those releases could restore a ledger without blocks that it had signed. This one cannot finish such
//! a restore, so the converter reports what is left of one to do, and drops its working records.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use tidewater_protocol::{
    Bytes, Decode, DecodeError, Digest, Era, LedgerId, LostTransfer, Reader, ReconciliationPage,
    Sequence, TreeHead,
};

use super::confirmations::Confirmations;
use super::epochs::Epochs;
use super::{History, RelayState};
use crate::MessageError;

/// The error of a snapshot that an earlier release took in the middle of a restore.
pub const UNFINISHED_RESTORE: DecodeError =
    DecodeError::Invalid("snapshot of an unfinished restore");

/// The marks of the layouts. The first release had the number of lanes in their place.
const LAYOUT_WITH_LOST_CALLS: u32 = u32::MAX - 4;
const LAYOUT_WITHOUT_SUCCESSORS: u32 = u32::MAX - 1;
const LAYOUT_WITH_HOLDS: u32 = u32::MAX;
/// The marks of the key ring and of the closed lanes. They precede the layout's, unless they are empty.
const KEYS: u32 = u32::MAX - 2;
const CLOSURES: u32 = u32::MAX - 3;

/// The flags that say which optional fields follow.
const LISTS_REPLIES: u8 = 2;
const HAS_PERIOD: u8 = 4;

type Position = (Era, Sequence);
type ByLedger<T> = BTreeMap<LedgerId, T>;

/// What the converter cannot decide without the light clients. It is not stored.
#[derive(Clone, Default)]
pub(super) struct Conversion {
    /// The lanes of a restore, each with the cursor from which it has nothing more to do with them.
    /// That is `None` for one that awaits its reconciliation.
    restored_lanes: Vec<(LedgerId, Option<Sequence>)>,
    /// Whether no resolved refund has been recorded so far.
    lacks_refunds: bool,
    /// Whether the release of its last restore gave no message a stamp. A new one could then equal a lost
    /// one, and only earlier releases let the announcement of the restore tell them apart.
    lacks_stamps: bool,
}

impl Conversion {
    /// Completes `state`, unless a restore has yet to finish with an open lane.
    pub fn finish(self, state: &mut RelayState) -> Result<(), DecodeError> {
        if self.lacks_refunds {
            state.resolved_refunds.unrecorded = state.sent.clone();
        }
        let is_finished = |(peer, end): (LedgerId, Option<Sequence>)| {
            let cursor = state.light_client(peer).map(|it| it.cursor());
            state.is_closed(peer) || end.zip(cursor).is_some_and(|(end, cursor)| end <= cursor)
        };
        // The announcement was the first message after the backup's.
        let is_announced = |(peer, sent): (&LedgerId, &Sequence)| {
            let acknowledged = state.light_client(*peer).map(|it| it.acknowledged());
            !self.lacks_stamps || state.is_closed(*peer) || acknowledged > Some(sent.0)
        };
        let is_over = self.restored_lanes.iter().copied().all(is_finished)
            && state.past_restores.sent.iter().all(is_announced);
        is_over.then_some(()).ok_or(UNFINISHED_RESTORE)
    }
}

impl History {
    /// This history without what an earlier release's restore has left to do. A state that is restored
    /// from it may be read, but must execute no block.
    pub fn without_unfinished_restore(mut self) -> Self {
        self.conversion.restored_lanes.clear();
        self.conversion.lacks_stamps = false;
        self
    }
}

/// Reads an earlier release's history.
pub(super) fn convert(reader: &mut Reader) -> Result<History, DecodeError> {
    let (epochs, has_restores) = Epochs::decode_with_flag(reader)?;
    let mut history = History { epochs, ..History::default() };
    history.conversion.lacks_refunds = true;
    history.past_restores.last_era = history.epochs.era();
    if has_restores {
        read_restores(reader, &mut history)?;
    }
    history.evidence_log = reader.read()?;
    if reader.skip_prefix(&KEYS.to_be_bytes()) {
        history.keys = reader.read()?;
    }
    if reader.skip_prefix(&CLOSURES.to_be_bytes()) {
        history.closures = reader.read()?;
    }
    match reader.read()? {
        mark @ (LAYOUT_WITH_LOST_CALLS | LAYOUT_WITHOUT_SUCCESSORS) => {
            (history.outcomes, history.confirmations) = reader.read()?;
            let _holds: ByLedger<Sequence>;
            (history.past_restores.skipped, _holds, history.past_restores.claims) =
                reader.read()?;
            if mark == LAYOUT_WITH_LOST_CALLS {
                read_after_claims(reader, &mut history)?;
            }
        }
        LAYOUT_WITH_HOLDS => {
            (history.outcomes, history.confirmations) = reader.read()?;
            history.past_restores.skipped = read_skips_beside_holds(reader)?;
        }
        lanes => {
            for _ in 0..lanes {
                let (ledger, lane, heads, count): (_, _, VecDeque<TreeHead>, _) = reader.read()?;
                history.outcomes.insert(ledger, lane);
                history.confirmations.insert(ledger, Confirmations::unsigned(heads, count));
            }
        }
    }
    // The release that added stamps also began to count the claims of a restore.
    history.conversion.lacks_stamps = history.past_restores.claims.is_empty();
    history.disputed_ms = reader.read()?;
    Ok(history)
}

fn read_restores(reader: &mut Reader, history: &mut History) -> Result<(), DecodeError> {
    type Transfers =
        (Position, Position, Vec<LostTransfer>, (u64, Option<Position>), BTreeSet<Position>);
    let (waiting, records): (ByLedger<Waiting>, ByLedger<Vec<Record>>);
    (history.past_restores.era, waiting, records) = reader.read()?;
    let logs = &mut history.peer_logs;
    (logs.outcomes, logs.eras, logs.announced_at) = reader.read()?;
    let transfers: ByLedger<Transfers> = reader.read()?;
    history.past_restores.sent = transfers.into_iter().map(|(peer, it)| (peer, it.1.1)).collect();
    let lanes = &mut history.conversion.restored_lanes;
    lanes.extend(waiting.into_keys().map(|peer| (peer, None)));
    for (peer, records) in records {
        lanes.extend(records.into_iter().map(|it| (peer, Some(it.end))));
    }
    Ok(())
}

fn read_after_claims(reader: &mut Reader, history: &mut History) -> Result<(), DecodeError> {
    type EarlierLoss = (Position, Vec<Range<Sequence>>, Position, Era);
    // A call waits only for a lane that does.
    type LostCalls = (BTreeMap<(LedgerId, Digest), u64>, Vec<(LedgerId, Bytes)>, u64);
    (history.resolved_refunds.resolved, history.successors) = reader.read()?;
    let (_, unrecorded, _): (ByLedger<Vec<EarlierLoss>>, Option<Vec<u64>>, LostCalls) =
        reader.read()?;
    history.conversion.lacks_refunds = unrecorded.is_none();
    history.resolved_refunds.unrecorded = unrecorded.unwrap_or_default();
    history.past_restores.stamped_only = reader.read()?;
    Ok(())
}

fn read_skips_beside_holds(
    reader: &mut Reader,
) -> Result<ByLedger<Vec<Range<Sequence>>>, DecodeError> {
    type Hold = (Option<Sequence>, u64, u64, Vec<(u64, u64)>, Vec<(u64, u64, u64)>);
    type Pending = (Option<(Sequence, Option<Sequence>)>, Option<Sequence>, Sequence);
    type Lane = (Hold, Vec<Range<Sequence>>, Option<Sequence>, Pending);
    let lanes: ByLedger<Lane> = reader.read()?;
    let skips = lanes.into_iter().map(|(source, (_, skipped, ..))| (source, skipped));
    Ok(skips.filter(|(_, skipped)| !skipped.is_empty()).collect())
}

/// A pair of lanes that awaits its reconciliation.
struct Waiting;

impl Decode for Waiting {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        type Pages = BTreeMap<Digest, Vec<ReconciliationPage>>;
        let (_, _, flags): ((Era, Sequence, Era), Pages, u8) = reader.read()?;
        skip_period(flags, reader).map(|()| Self)
    }
}

/// A reconciliation that has taken effect.
struct Record {
    /// The first message that it does not concern.
    end: Sequence,
}

impl Decode for Record {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        type Refusals = BTreeMap<Sequence, MessageError>;
        let (_, _, decided, _): (Era, Sequence, Sequence, Refusals) = reader.read()?;
        let (_, answers_end, flags, _): (Sequence, Sequence, u8, BTreeSet<Sequence>) =
            reader.read()?;
        if flags & LISTS_REPLIES != 0 {
            reader.read::<Option<LedgerId>>()?;
        }
        skip_period(flags, reader).map(|()| Self { end: decided.max(answers_end) })
    }
}

fn skip_period(flags: u8, reader: &mut Reader) -> Result<(), DecodeError> {
    if flags & HAS_PERIOD != 0 {
        reader.read::<(u64, u64)>()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Encode;

    use super::*;

    /// One lane in the layout with holds, field by field.
    fn lane_with_hold(source: u16, skipped: &[(u64, u64)], ordered: Option<u64>) -> Vec<u8> {
        let mut out = Vec::new();
        (source, Some(3u64), 8u64 << 30, 2u64).encode(&mut out);
        (vec![(9u64, 900u64)], vec![(1u64, 0u64, 2048u64)]).encode(&mut out);
        (skipped.to_vec(), ordered).encode(&mut out);
        (Some((4u64, None::<u64>)), Some(6u64), 1u64).encode(&mut out);
        out
    }

    #[test]
    fn a_snapshot_with_holds_keeps_its_skipped_messages() {
        let lanes = [lane_with_hold(0, &[], None), lane_with_hold(1, &[(1, 5)], Some(7))];
        let mut reader = Reader::new([&2u32.to_bytes()[..], &lanes.concat()].concat().into());
        let skipped = read_skips_beside_holds(&mut reader).expect("the earlier layout");
        let expected = BTreeMap::from([(LedgerId(1), vec![Sequence(1)..Sequence(5)])]);
        assert_eq!((skipped, reader.remaining()), (expected, 0));
    }
}
