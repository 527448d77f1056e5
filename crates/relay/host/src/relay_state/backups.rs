//! The lanes into a ledger that may be restored from a backup: what their sources hold for it, and
//! what it has gone on without (limits.md, "Backups").

use std::ops::Range;

use tidewater_protocol::{
    Confirmation, Height, Lane, LedgerId, MessageId, Sequence, TreeHead, VerifyError, canonical,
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
    /// How many outbound messages an agent has released. Its owner may delete those at any time, so no
    /// hold keeps them. The host does not know this, and reports 0.
    pub released: u64,
}

canonical!(struct BackupSummary { confirmed, hold_from, hold_limit, skipped, released });

/// The state of both lanes between this ledger and another.
#[derive(Clone, Default)]
pub(super) struct Backups {
    hold: Hold,
    skipped: Vec<Range<Sequence>>,
    /// The hold that this ledger's governors have ordered on the inbound lane.
    ordered: Option<Sequence>,
    /// An unconfirmed announcement that would shorten or end `hold`: its number, and the new start.
    shortening: Option<(Sequence, Option<Sequence>)>,
    /// The number of the last disclaimer that was sent, until the other ledger confirms it.
    disclaimer: Option<Sequence>,
    /// The size of the inbound lane at that confirmation. The repeated hold, if any, is before it.
    repeated_before: Sequence,
}

canonical!(struct Backups { hold, skipped, ordered, shortening, disclaimer, repeated_before });

impl Backups {
    /// Notes that the other ledger has confirmed `count` outbound messages, when it had `sent` so many.
    pub fn on_sent_confirmed(&mut self, count: u64, sent: u64) {
        if self.disclaimer.take_if(|it| it.0 < count).is_some() {
            self.repeated_before = Sequence(sent);
        }
    }

    /// Notes that the other ledger has confirmed `count` inbound messages as its own.
    pub fn on_applied_confirmed(&mut self, count: u64) {
        if let Some((_, from)) = self.shortening.take_if(|it| it.0.0 < count) {
            self.hold.from = from;
        }
    }

    /// Notes an adoption or a skip, after which an unconfirmed announcement may have been forged.
    pub fn on_resumed(&mut self) {
        self.shortening = None;
    }
}

impl RelayState {
    /// The first message that is held for `destination`'s last backup. `u64::MAX` if none is.
    pub fn held_from(&self, destination: LedgerId) -> u64 {
        let backups = self.backups.get(&destination);
        let cursor = self.light_client(destination).map(|it| it.cursor()).unwrap_or_default();
        // limits.md, "Backups": while an order may have been missed, all within the limit is held.
        let awaits_repeat = |it: &Backups| it.disclaimer.is_some() || cursor < it.repeated_before;
        if self.lacks_lost_messages(destination, cursor) || backups.is_some_and(awaits_repeat) {
            return backups.map_or(0, |it| it.hold.floor);
        }
        backups.and_then(|it| it.hold.start()).unwrap_or(u64::MAX)
    }

    /// The first block that is held for any other ledger's last backup. `u64::MAX` if none is.
    pub fn first_held_block(&self) -> Height {
        let held = self.backups.values().filter_map(|it| it.hold.first_block());
        held.min().unwrap_or(Height(u64::MAX))
    }

    /// The holds and the losses between this ledger and `other`.
    pub fn backup_summary(&self, other: LedgerId) -> BackupSummary {
        let Backups { hold, skipped, .. } = self.backups.get(&other).cloned().unwrap_or_default();
        BackupSummary {
            confirmed: self.confirmed(other),
            hold_from: hold.from,
            hold_limit: hold.limit,
            skipped,
            released: 0,
        }
    }

    /// The hold on the lane to `destination`.
    pub(crate) fn hold(&mut self, destination: LedgerId) -> &mut Hold {
        &mut self.backups.entry(destination).or_default().hold
    }

    /// The hold that this ledger's governors have ordered on the lane from `source`.
    pub(crate) fn ordered_hold(&mut self, source: LedgerId) -> &mut Option<Sequence> {
        &mut self.backups.entry(source).or_default().ordered
    }

    /// Applies message `id`, which announces a hold `from` that message on, or none.
    pub(crate) fn on_hold_announced(&mut self, id: MessageId, from: Option<Sequence>) {
        let backups = self.backups.entry(id.lane.source).or_default();
        // limits.md, "Backups": nothing is pruned on the committee's word alone.
        let is_shorter = backups.hold.from.is_some_and(|old| from.is_none_or(|new| old < new));
        backups.shortening = is_shorter.then_some((id.sequence, from));
        if !is_shorter {
            backups.hold.from = from;
        }
    }

    /// Notes that message `id` is a disclaimer, which its destination answers with its hold.
    pub(crate) fn on_disclaimed(&mut self, id: MessageId) {
        self.backups.entry(id.lane.destination).or_default().disclaimer = Some(id.sequence);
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
