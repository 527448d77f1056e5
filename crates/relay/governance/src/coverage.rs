//! Decides whether the records of a lane's archive leave out any lost message (limits.md, "Backups").
//!
//! An inclusion proof does not show that nothing is missing. So the records' events must cover every
//! number from the backup's end of the lane to the first block that their ledger still has.

use tidewater_host::Loss;
use tidewater_host::inbox_archive::{InboxRecord, LanePosition, lane_position};
use tidewater_protocol::{Era, LedgerId};

/// How far some records are known to be complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coverage {
    /// A lost message may be missing.
    Gap,
    /// They follow each other, but the cursor has moved without events, as only a recovery can make
    /// it. They are complete if f + 1 replicas show the same.
    Unproved,
    /// Their events cover every number.
    Proved,
}

/// Judges the verified `records` of the lane from `source`, which has had this `loss`. The ledger's
/// remaining blocks go on from `end`.
pub fn coverage(
    records: &[InboxRecord],
    source: LedgerId,
    loss: Loss,
    end: LanePosition,
) -> Coverage {
    let in_backup = (loss.backup_era, loss.sent);
    let (mut position, mut coverage) = (None, Coverage::Proved);
    for record in records {
        let header = &record.signed_header.header;
        let after = lane_position(header, source);
        if after <= in_backup {
            continue;
        }
        if position.replace(after).map_or(record.before > in_backup, |it| it != record.before) {
            return Coverage::Gap;
        }
        if !record.is_contiguous(source) {
            let may_jump = header.era > Era(0) || after.0 > Era(0);
            coverage = coverage.min(if may_jump { Coverage::Unproved } else { Coverage::Gap });
        }
    }
    if position.map_or(end <= in_backup, |it| it == end) { coverage } else { Coverage::Gap }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tidewater_host::{Applied, Event, ExcerptEvent, LaneExcerpt};
    use tidewater_protocol::testing::{Testnet, finalize};
    use tidewater_protocol::{Height, Sequence, TreeHead};

    use super::Coverage::*;
    use super::*;

    const SOURCE: LedgerId = LedgerId(0);

    /// A record of a block that moved the `cursor`, and that shows an event for `shown`.
    fn record(era: u64, cursor: Range<u64>, shown: Range<u64>) -> InboxRecord {
        let mut header = Testnet::new(4, 2).source(LedgerId(1)).cut();
        (header.adopted[0], header.applied[0].size) = (Era(era), cursor.end);
        let (sequences, (failures, replies, burned)) =
            (Sequence(shown.start)..Sequence(shown.end), Default::default());
        let applied = Applied {
            source: SOURCE,
            sequences,
            certified: Height(1),
            head: TreeHead::empty(),
            failures,
            replies,
            burned,
        };
        let excerpt = LaneExcerpt {
            events: vec![ExcerptEvent {
                index: 0,
                salt: None,
                event: Event::Applied(applied),
                path: Default::default(),
            }],
            deliveries: Vec::new(),
        };
        InboxRecord {
            signed_header: finalize(&header),
            before: (Era(era), Sequence(cursor.start)),
            excerpt,
        }
    }

    /// Judges `records` for a backup that had sent 5 messages, and blocks that go on from number 20.
    fn judge(era: u64, records: &[InboxRecord]) -> Coverage {
        let loss = Loss { backup_era: Era(era), sent: Sequence(5), new_era: Era(era + 1) };
        coverage(records, SOURCE, loss, (Era(era), Sequence(20)))
    }

    #[test]
    fn records_are_complete_only_if_none_of_the_lost_ones_is_missing() {
        let all = [0..3, 3..8, 8..12, 12..20].map(|it| record(0, it.clone(), it));
        let without = [0, 1, 2, 3].map(|it| judge(0, &[&all[..it], &all[it + 1..]].concat()));
        assert_eq!(
            (judge(0, &all), without, judge(0, &[])),
            (Proved, [Proved, Gap, Gap, Gap], Gap)
        );
    }

    #[test]
    fn one_replica_cannot_hide_a_block_by_misstating_where_the_next_began() {
        let hiding = |era| [record(era, 3..8, 3..8), record(era, 8..20, 12..20)];
        assert_eq!([0, 1].map(|era| judge(era, &hiding(era))), [Gap, Unproved]);
    }
}
