//! What a ledger that was restored from a backup has gone on without (limits.md, "Backups").

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tidewater_protocol::{
    AssetId, Confirmation, DecodeError, Digest, Lane, LedgerId, Reader, Sequence, TreeHead,
    VerifyError, Versioned, canonical,
};

use super::RelayState;
use crate::limits::Cause;
use crate::restore::{EarlierLoss, LostCalls, LostTransfersPage};

/// What may be pruned and what was lost between this ledger and another, as a ledger reports it to clients.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupSummary {
    /// How many outbound messages the other ledger has confirmed. No later one is ever pruned.
    pub confirmed: u64,
    /// The inbound messages that this ledger's governors have skipped. None of them has any effect.
    pub skipped: Vec<Range<Sequence>>,
    /// How many outbound messages an agent has released. Its owner may delete those at any time. The
    /// host does not know this, and reports 0.
    pub released: u64,
}

canonical!(struct BackupSummary { confirmed, skipped, released });

/// The state of the inbound lanes, by source.
#[derive(Clone, Default)]
pub(super) struct Backups {
    skipped: BTreeMap<LedgerId, Vec<Range<Sequence>>>,
    /// The holds that were ordered under an earlier release. They keep nothing, but old blocks replay
    /// only if each is announced again after a disclaimer.
    earlier_holds: BTreeMap<LedgerId, Sequence>,
    /// How many claims had been made in the last restore's backup. An earlier release left this empty.
    claims: Vec<u64>,
    /// The messages of the reverse lane whose refunds were claims, and have been paid or dismissed.
    /// After the source's restore nothing else shows that. Only this ledger's governors can add one.
    resolved_refunds: BTreeMap<LedgerId, Arc<BTreeSet<Sequence>>>,
    /// The retired assets whose balances a recovery has moved, each with its successor.
    successors: BTreeMap<AssetId, AssetId>,
    /// What each restore before the last one lost. Only this ledger's governors can add one.
    earlier_losses: BTreeMap<LedgerId, Vec<EarlierLoss>>,
    /// The size of each outbound lane before the first block that recorded its resolved refunds.
    unrecorded: Option<Vec<u64>>,
    pub lost_calls: LostCalls,
    /// By source, the reopened leaves that count only for a body with a stamp, and a bound on their numbers.
    pub stamped_only: BTreeMap<LedgerId, (Arc<BTreeSet<Digest>>, Sequence)>,
}

canonical!(struct Backups {
    skipped, earlier_holds, claims, resolved_refunds, successors, earlier_losses, unrecorded,
    lost_calls, stamped_only
});

impl Backups {
    /// Reads the layout of the releases that had holds.
    pub fn decode_with_holds(reader: &mut Reader) -> Result<Self, DecodeError> {
        type Hold = (Option<Sequence>, u64, u64, Vec<(u64, u64)>, Vec<(u64, u64, u64)>);
        type Pending = (Option<(Sequence, Option<Sequence>)>, Option<Sequence>, Sequence);
        type Lanes = BTreeMap<LedgerId, (Hold, Vec<Range<Sequence>>, Option<Sequence>, Pending)>;
        let mut backups = Self::default();
        for (source, (_, skipped, ordered, _)) in reader.read::<Lanes>()? {
            backups.skipped.extend((!skipped.is_empty()).then_some((source, skipped)));
            backups.earlier_holds.extend(ordered.map(|from| (source, from)));
        }
        Ok(backups)
    }

    /// Reads the layout of `5a7d5a61`, which ends after the claims.
    pub fn decode_without_successors(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (skipped, earlier_holds, claims) = reader.read()?;
        Ok(Self { skipped, earlier_holds, claims, ..Self::default() })
    }

    fn may_have_had_claim(&self, source: LedgerId, claim: u64) -> bool {
        // A ledger that has joined since the backup has no entry.
        self.claims.get(source.index()).is_none_or(|it| claim < *it)
    }
}

impl RelayState {
    /// What may be pruned and what was lost between this ledger and `other`.
    pub fn backup_summary(&self, other: LedgerId) -> BackupSummary {
        let skipped = self.backups.skipped.get(&other).cloned().unwrap_or_default();
        BackupSummary { confirmed: self.confirmed(other), skipped, released: 0 }
    }

    /// The holds that this ledger's governors ordered under an earlier release, by source.
    pub(crate) fn earlier_holds(&mut self) -> &mut BTreeMap<LedgerId, Sequence> {
        &mut self.backups.earlier_holds
    }

    /// Records how many claims each inbound lane had made in the backup that has just been restored.
    pub(crate) fn set_restored_claims(&mut self, counts: Vec<u64>) {
        self.backups.claims = counts;
    }

    /// Notes that the lane from `source` has made its claim number `count - 1`, for this `cause`. If the
    /// lost history may have made it too, it counts as restored, and so does every earlier one.
    pub(crate) fn on_claim(&mut self, source: LedgerId, count: u64, cause: Cause) {
        let LostTransfersPage { applied, sent, .. } =
            self.restores().lost_transfers_page(source, u64::MAX, Vec::new());
        let has_lost_an_era = sent.0.next() < self.restored_era();
        let was_restored = has_lost_an_era || !self.earlier_losses(source).is_empty();
        let may_be_repeated = match cause {
            Cause::Refund(of) | Cause::Closed(of) => of < sent.1,
            // A history that was reconciled before the backup could claim later ones only by skipping them.
            Cause::LostCredit(sequence) => {
                let skipped = self.backup_summary(source).skipped;
                let is_skipped = skipped.iter().any(|it| it.contains(&sequence));
                sequence < applied.1 || has_lost_an_era || (was_restored && is_skipped)
            }
            // Only a history that had been restored itself made such a claim.
            Cause::Delivered(_) | Cause::InDoubt(_) => was_restored,
            Cause::LostRefund(_) | Cause::Earlier => true,
        };
        let restored = self.backups.claims.get_mut(source.index()).filter(|_| may_be_repeated);
        restored.into_iter().for_each(|it| *it = count);
    }

    /// What the last restore has lost on each pair of reconciled lanes.
    pub(crate) fn last_losses(&self) -> Vec<(LedgerId, EarlierLoss)> {
        let loss = |other| self.restores().last_loss(other, &self.backup_summary(other).skipped);
        self.genesis().ledger_ids().filter_map(|other| Some((other, loss(other)?))).collect()
    }

    /// Keeps the [`Self::last_losses`] that a new restore has just replaced.
    pub(crate) fn keep_losses(&mut self, losses: Vec<(LedgerId, EarlierLoss)>) {
        for (other, loss) in losses {
            // A closed lane is not restored, and keeps its record.
            if self.loss(other).is_some() {
                self.backups.earlier_losses.entry(other).or_default().push(loss);
            }
        }
    }

    /// What the restores before the last one lost between this ledger and `other`.
    pub(crate) fn earlier_losses(&self, other: LedgerId) -> &[EarlierLoss] {
        self.backups.earlier_losses.get(&other).map_or(&[], Vec::as_slice)
    }

    /// Whether the last restore's lost history may have had this claim, and paid it out.
    /// After a restore under an earlier release, that can be any claim.
    pub fn is_restored_claim(&self, source: LedgerId, claim: u64) -> bool {
        self.backups.may_have_had_claim(source, claim)
    }

    /// Records that the governors have paid or dismissed the refunds `of` these messages to `source`.
    pub(crate) fn on_refunds_resolved(&mut self, source: LedgerId, of: Vec<Sequence>) {
        Arc::make_mut(self.backups.resolved_refunds.entry(source).or_default()).extend(of);
    }

    /// Whether the refund of message `of` to `source` was a claim that has been paid or dismissed.
    /// It is `None` if that may have happened under an earlier release, which kept no record.
    pub fn was_refund_resolved(&self, source: LedgerId, of: Sequence) -> Option<bool> {
        let Backups { resolved_refunds, unrecorded, .. } = &self.backups;
        let is_resolved = resolved_refunds.get(&source).is_some_and(|it| it.contains(&of));
        let is_recorded = unrecorded.as_ref()?.get(source.index()).is_none_or(|it| of.0 >= *it);
        (is_resolved || is_recorded).then_some(is_resolved)
    }

    /// Notes that a block begins which records its resolved refunds.
    pub(crate) fn begin_recording_refunds(&mut self) {
        self.backups.unrecorded.get_or_insert_with(|| self.sent.clone());
    }

    /// Records that `new` succeeds the retired asset `old`. Returns false if that has a successor already.
    pub(crate) fn set_successor(&mut self, old: AssetId, new: AssetId) -> bool {
        *self.backups.successors.entry(old).or_insert(new) == new
    }

    /// Records that `new` succeeds `old`, and so every asset that `old` has succeeded.
    pub(crate) fn pass_on_successor(&mut self, old: AssetId, new: AssetId) {
        let successors = &mut self.backups.successors;
        successors.values_mut().filter(|it| **it == old).for_each(|it| *it = new);
        successors.insert(old, new);
    }

    /// The retired assets whose balances a recovery has moved, each with the asset that has them now.
    pub fn successors(&self) -> &BTreeMap<AssetId, AssetId> {
        &self.backups.successors
    }

    /// Checks the governors' order to move the cursor of an inbound `lane`.
    pub(crate) fn check_skip(
        &self,
        lane: Lane,
        from: Sequence,
        to: &Confirmation,
    ) -> Result<(), VerifyError> {
        let client =
            self.light_client(lane.source).filter(|_| to.lane == lane && !to.is_for_source());
        let client = client.ok_or(VerifyError::WrongLane { found: to.lane })?;
        // limits.md, "Backups": a lane that has stopped needs an adoption first.
        client.check_active()?;
        // limits.md, "Backups": a ledger that has never lost history skips nothing.
        if self.recoveries().is_empty() || from != client.cursor() || to.head.size <= from.0 {
            return Err(VerifyError::CannotSkip { cursor: client.cursor() });
        }
        // limits.md, "Backups": the new cursor is on the source's lane, in the adopted era.
        let (found, current) = (to.signed_header.header.era, client.era());
        if found != current {
            return Err(VerifyError::OtherEra { found, current });
        }
        // Rule 7.6: the header has a form that this ledger takes.
        to.rules().check_reached(self.committee().rules())?;
        to.verify(self.genesis())
    }

    /// Moves the cursor of the lane from `source` to `head`, which has been checked.
    pub(crate) fn skip(&mut self, source: LedgerId, head: TreeHead) {
        let client = &mut self.clients[source.index()];
        let skipped = client.cursor()..Sequence(head.size);
        client.skip_to(head);
        self.backups.skipped.entry(source).or_default().push(skipped);
        self.on_resumed(source, false);
        // Any of those messages may have refused one that this ledger sent before its recovery.
        let sent = self.recoveries().last().map_or(0, |it| it.header.lane_head(source).size);
        if let Some(last) = sent.checked_sub(1) {
            self.withhold(source, Sequence(last));
        }
    }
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
    fn a_snapshot_with_holds_decodes_to_the_state_that_a_replay_reaches() {
        let lanes = [lane_with_hold(0, &[], None), lane_with_hold(1, &[(1, 5)], Some(7))];
        let mut reader = Reader::new([&2u32.to_bytes()[..], &lanes.concat()].concat().into());
        let decoded = Backups::decode_with_holds(&mut reader).expect("the earlier layout");
        let mut replayed = Backups::default();
        replayed.skipped.entry(LedgerId(1)).or_default().push(Sequence(1)..Sequence(5));
        replayed.earlier_holds.insert(LedgerId(1), Sequence(7));
        assert_eq!((decoded.to_bytes(), reader.remaining()), (replayed.to_bytes(), 0));
    }

    #[test]
    fn any_claim_may_be_from_a_backup_that_an_earlier_release_restored() {
        let mut reader = Reader::new(0u32.to_bytes());
        let mut backups = Backups::decode_with_holds(&mut reader).expect("the earlier layout");
        assert!(backups.may_have_had_claim(LedgerId(1), 7));
        backups.claims = vec![0, 7];
        assert_eq!([6, 7].map(|it| backups.may_have_had_claim(LedgerId(1), it)), [true, false]);
    }
}
