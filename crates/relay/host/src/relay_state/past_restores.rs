//! What is left of the restores in which an earlier release lost blocks. Only the
//! [converter](super::earlier_layouts) fills this, and nothing adds to it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tidewater_protocol::{Digest, Era, LedgerId, MessageId, Sequence, canonical};

use super::RelayState;
use crate::Body;
use crate::limits::Cause;

/// What may be pruned and what was lost between this ledger and another, as a ledger reports it to clients.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupSummary {
    /// How many outbound messages the other ledger has confirmed. No later one is ever pruned.
    pub confirmed: u64,
    /// The inbound messages that this ledger's governors skipped under an earlier release. None of them has any effect.
    pub skipped: Vec<Range<Sequence>>,
    /// How many outbound messages an agent has released. Its owner may delete those at any time. The
    /// host does not know this, and reports 0.
    pub released: u64,
}

canonical!(struct BackupSummary { confirmed, skipped, released });

#[derive(Clone, Default)]
pub(super) struct PastRestores {
    /// The era that this ledger's last such restore began, or 0.
    pub era: Era,
    /// The last era that an earlier release began, by any recovery, or 0.
    pub last_era: Era,
    /// By source, the messages without which it went on.
    pub skipped: BTreeMap<LedgerId, Vec<Range<Sequence>>>,
    /// By source, how many claims its lost history may have had. A lane without an entry may have had any.
    pub claims: Vec<u64>,
    /// By destination, how many messages the backup had sent.
    pub sent: BTreeMap<LedgerId, Sequence>,
    /// By restored source, the reopened leaves that count only for a body with a stamp, and a bound on
    /// their numbers.
    pub stamped_only: BTreeMap<LedgerId, (Arc<BTreeSet<Digest>>, Sequence)>,
}

canonical!(struct PastRestores { era, last_era, skipped, claims, sent, stamped_only });

impl RelayState {
    /// The era that this ledger began when it last abandoned lost blocks. It is 0 if it never has.
    pub fn restored_era(&self) -> Era {
        self.past_restores.era
    }

    /// What may be pruned and what was skipped between this ledger and `other`.
    pub fn backup_summary(&self, other: LedgerId) -> BackupSummary {
        let skipped = self.past_restores.skipped.get(&other).cloned().unwrap_or_default();
        BackupSummary { confirmed: self.confirmed(other), skipped, released: 0 }
    }

    /// Whether the last restore's lost history may have had this claim, and paid it out.
    pub fn is_restored_claim(&self, source: LedgerId, claim: u64, cause: Cause) -> bool {
        let PastRestores { claims, sent, .. } = &self.past_restores;
        let may_repeat_one = match cause {
            Cause::Refund(of) | Cause::Closed(of) => sent.get(&source).is_some_and(|it| of < *it),
            // The governors' statement may have named a refund, of which the lost history had made a claim.
            Cause::LostCredit(_) => true,
            _ => false,
        };
        may_repeat_one || claims.get(source.index()).is_none_or(|it| claim < *it)
    }

    /// Whether the inbound message `id`, whose body is `bytes`, was applied before an adoption reopened
    /// its number (protocol.md, section 7, "Adoption").
    #[inline]
    pub(crate) fn was_applied(&self, id: MessageId, bytes: &[u8]) -> bool {
        let is_kept_apart = |(leaves, end): &(Arc<BTreeSet<Digest>>, Sequence)| {
            id.sequence < *end
                && Body::stamp(bytes).is_some()
                && leaves.contains(&id.leaf_hash(bytes))
        };
        self.clients[id.lane.source.index()].was_applied(id.sequence, bytes)
            || self.past_restores.stamped_only.get(&id.lane.source).is_some_and(is_kept_apart)
    }

    /// Drops the reopened leaves of `source` once its `confirmed` messages have taken all their numbers.
    pub(super) fn forget_reopened(&mut self, source: LedgerId, confirmed: Sequence) {
        self.clients[source.index()].forget_reopened(confirmed);
        self.past_restores.stamped_only.retain(|it, (_, end)| *it != source || confirmed < *end);
    }
}
