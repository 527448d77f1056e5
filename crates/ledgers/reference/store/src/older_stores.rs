//! The data from before a gap in a store's history or messages.
//!
//! A store's own blocks and messages are consecutive. If a repair or a state sync leaves a gap that no
//! peer can fill, the data before it stays where it was: in a quarantined store, or in an earlier
//! generation. Such an *older store* is read-only. It answers lookups, and is a source for the backfill
//! once a backup has filled the gap. Its blocks, and each of its lanes, are removed when the store has
//! fetched them, or would prune them.

use std::sync::Arc;

use tidewater_ledger_state::AccountId;
use tidewater_protocol::{Header, Height, LedgerId};

use crate::disk::ReadOnly;
use crate::identity::Identity;
use crate::log::Log;
use crate::outbox::LaneLog;
use crate::quarantine::{open_earlier, prefix};
use crate::state_sync::first_required;
use crate::volume::{self, PERMANENT, Volume};
use crate::{Disk, Lookup, Notice, Result, SourceRole, Store};

/// The parts of an older store that must stay.
pub struct Lacked {
    pub blocks: bool,
    pub lanes: Vec<LedgerId>,
}

impl Lacked {
    pub fn is_empty(&self) -> bool {
        !self.blocks && self.lanes.is_empty()
    }

    /// Whether those parts need the older store's file with this name.
    pub fn needs(&self, name: &str) -> bool {
        match volume::parse(name) {
            Some(("blocks" | "history" | "index", ..)) => self.blocks,
            Some(("pages" | "offsets" | "archive", _, numbers)) => {
                self.lanes.iter().any(|it| numbers.first() == Some(&it.0.into()))
            }
            _ => !self.is_empty(),
        }
    }
}

impl Store {
    /// Runs a query for one block or receipt. If that is pruned, the older stores are asked too. They
    /// prove messages only under a size that the lane had before the gap. Ranges of blocks must not be
    /// read so, because clients take the kept ones to be consecutive.
    pub fn or_older<T>(&self, query: impl Fn(&Self) -> Result<Lookup<T>>) -> Result<Lookup<T>> {
        match query(self)? {
            Lookup::Pruned => {}
            answer => return Ok(answer),
        }
        let mut ancestors = self.older_stores().into_iter().filter(|it| self.descends_from(it));
        Ok(ancestors.find_map(|it| query(&it).ok()?.found()).map_or(Lookup::Pruned, Lookup::Found))
    }

    /// The next notices of `account` from an older store that has the block at `first`, where the
    /// position `after` leads. None skips a block, so an empty list marks the gap.
    pub fn older_notices(
        &self,
        account: AccountId,
        (after, first): (Notice, Height),
        limit: usize,
    ) -> Vec<Notice> {
        let read = |old: Arc<Self>| {
            let end = old.current().history.view().first_unreadable?;
            let mut notices = old.notices(account, Some(after), limit).ok()?.notices;
            notices.retain(|it| it.height < end);
            Some(notices).filter(|it| !it.is_empty() && old.oldest() <= first)
        };
        let mut ancestors = self.older_stores().into_iter().filter(|it| self.descends_from(it));
        ancestors.find_map(read).unwrap_or_default()
    }

    /// The files of the older stores that have a damaged frame. No other check reads those files, since
    /// many were damaged when they were set aside.
    pub fn damaged_older_files(&self) -> Result<Vec<String>> {
        let mut stores = Vec::new();
        for old in self.earlier.read().iter() {
            stores.push((String::new(), old.clone(), old.generation()..old.generation() + 1));
        }
        for old in self.quarantined.read().iter() {
            stores.extend(old.store.clone().map(|it| (prefix(old.number), it, 0..u64::MAX)));
        }
        let mut damaged = Vec::new();
        for (prefix, old, generations) in stores {
            // An offset file has no frames, and the identity has been read already.
            let has_frames =
                |it: &String| !it.starts_with("offsets") && !it.starts_with("identity");
            for name in old.root.files_of(generations)?.into_iter().filter(has_frames) {
                match Log::replay(&old.blocks.volume().open(&name)?, |_, _| Ok(())) {
                    Err(error) if error.is_corruption() => damaged.push(format!("{prefix}{name}")),
                    other => other?,
                }
            }
        }
        Ok(damaged)
    }

    /// Opens the kept generations before that of `identity`, and returns the files of the others.
    pub(crate) fn open_earlier(&self, identity: Identity) -> Result<Vec<String>> {
        let kept = open_earlier(&self.read_only_root(), identity, self.options)?;
        let mut obsolete = self.root.files_of(PERMANENT + 1..identity.generation)?;
        obsolete.retain(|name| {
            let generation = volume::parse(name).map(|(_, generation, _)| generation);
            kept.iter().all(|it| Some(it.generation()) != generation)
        });
        *self.earlier.write() = kept;
        Ok(obsolete)
    }

    /// Whether `copy` is of this store's past, and has the block or a message just before its oldest.
    pub fn is_extended_by(&self, copy: &Self) -> bool {
        let has_block = copy.oldest() < self.oldest() && self.oldest() <= copy.committed().next();
        self.descends_from(copy) && (has_block || self.lanes_extended_by(copy).next().is_some())
    }

    /// Adds the verified `copy`, which has these `files`, to the older stores of the next start.
    pub fn add_older(self, copy: &Self, files: &dyn Disk) -> Result<()> {
        Self::add_source(files, self.root.disk(), SourceRole::Past)?;
        // No message can be put before an archive, so the backfill must fetch that again.
        let mut lanes = self.lanes_extended_by(copy);
        lanes.try_for_each(|lane| lane.remove_archive())
    }

    /// The lanes of which `copy` has the message before the oldest, and all that is archived.
    fn lanes_extended_by(&self, copy: &Self) -> impl Iterator<Item = Arc<LaneLog>> {
        let pairs = self.current().lanes().into_iter().zip(copy.current().lanes());
        pairs.filter_map(|(own, theirs)| {
            let has_message = theirs.oldest() < own.oldest() && own.oldest() <= theirs.size();
            (has_message && theirs.oldest_archived_page() <= own.oldest_archived_page())
                .then_some(own)
        })
    }

    /// Whether the newest block of `old` is of this store's past, and was not abandoned in a recovery.
    pub(crate) fn descends_from(&self, old: &Self) -> bool {
        let header = |store: &Self, height| store.header(height).ok()?.found();
        let (theirs, ours) = (old.committed(), old.committed().max(self.oldest()));
        header(old, theirs).zip(header(self, ours)).is_some_and(|(tip, own)| match ours == theirs {
            true => tip == own,
            false => tip.era == own.era,
        })
    }

    /// The quarantined stores, and the generations that they and this store have kept.
    pub(crate) fn older_stores(&self) -> Vec<Arc<Self>> {
        let mut all = self.earlier.read().clone();
        for old in self.quarantined.read().iter().flat_map(|it| &it.store) {
            all.push(old.clone());
            all.extend(old.older_stores());
        }
        all
    }

    pub(crate) fn generation(&self) -> u64 {
        self.current().volume.generation
    }

    pub(crate) fn read_only_root(&self) -> Volume {
        Volume::new(Arc::new(ReadOnly { disk: self.root.shared_disk(), prefix: String::new() }))
    }

    /// What only `old` has, of the data within the retention or within `keep_bytes`.
    pub(crate) fn lacks(&self, old: &Self, keep_bytes: u64, horizon_ms: u64) -> Result<Lacked> {
        let usage = self.usage()?;
        let is_retained = |header: Header| header.time_ms > horizon_ms;
        let blocks = old.oldest() < self.oldest().min(old.committed().next())
            && (self.header(self.oldest())?.found().is_none_or(is_retained)
                || usage.room_for_blocks(keep_bytes) > 0);
        let old_tip = old.header(old.committed()).ok().and_then(Lookup::found);
        let is_old_retained = blocks && old_tip.is_some_and(is_retained);
        let first_kept = usage.first_kept_messages(keep_bytes);
        let old_ms = horizon_ms.saturating_sub(self.options.proof_retention_ms / 2);
        let (pairs, mut lanes) =
            (self.current().lanes().into_iter().zip(old.current().lanes()), vec![]);
        for (((new, old), first_kept), to) in pairs.zip(first_kept).zip((0..).map(LedgerId)) {
            let lacks_messages = old.oldest() < new.oldest()
                && (is_old_retained
                    || first_kept.min(first_required(self, to, horizon_ms)?) < new.oldest());
            let lacks_proofs = old.oldest_archived_page() < new.oldest_archived_page()
                && (!new.is_archived_back_to(old_ms)
                    || self.first_needed_page(to.index()) < new.oldest_archived_page());
            lanes.extend((old.size() > 0 && (lacks_messages || lacks_proofs)).then_some(to));
        }
        Ok(Lacked { blocks, lanes })
    }

    /// The oldest block that this generation or an earlier one has in the block log, which they share.
    pub(crate) fn oldest_in_block_log(&self) -> Result<Height> {
        let mut oldest = self.oldest();
        for old in self.earlier.read().iter() {
            let firsts = old.current().volume.list::<1>(volume::Kind::History)?;
            oldest = firsts.first().map_or(oldest, |[first]| oldest.min(Height(*first)));
        }
        Ok(oldest)
    }

    /// Removes the parts of earlier generations that this one does not lack. Each has only the share
    /// of [`Options::keep_bytes`] that the later ones leave, so that many cannot fill the disk.
    pub(crate) fn discard_earlier(&self, horizon_ms: u64) -> Result<()> {
        let (_background, mut keep_bytes) = (self.background.lock(), self.options.keep_bytes);
        let earlier = self.earlier.read().clone();
        for (index, old) in earlier.iter().enumerate() {
            let lacked = self.lacks(old, keep_bytes, horizon_ms)?;
            for name in self.root.files_of(old.generation()..old.generation() + 1)? {
                if !lacked.needs(&name) {
                    self.root.remove(&name)?;
                } else if index + 1 < earlier.len() {
                    keep_bytes = keep_bytes.saturating_sub(self.root.open(&name)?.size()?);
                }
            }
            self.earlier.write().retain(|it| !(Arc::ptr_eq(it, old) && lacked.is_empty()));
        }
        Ok(())
    }
}
