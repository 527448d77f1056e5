//! The frontiers of one source's lanes, by which a validator checks that a header extends the one
//! before from the appended subtrees alone (protocol.md, the end of section 5).

use alloc::collections::BTreeMap;

use crate::tree::appended_subtrees;
use crate::{Digest, Frontier, LedgerId, TreeHead, VerifiedHeader};

/// By destination, a frontier and its head. One is used only where a header has that very head, so
/// a false or an outdated one does no harm.
#[derive(Debug, Default)]
pub struct LaneFrontiers(BTreeMap<LedgerId, (TreeHead, Frontier)>);

impl LaneFrontiers {
    /// Keeps `frontier` if it is that of the lane to `destination` in `header`.
    pub fn learn(&mut self, header: &VerifiedHeader, destination: LedgerId, frontier: Frontier) {
        let Some(&head) = header.checkpoint().lane(destination) else { return };
        let is_known = self.0.get(&destination).is_some_and(|(known, _)| *known == head);
        if !is_known && frontier.head() == head {
            self.0.insert(destination, (head, frontier));
        }
    }

    /// Follows each lane from `earlier` to `later`, given the subtrees that were `appended` to all of them,
    /// in the order of their destinations. If that proves every lane and the trail, it returns `later`
    /// as a header that [extends](VerifiedHeader::extends) `earlier`.
    pub fn advance(
        &mut self,
        earlier: &VerifiedHeader,
        later: &VerifiedHeader,
        mut appended: &[Digest],
    ) -> Option<VerifiedHeader> {
        let (from, to) = (earlier.checkpoint(), later.checkpoint());
        let mut is_proven =
            from.has_all_rows() && to.has_all_rows() && from.ledgers() <= to.ledgers();
        let empty = TreeHead::empty();
        for (destination, new) in to.lanes() {
            let old = *from.lane(destination).unwrap_or(&empty);
            if old == new {
                continue;
            }
            let subtrees = appended.split_off(..appended_subtrees(old.size, new.size).count())?;
            let kept = self.0.remove(&destination).filter(|(head, _)| *head == old);
            let before = kept.map(|(_, it)| it).or_else(|| (old == empty).then(Frontier::new));
            match before.and_then(|it| it.grown_to(&new, subtrees).ok()) {
                Some(after) => drop(self.0.insert(destination, (new, after))),
                None => is_proven = false,
            }
        }
        (is_proven && appended.is_empty()).then(|| later.as_extension_of(from))
    }
}
