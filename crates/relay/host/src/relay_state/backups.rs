//! The lanes into a ledger that may be restored from a backup: what their sources hold for it, and
//! what it has gone on without (limits.md, "Backups").

use std::ops::Range;

use tidewater_protocol::{
    Confirmation, Height, Lane, LedgerId, Sequence, TreeHead, VerifyError, canonical,
};

use super::{RelayState, hold::Hold};

/// The holds and the losses between this ledger and another, as a ledger reports them to clients.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupSummary {
    /// How many outbound messages the other ledger has confirmed. No later one is ever pruned.
    pub confirmed: u64,
    /// The first outbound message that the other ledger has asked this one to hold.
    pub hold_from: Option<Sequence>,
    /// The most bytes that this ledger holds for it.
    pub hold_limit: u64,
    /// The inbound messages that this ledger's governors have skipped. None of them has any effect.
    pub skipped: Vec<Range<Sequence>>,
}

canonical!(struct BackupSummary { confirmed, hold_from, hold_limit, skipped });

/// The state of both lanes between this ledger and another.
#[derive(Clone, Default)]
pub(super) struct Backups {
    hold: Hold,
    skipped: Vec<Range<Sequence>>,
}

canonical!(struct Backups { hold, skipped });

impl RelayState {
    /// The first message that is held for `destination`'s last backup. `u64::MAX` if none is.
    pub fn held_from(&self, destination: LedgerId) -> u64 {
        self.backups.get(&destination).and_then(|it| it.hold.start()).unwrap_or(u64::MAX)
    }

    /// The first block that is held for any other ledger's last backup. `u64::MAX` if none is.
    pub fn first_held_block(&self) -> Height {
        let held = self.backups.values().filter_map(|it| it.hold.first_block());
        held.min().unwrap_or(Height(u64::MAX))
    }

    /// The holds and the losses between this ledger and `other`.
    pub fn backup_summary(&self, other: LedgerId) -> BackupSummary {
        let Backups { hold, skipped } = self.backups.get(&other).cloned().unwrap_or_default();
        BackupSummary {
            confirmed: self.confirmed(other),
            hold_from: hold.from,
            hold_limit: hold.limit,
            skipped,
        }
    }

    /// The hold on the lane to `destination`.
    pub(crate) fn hold(&mut self, destination: LedgerId) -> &mut Hold {
        &mut self.backups.entry(destination).or_default().hold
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
        to.verify(self.genesis())
    }

    /// Moves the cursor of the lane from `source` to `head`, which has been checked.
    pub(crate) fn skip(&mut self, source: LedgerId, head: TreeHead) {
        let client = &mut self.clients[source.index()];
        let skipped = client.cursor()..Sequence(head.size);
        client.skip_to(head);
        self.backups.entry(source).or_default().skipped.push(skipped);
        self.on_resumed(source, false);
        // Any of those messages may have refused one that this ledger sent before its recovery.
        let sent = self.recoveries().last().map_or(0, |it| it.header.lane_head(source).size);
        if let Some(last) = sent.checked_sub(1) {
            self.withhold(source, Sequence(last));
        }
    }
}
