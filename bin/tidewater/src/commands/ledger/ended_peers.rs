//! What stands in for the peers that have ended too: their copies, and the files of earlier successions.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_deploy::NetworkDir;
use tidewater_governance::succession::{EarlierSuccession, Peer};
use tidewater_protocol::{Committee, LedgerId};

use super::copy::LedgerCopy;
use super::succession_file;
use crate::names;

#[derive(clap::Args)]
pub struct EndedPeersArgs {
    /// The copy of another ledger that has ended too. Its succession must use the same two copies
    #[arg(long, value_name = "LEDGER=PLACE")]
    peer_copy: Vec<String>,
    /// This ledger's extract from the succession of a peer that ended before it
    #[arg(long, value_name = "FILE")]
    peer_file: Vec<PathBuf>,
    /// Ledgers that are gone and have left no copy. The position with each is taken from --copy
    #[arg(long, value_name = "LEDGERS", num_args = 1..)]
    without: Vec<String>,
}

pub struct EndedPeers {
    ended: LedgerId,
    pub copies: BTreeMap<LedgerId, LedgerCopy>,
    files: BTreeMap<LedgerId, EarlierSuccession>,
    without: BTreeSet<LedgerId>,
}

impl EndedPeersArgs {
    /// Opens what was given for the peers of `ended`.
    pub async fn open(&self, dir: &NetworkDir, ended: LedgerId) -> Result<EndedPeers> {
        let (register, mut copies, mut files) =
            (dir.network().register(), BTreeMap::new(), BTreeMap::new());
        for text in &self.peer_copy {
            let (peer, place) =
                text.split_once('=').context("write --peer-copy as LEDGER=PLACE")?;
            let peer = register.parse_ledger(peer)?;
            ensure!(peer != ended, "--peer-copy names another ledger's copy");
            copies.insert(peer, LedgerCopy::open(dir, peer, place).await?);
        }
        for path in &self.peer_file {
            let ((file, _), place) = (succession_file::read(path)?, path.display());
            ensure!(file.network == dir.network().id(), "{place} is of another network");
            let (name, peer) = (&file.ended, register.parse_ledger(&file.ended)?);
            if let Some(height) = copies.get(&peer).map(|it| it.host().header().height) {
                ensure!(
                    height == file.height,
                    "{name} was succeeded from a copy of height {}, and the given one has height {height}. Give that copy, or no --peer-copy",
                    file.height
                );
            }
            let earlier = EarlierSuccession::new(&file, ended, register);
            let earlier = earlier.with_context(|| format!("cannot use {place}"))?;
            ensure!(files.insert(peer, earlier).is_none(), "give one --peer-file for {name}");
        }
        let without = self.without.iter().map(|it| register.parse_ledger(it));
        Ok(EndedPeers { ended, copies, files, without: without.collect::<Result<_, _>>()? })
    }
}

impl EndedPeers {
    /// The peers that are not to be asked.
    pub fn ids(&self) -> BTreeSet<LedgerId> {
        self.copies.keys().chain(self.files.keys()).chain(&self.without).copied().collect()
    }

    /// Reads each peer's records of its lanes with the ledger of `copy`.
    pub async fn read(
        mut self,
        copy: &LedgerCopy,
        committees: &[Committee],
    ) -> Result<BTreeMap<LedgerId, Peer>> {
        let mut peers = BTreeMap::new();
        for (&peer, its_copy) in &self.copies {
            let records =
                its_copy.stand_in(self.ended, &copy.bare_lane_end(peer), committees).await?;
            let (state, file) = (its_copy.host().relay_state(), self.files.remove(&peer));
            // A peer that has drained its lanes and left has nothing in flight, and so needed no succession.
            let has_left = state.is_closed(self.ended) && state.listed(self.ended).is_none();
            // Its successor has opened with what this ledger knew at the time, which neither copy shows.
            ensure!(
                file.is_some() || has_left || !has_ended_first(peer, self.ended, committees),
                "{} was marked as gone before {ended}, so its succession comes first. Add its extract, as `--peer-file FOLDER/for-{ended}.json`",
                names::ledger(peer),
                ended = names::ledger(self.ended)
            );
            peers.insert(
                peer,
                match file {
                    Some(file) => Peer::Succeeded(Some(records), file),
                    None => Peer::Ended(records),
                },
            );
        }
        peers.extend(self.files.into_iter().map(|(id, file)| (id, Peer::Succeeded(None, file))));
        Ok(peers)
    }
}

/// Whether one of the `committees` has marked `peer` as gone, and not yet the ledger that has `ended`.
fn has_ended_first(peer: LedgerId, ended: LedgerId, committees: &[Committee]) -> bool {
    committees.iter().any(|it| it.is_gone(peer) && !it.is_gone(ended))
}
