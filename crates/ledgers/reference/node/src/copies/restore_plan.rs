//! Decides which of a host's stores a restore replaces, and whether anything can be lost. It does no I/O.
//!
//! A quorum has stored each final block. Any f + 1 replicas include one of that quorum, so if that many
//! stores are [current](crate::store_seal), no final block is lost. Fewer cannot show it.

use std::collections::BTreeMap;

use super::ledger_copies::Position;

/// What the planner knows of one replica's store.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Held {
    pub index: u16,
    /// The newest block of the store, and of the sources of an unfinished repair.
    pub newest: Position,
    pub is_damaged: bool,
    pub is_current: bool,
    pub is_running: bool,
}

/// What the planner knows of a ledger.
pub(super) struct Survey {
    /// The stores of this host.
    pub own: Vec<Held>,
    /// The newest block of each replica elsewhere that runs on a current store.
    pub elsewhere: BTreeMap<u16, Position>,
    /// The newest block of any intact copy.
    pub newest: Position,
    /// The newest block with a finality proof in any intact copy.
    pub newest_final: Position,
    /// How many current stores show that no final block is lost.
    pub needed: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct RestorePlan {
    /// The replicas that get the newest copy in place of their stores.
    pub replaced: Vec<u16>,
    /// Those of them that run. While there is one, nothing is changed.
    pub must_stop: Vec<u16>,
    /// The replicas, on any host, whose stores are current.
    pub current: Vec<u16>,
    pub nothing_lost: bool,
}

impl Survey {
    pub fn plan(&self) -> RestorePlan {
        let Self { own, newest, .. } = self;
        let mut current = self.elsewhere.clone();
        current.extend(own.iter().filter(|it| it.is_current).map(|it| (it.index, it.newest)));
        let reached = current.values().copied().max().unwrap_or_default();
        // A final block beyond all of them shows that whole disks were rolled back.
        let nothing_lost = current.len() >= self.needed && self.newest_final <= reached;

        // A current store is worth more than a copy, so it stays if a peer will have the newer blocks.
        let is_free = |it: &Held| !it.is_running && !it.is_current;
        let will_have_newest = |it: &Held| !it.is_damaged && (is_free(it) || it.newest == *newest);
        let has_peer = reached >= *newest || own.iter().any(will_have_newest);
        let is_behind = |it: &Held| it.newest < *newest || (it.is_damaged && it.newest == *newest);
        let replaced = own.iter().filter(|it| is_behind(it) && (is_free(it) || !has_peer));
        RestorePlan {
            replaced: replaced.clone().map(|it| it.index).collect(),
            must_stop: replaced.filter(|it| it.is_running).map(|it| it.index).collect(),
            current: current.into_keys().collect(),
            nothing_lost,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::Height;

    use super::*;

    const NEWEST: u64 = 5;

    fn at(height: u64) -> Position {
        Position { height: Height(height), ..Position::default() }
    }

    /// Every state of one store. Only a damaged one can be ahead of the newest intact copy.
    fn stores(index: u16) -> Vec<Held> {
        let mut all = Vec::new();
        for (flags, height) in [0, NEWEST, 9].into_iter().flat_map(|it| (0..8).zip([it; 8])) {
            let [is_damaged, is_current, is_running] = [1, 2, 4].map(|bit: u8| flags & bit > 0);
            let store = Held { index, newest: at(height), is_damaged, is_current, is_running };
            all.extend((if is_damaged { !is_current } else { height <= NEWEST }).then_some(store));
        }
        all
    }

    #[test]
    fn no_plan_replaces_newer_blocks_or_leaves_the_newest_copy_unused() {
        for own in stores(0).iter().flat_map(|a| stores(1).into_iter().map(move |b| vec![*a, b])) {
            let (newest, elsewhere) = (at(NEWEST), BTreeMap::new());
            let survey = Survey { own, elsewhere, newest, newest_final: newest, needed: 2 };
            let (plan, own) = (survey.plan(), &survey.own);
            let is_replaced = |it: &Held| plan.replaced.contains(&it.index);
            assert!(own.iter().all(|it| it.newest <= newest || !is_replaced(it)), "{own:?}");
            let has_newest = |it: &Held| is_replaced(it) || it.newest >= newest;
            assert!(own.iter().any(has_newest), "{own:?}");
            let is_proven = own.iter().all(|it| it.is_current);
            assert_eq!(plan.nothing_lost, is_proven && own.iter().any(|it| it.newest == newest));
        }
    }
}
