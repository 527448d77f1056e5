//! Chooses among a replica's store and its mirror. It does no I/O.
//!
//! The newest intact copy wins whole. The other is overwritten, but first becomes a read-only source
//! of the winner if it may hold anything that the winner lacks. If neither is intact, both become
//! sources of a new store. Files of different copies are never mixed.

use tidewater_ledger_store::SourceRole;
use tidewater_protocol::Height;

use super::ledger_copies::Position;

/// The condition of one copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Condition {
    #[default]
    Absent,
    /// It has files, but none of its blocks can be read.
    Unreadable,
    Damaged,
    Intact(Rank),
}

/// How intact copies compare. Damage to a log's last frame looks like a crash, so of two equally new
/// copies the one with more wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub newest: Position,
    pub is_current: bool,
    pub voted_blocks: usize,
    pub first_unsealed: Height,
    pub bytes: u64,
}

/// What the planner knows of one copy.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Facts {
    pub condition: Condition,
    /// The newest block that can be read from it or its sources.
    pub reach: Position,
    /// Whether it has a block that the other copy lacks, and for which its replica may have voted.
    pub has_own_vote: bool,
    /// Whether an earlier start was interrupted while it overwrote this copy.
    pub is_incomplete: bool,
    /// Whether it may have older data that the other copy has neither kept nor pruned.
    pub has_own_past: bool,
}

/// How to make one store of two copies.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Plan {
    /// The copy that stays.
    pub winner: usize,
    /// Whether that one is damaged, and becomes a source of a new store in its folder.
    pub rebuilds: bool,
    /// The role of the other copy's store, if it is kept.
    pub store: Option<SourceRole>,
    /// The role of the other copy's sources, if they are kept.
    pub sources: Option<SourceRole>,
}

/// The copy with this index cannot be read, and may be the newer one.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct MaybeNewer(pub usize);

pub(super) fn plan(copies: [Facts; 2]) -> Result<Plan, MaybeNewer> {
    let order = |it: &Facts| match it.condition {
        Condition::Intact(rank) => (3, Some(rank), false, it.reach),
        Condition::Damaged => (2, None, !it.is_incomplete, it.reach),
        Condition::Unreadable => (1, None, !it.is_incomplete, it.reach),
        Condition::Absent => (0, None, false, it.reach),
    };
    let winner = usize::from(order(&copies[1]) > order(&copies[0]));
    let (best, other) = (copies[winner], copies[1 - winner]);
    if best.condition == Condition::Unreadable {
        return Err(MaybeNewer(winner));
    }
    let rebuilds = best.condition == Condition::Damaged;
    let is_current = matches!(best.condition, Condition::Intact(Rank { is_current: true, .. }));
    // A block beyond the winner's must be repaired, whatever the seals say. It may have been signed
    // although it has no finality proof yet, and damage to the winner's last frame looks like a crash.
    let is_ahead = other.reach > best.reach;
    // The winner got all that the other had before the overwriting began.
    if other.is_incomplete && !is_ahead {
        return Ok(Plan { winner, rebuilds, store: None, sources: None });
    }
    // Only a current store is known to have every block, unless damage has cut off its last. A later
    // era has abandoned the other's last.
    let may_have_blocks =
        is_ahead || ((!is_current || other.has_own_vote) && other.reach.era >= best.reach.era);
    let is_past = other.reach.height <= best.reach.height || other.reach.era == best.reach.era;
    let role = match (may_have_blocks, is_past) {
        (true, _) => Some(SourceRole::Repair),
        (false, true) => Some(SourceRole::Past),
        (false, false) => None,
    };
    let store = match other.condition {
        Condition::Unreadable if !is_current => return Err(MaybeNewer(1 - winner)),
        Condition::Absent | Condition::Unreadable => None,
        Condition::Damaged if may_have_blocks => role,
        Condition::Damaged | Condition::Intact(_) => {
            (other.has_own_past && is_past).then_some(SourceRole::Past)
        }
    };
    Ok(Plan { winner, rebuilds, store, sources: role })
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Era;

    use super::*;

    fn at(condition: Condition, era: u64, height: u64) -> Facts {
        let reach = Position { era: Era(era), height: Height(height) };
        let condition = match condition {
            Condition::Intact(rank) => Condition::Intact(Rank { newest: reach, ..rank }),
            other => other,
        };
        Facts { condition, reach, ..Facts::default() }
    }

    fn intact(is_current: bool) -> Condition {
        Condition::Intact(Rank { is_current, ..Rank::default() })
    }

    /// Every pair of copies of one era.
    fn pairs() -> impl Iterator<Item = [Facts; 2]> {
        let conditions = [Condition::Damaged, intact(false), intact(true)];
        let readable = conditions.into_iter().flat_map(|it| [5, 9].map(|height| at(it, 0, height)));
        let all = readable.chain([Condition::Absent, Condition::Unreadable].map(|it| at(it, 0, 0)));
        let all = Vec::from_iter(all.flat_map(|it| {
            [(false, false), (false, true), (true, false), (true, true)]
                .map(|(is_incomplete, has_own_past)| Facts { is_incomplete, has_own_past, ..it })
        }));
        all.clone().into_iter().flat_map(move |a| all.clone().into_iter().map(move |b| [a, b]))
    }

    #[test]
    fn no_plan_drops_a_final_block_or_prefers_a_damaged_copy() {
        for pair in pairs() {
            let Ok(Plan { winner, rebuilds, store, .. }) = plan(pair) else { continue };
            let (best, other) = (pair[winner], pair[1 - winner]);
            assert!(other.reach <= best.reach || store == Some(SourceRole::Repair), "{pair:?}");
            assert!(!rebuilds || !matches!(other.condition, Condition::Intact(_)), "{pair:?}");
            let is_readable = matches!(other.condition, Condition::Damaged | Condition::Intact(_));
            let must_stay = is_readable && other.has_own_past && !other.is_incomplete;
            assert!(!must_stay || store.is_some(), "{pair:?}");
        }
    }

    #[test]
    fn a_current_store_needs_no_repair_from_a_damaged_twin() {
        let plan = plan([at(Condition::Damaged, 0, 9), at(intact(true), 0, 9)]).unwrap();
        assert_eq!((plan.winner, plan.rebuilds, plan.store), (1, false, None));
    }

    #[test]
    fn a_damaged_twin_stays_if_only_it_has_a_voted_block() {
        let twin = Facts { has_own_vote: true, ..at(Condition::Damaged, 0, 9) };
        let plan = plan([twin, at(intact(true), 0, 9)]).unwrap();
        assert_eq!((plan.winner, plan.rebuilds, plan.store), (1, false, Some(SourceRole::Repair)));
    }

    #[test]
    fn an_unreadable_copy_is_overwritten_only_by_a_current_one() {
        let unreadable = at(Condition::Unreadable, 0, 0);
        assert_eq!(plan([at(intact(false), 0, 9), unreadable]), Err(MaybeNewer(1)));
        assert!(plan([at(intact(true), 0, 9), unreadable]).is_ok());
    }

    #[test]
    fn the_blocks_that_a_later_era_has_abandoned_are_no_source() {
        let abandoned = Facts { has_own_past: true, ..at(Condition::Damaged, 0, 9) };
        let plan = plan([abandoned, at(intact(false), 1, 5)]).unwrap();
        assert_eq!((plan.winner, plan.store, plan.sources), (1, None, None));
    }
}
