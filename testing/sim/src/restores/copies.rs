//! A ledger's backups, its journals or mirrors, and the faults that lose them or roll them back.
//!
//! A reference ledger's mirror is modelled as a journal of its blocks, with the same marks beside it.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tidewater_protocol::{Height, LedgerId};

use super::history::Block;
use super::ledger::Store;
use super::network::{LEDGERS, Network};
use super::owner;

/// The files on the disk of an agent, or beside a replica's key.
#[derive(Clone, Default)]
pub struct Disk {
    /// By height.
    pub journal: BTreeMap<u64, Arc<Block>>,
    pub last_signed: Option<Arc<Block>>,
    /// Whether `last_signed` was put back from a backup, which its seal shows.
    pub is_copy: bool,
    pub mark: Height,
    /// Whether the whole disk was rolled back, with its mark. Nothing on it shows that.
    pub is_rolled_back: bool,
}

#[derive(Default)]
pub struct Copies {
    pub disk: Disk,
    /// The journal of a standby on another machine. It lacks what was signed while that was away.
    pub standby: BTreeMap<u64, Arc<Block>>,
    pub is_standby_away: bool,
    pub has_word: bool,
    pub backups: Vec<(Store, Disk)>,
    /// What the ledger had when it last ran, for an owner who finds a newer copy after all.
    pub newest: Option<(Store, Disk)>,
}

impl Copies {
    /// Appends the blocks that are about to be signed.
    pub fn record(&mut self, chain: &[Arc<Block>]) {
        let Some(newest) = chain.last() else { return };
        let known = self.disk.journal.last_key_value().map_or(chain.len() as u64 - 1, |it| *it.0);
        for block in chain.iter().skip(known as usize) {
            self.disk.journal.insert(block.header.height.0, block.clone());
            self.standby
                .extend((!self.is_standby_away).then(|| (block.header.height.0, block.clone())));
        }
        let (journal, last_signed) = (std::mem::take(&mut self.disk.journal), Some(newest.clone()));
        self.disk = Disk { journal, last_signed, mark: newest.header.height, ..Disk::default() };
        (self.has_word, self.newest) = (false, None);
    }

    /// Each journal's copy of a block.
    pub fn of_block(&self, height: u64) -> Vec<Arc<Block>> {
        [&self.disk.journal, &self.standby]
            .iter()
            .filter_map(|it| it.get(&height))
            .cloned()
            .collect()
    }
}

pub fn back_up(net: &mut Network, id: LedgerId) {
    net.note("backups", (id, net[id].chain.len()));
    let (backup, is_away) = ((net[id].store(), net[id].copies.disk.clone()), net.rng.percent(40));
    net[id].copies.backups.push(backup);
    net[id].copies.is_standby_away = is_away;
}

/// The owner prunes the journals up to one backup, and carelessly keeps the older backups.
pub fn prune_journal(net: &mut Network, id: LedgerId) {
    let height = net.rng.any(&net[id].copies.backups).map_or(0, |it| it.0.chain.len() as u64);
    let Copies { disk, standby, .. } = &mut net[id].copies;
    for journal in [&mut disk.journal, standby] {
        let newest = journal.last_key_value().map_or(0, |it| *it.0);
        journal.retain(|it, _| *it > height || *it == newest);
    }
    net.note("prunings of a journal", (id, height));
}

/// Kills the ledger. An agent may have committed a step that it has not signed.
pub fn crash(net: &mut Network, id: LedgerId) -> Result<()> {
    if net[id].is_up && net[id].is_database() && net.rng.percent(50) {
        net.commit(id)?;
        net.note("crashes between a commit and its signature", id);
    }
    let store = net[id].store();
    net[id].open(store)?;
    net[id].with_database(|it| it.is_checked = false);
    net.note("crashes", id);
    Ok(())
}

/// Moves the stopped network with every file, perhaps after a power cut. No ledger has lost anything, so each
/// must go on, although the validators now count as having lost their logs.
pub fn move_network(net: &mut Network) -> Result<()> {
    if net.has_forked || LEDGERS.iter().any(|it| !net[*it].is_up) {
        return Ok(());
    }
    let is_cut = net.rng.percent(50);
    for id in LEDGERS {
        crash(net, id)?;
        let (behind, has_lost_mark) = (net.rng.within(0..5) as usize, net.rng.percent(50));
        let disk = &mut net[id].copies.disk;
        disk.is_copy = true;
        if is_cut {
            // `last_signed` is not synced, and the mark's sync ends before the next step.
            disk.last_signed = disk.journal.values().rev().take(behind + 1).next_back().cloned();
            disk.mark.0 -= u64::from(has_lost_mark && disk.mark.0 > 1);
        }
    }
    net.validators.copy_logs();
    net.note(if is_cut { "moves after a power cut" } else { "moves" }, ());
    for id in LEDGERS {
        owner::start(net, id, true)?;
        ensure!(!net[id].is_up, "ledger {id} takes a copy of its files for the last one, unasked");
        owner::vouch(net, id);
        owner::start(net, id, true)?;
        ensure!(net[id].is_up, "a move has ended ledger {id}");
    }
    Ok(())
}

/// Replaces the store with a backup, and often harms the other copies too.
pub fn lose(net: &mut Network, id: LedgerId) -> Result<()> {
    crash(net, id)?;
    if net[id].copies.newest.is_none() {
        net[id].copies.newest = Some((net[id].store(), net[id].copies.disk.clone()));
    }
    // A backup that was made a moment ago lacks only blocks that no validator may have seen.
    let backups = &net[id].copies.backups;
    let backup = if net.rng.percent(50) { backups.last() } else { net.rng.any(backups) };
    let (store, old) = backup.expect("the first backup stays").clone();
    let (mut disk, height) = (net[id].copies.disk.clone(), store.chain.len() as u64);
    let event = match net.rng.within(0..12) {
        0..6 => "losses of a store alone",
        6 => {
            let damaged = net.rng.within(height + 1..disk.mark.0.max(height) + 2);
            disk.journal.remove(&damaged);
            "losses with a damaged journal"
        }
        7 => {
            disk.journal = old.journal;
            "losses with a journal that was rolled back"
        }
        8 => {
            // The backup has no mark, or an older one, or the disk still has its own. One with its own mark
            // has the bytes of a move, so it is a rollback.
            let older = Height(old.mark.0.saturating_sub(2));
            let mark = net.rng.one_of([Height(0), older, disk.mark, old.mark]);
            disk = Disk { is_copy: true, is_rolled_back: mark == old.mark, mark, ..old };
            "losses with files from a backup"
        }
        9 => {
            disk = Disk { is_rolled_back: true, ..old };
            "rollbacks of a whole disk"
        }
        _ => {
            disk = Disk::default();
            "losses of a whole disk"
        }
    };
    net.note(event, (id, height, net[id].history.height()));
    if net.rng.percent(50) {
        net[id].copies.standby.clear();
    }
    (net[id].copies.disk, net[id].copies.has_word) = (disk, false);
    net[id].open(store)?;
    // A snapshot of a server's memory keeps its gate open.
    let is_resumed = net.rng.percent(20);
    net[id].with_database(|it| it.is_checked &= is_resumed);
    let kind = if net[id].is_database() {
        "restores of a database"
    } else {
        "restores of a reference ledger"
    };
    net.note(kind, id);
    Ok(())
}
