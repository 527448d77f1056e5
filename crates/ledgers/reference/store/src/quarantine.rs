//! Quarantine and repair of damaged stores.
//!
//! A damaged store is renamed to `damaged-N.*`, and a new one is built beside it by state sync. The
//! intact frames of the old store are still served, to this replica and to its peers. A ledger
//! therefore recovers from damage on any number of replicas, as long as each block and snapshot
//! chunk that it needs is intact on one of them. If one is not, what lies before it stays as an
//! [older store](crate::older_stores).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use tidewater_protocol::Height;

use crate::block_log::BlockLog;
use crate::disk::ReadOnly;
use crate::generation::Generation;
use crate::identity::Identity;
use crate::store::Quarantined;
use crate::volume::{self, PERMANENT, Volume};
use crate::{Disk, Error, Options, Result, Store};

const PREFIX: &str = "damaged-";
/// The empty file among those of a quarantined store that marks the end of its repair.
pub const REPLACED: &str = "replaced";

/// The limit on stores that await repair. A disk that reaches it is failing, and must not be filled up.
const MAX_QUARANTINED: usize = 4;

/// How many of a quarantined store's newest heights are searched for a decision.
const DECISIONS_TRIED: usize = 256;

/// The newest data that a replica's quarantined stores can supply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Salvageable {
    /// The newest height that has a finality proof.
    pub sealed: Height,
    /// The newest snapshot whose manifest is intact.
    pub snapshot: Height,
}

pub fn prefix(number: u64) -> String {
    format!("{PREFIX}{number}.")
}

/// The numbers of the quarantined stores that have files among `names`.
pub fn numbers(names: &[String]) -> BTreeSet<u64> {
    let number = |name: &String| name.strip_prefix(PREFIX)?.split_once('.')?.0.parse().ok();
    names.iter().filter_map(number).collect()
}

pub fn is_replaced(names: &[String], number: u64) -> bool {
    names.contains(&(prefix(number) + REPLACED))
}

/// How many of the quarantined stores that have files among `names` await the end of their repair.
pub fn unrepaired(names: &[String]) -> usize {
    numbers(names).into_iter().filter(|it| !is_replaced(names, *it)).count()
}

/// The number of the quarantine that a crash has interrupted, and that the next one must complete.
fn interrupted(names: &[String]) -> Option<u64> {
    let last = numbers(names).pop_last().filter(|it| !is_replaced(names, *it))?;
    let is_left =
        |name: &String| !name.starts_with("identity") && !names.contains(&(prefix(last) + name));
    names.iter().filter(|name| volume::parse(name).is_some()).all(is_left).then_some(last)
}

/// Whether a file with this name belongs to a quarantined store.
pub fn is_quarantined_file(name: &str) -> bool {
    !numbers(&[name.into()]).is_empty()
}

/// Opens the generations that state syncs have kept on a read-only volume, newest first.
pub fn open_earlier(
    root: &Volume,
    identity: Identity,
    options: Options,
) -> Result<Vec<Arc<Store>>> {
    let mut kept = Vec::new();
    for name in root.files_of(PERMANENT + 1..identity.generation)? {
        if let Some(("ends", generation, _)) = volume::parse(&name) {
            let identity = identity.with_generation(generation);
            kept.push(Arc::new(salvage(root.clone(), identity, options)?));
        }
    }
    kept.sort_by_key(|it| std::cmp::Reverse(it.generation()));
    Ok(kept)
}

impl Quarantined {
    /// Opens every quarantined store on the disk, newest first.
    pub fn open_all(disk: &Arc<dyn Disk>, options: Options) -> Result<Vec<Arc<Self>>> {
        let names = Volume::new(disk.clone()).names()?;
        let open = |number| {
            let root =
                Volume::new(Arc::new(ReadOnly { disk: disk.clone(), prefix: prefix(number) }));
            // An upgrade does not change the version of what lies before a gap.
            let store = Identity::read(&root).and_then(|(_, identity)| {
                let identity = identity.checked(&options)?;
                let store = salvage(root.clone(), identity, options)?;
                *store.earlier.write() = open_earlier(&root, identity, options)?;
                Ok(Arc::new(store))
            });
            match (store, is_replaced(&names, number)) {
                // A store that cannot be opened is removed, so a passing error must not count.
                (Err(error @ Error::Disk { .. }), true) => Err(error),
                (store, is_replaced) => Ok(Arc::new(Self {
                    number,
                    store: store.ok(),
                    is_replaced: is_replaced.into(),
                })),
            }
        };
        let all: Vec<_> = numbers(&names).into_iter().rev().map(open).collect::<Result<_>>()?;
        let stores = || all.iter().flat_map(|it| &it.store);
        for store in stores() {
            let twins = stores().filter(|it| it.has_origin_of(store) && !Arc::ptr_eq(it, store));
            store.blocks.read_also_from(twins.map(|it| it.blocks.volume().clone()).collect());
        }
        Ok(all)
    }

    /// Whether `store` is still being rebuilt from this one.
    fn awaits_repair(&self, store: &Store) -> bool {
        !self.is_replaced.load(SeqCst)
            || self.store.as_ref().is_some_and(|old| old.committed() > store.committed())
    }

    /// Ends the repair, and removes the files that `store` does not need.
    fn discard(&self, store: &Store, horizon_ms: u64) -> Result<()> {
        let generations =
            self.store.iter().flat_map(|it| it.older_stores()).chain(self.store.clone());
        let lacked = generations
            .map(|old| Ok((old.generation(), store.lacks(&old, store.keep_bytes(), horizon_ms)?)));
        let lacked = lacked.collect::<Result<Vec<_>>>()?;
        // The history of another copy of the same store may lead to a block that only this one has intact.
        let mut serves_twin = false;
        for twin in store.quarantined.read().clone().iter().flat_map(|it| &it.store) {
            serves_twin |= self.store.as_ref().is_some_and(|own| own.has_origin_of(twin))
                && store.lacks(twin, store.keep_bytes(), horizon_ms)?.blocks;
        }
        let is_needed = |name: &str| {
            let (kind, of, _) = volume::parse(name).unwrap_or((name, PERMANENT, Vec::new()));
            (serves_twin && matches!(kind, "blocks" | "identity" | REPLACED))
                || lacked
                    .iter()
                    .any(|(it, lacks)| [PERMANENT, *it].contains(&of) && lacks.needs(name))
        };
        let (prefix, root) = (prefix(self.number), &store.root);
        if !self.is_replaced.load(SeqCst) {
            // The finality proofs in the new store must be durable before the old ones are removed.
            store.current().history.sync()?;
            if is_needed(REPLACED) {
                let mark = format!("{prefix}{REPLACED}");
                root.change(&mark, |disk| disk.create(&mark).and_then(|_| disk.sync()))?;
                self.is_replaced.store(true, SeqCst);
            }
        }
        store.quarantined.write().retain(|it| it.number != self.number || is_needed(REPLACED));
        let mut names = root.names()?;
        names.retain(|name| name.strip_prefix(&prefix).is_some_and(|it| !is_needed(it)));
        names.iter().try_for_each(|name| root.remove(name))
    }
}

/// Opens the intact parts of the store on a read-only volume.
pub fn salvage(root: Volume, identity: Identity, options: Options) -> Result<Store> {
    let current = Generation::salvage(root.with(identity.generation, identity.salt), options)?;
    let sealed = Height(current.history.view().first_unsealed.0 - 1);
    let blocks = BlockLog::salvage(root.with(PERMANENT, identity.salt), sealed)?;
    Ok(Store::assemble(options, identity, root, blocks, current))
}

impl Store {
    /// Quarantines a damaged store, so that the next [`Self::open`] begins its replacement.
    /// Nothing is removed. No store may be open on the disk.
    pub fn quarantine(disk: &dyn Disk) -> Result<()> {
        let failed = |cause| Error::disk("the folder", cause);
        let names = disk.list().map_err(failed)?;
        let mut live: Vec<_> = names.iter().filter(|name| volume::parse(name).is_some()).collect();
        // The identity file is renamed first, so that a half-renamed store cannot be opened.
        live.sort_by_key(|name| !name.starts_with("identity"));

        let number = match interrupted(&names) {
            Some(last) => last,
            None if unrepaired(&names) >= MAX_QUARANTINED => return Err(Error::FailingDisk),
            None => numbers(&names).last().map_or(1, |last| last + 1),
        };
        live.into_iter().try_for_each(|name| {
            disk.rename(name, &(prefix(number) + name)).and_then(|()| disk.sync()).map_err(failed)
        })
    }

    /// Whether a crash has interrupted [`Self::quarantine`], which must then be repeated.
    pub fn is_half_quarantined(disk: &dyn Disk) -> Result<bool> {
        let names = disk.list().map_err(|cause| Error::disk("the folder", cause))?;
        Ok(interrupted(&names).is_some())
    }

    fn awaiting_repair(&self) -> Vec<Arc<Quarantined>> {
        let mut quarantined = self.quarantined.read().clone();
        quarantined.retain(|it| it.awaits_repair(self));
        quarantined
    }

    /// What the quarantined stores can supply, or `None` if no repair is under way.
    pub fn salvageable(&self) -> Option<Salvageable> {
        let quarantined = self.awaiting_repair();
        let stores = || quarantined.iter().flat_map(|it| &it.store);
        (!quarantined.is_empty()).then(|| Salvageable {
            sealed: Height(stores().map(|it| it.first_unsealed().0 - 1).max().unwrap_or(0)),
            snapshot: stores().filter_map(|it| it.snapshot_height()).max().unwrap_or_default(),
        })
    }

    /// The newest decision that can be read from each quarantined store. A block that was executed
    /// and not yet sealed can be shown to be final in no other way.
    pub fn quarantined_decisions(&self) -> Vec<Bytes> {
        let newest = |old: &Arc<Self>| {
            let heights = (old.oldest().0..=old.committed().0).rev().take(DECISIONS_TRIED);
            heights
                .filter_map(|it| old.decision(Height(it)).ok()?.found())
                .find(|it| !it.is_empty())
        };
        self.awaiting_repair().iter().flat_map(|it| &it.store).filter_map(newest).collect()
    }

    /// Copies the unsealed blocks from the quarantined stores. The replica may have voted for them,
    /// and they cannot be fetched by height.
    pub(crate) fn recover_unsealed_blocks(&self) -> Result<()> {
        for old in self.awaiting_repair().iter().flat_map(|it| &it.store) {
            self.persist_blocks(&old.blocks.intact_above(self.committed()))?;
        }
        Ok(())
    }

    /// Removes what this store no longer needs of the older ones, and returns whether that completed
    /// a repair. Call it only once the replica has caught up with its ledger, and has backfilled.
    pub fn discard_replaced(&self, now_ms: u64) -> Result<bool> {
        let was_repairing = self.salvageable().is_some();
        let quarantined = self.quarantined.read().clone();
        let horizon_ms = self.horizon_ms(now_ms.saturating_sub(self.extra_retention_ms()));
        for old in quarantined {
            if old.store.as_ref().is_none_or(|it| self.first_unsealed() > it.committed()) {
                old.discard(self, horizon_ms)?;
            }
        }
        self.discard_earlier(horizon_ms)?;
        Ok(was_repairing && self.salvageable().is_none())
    }
}
