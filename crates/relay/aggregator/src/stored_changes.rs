//! The file beside the network file in which processes keep the committee changes that they have
//! verified.
//!
//! The network file names only the founders. Once all of those have gone, ledgers and validators
//! alike, only this file leads to the nodes of today. It is not trusted: a reader verifies each change
//! along its own chain, so the file may be copied from anybody.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
};

use tidewater_net::{Network, checksummed_file, durable_file};
use tidewater_protocol::{Bytes, CommitteeChange, Decode, Digest, Encode, Epoch};
use tokio::task::spawn_blocking;

use crate::CommitteeChain;

const VERSION: u16 = 1;

/// Each encoded change and the committee that it seats, by the epoch and the committee that it ends. So
/// the chains of several trust anchors share one file.
type Changes = BTreeMap<(Epoch, Digest), (Digest, Bytes)>;

/// Returns `chain`, extended by the stored changes that continue it.
pub(crate) async fn extend(network: &Network, chain: &CommitteeChain) -> CommitteeChain {
    let Some(path) = network.changes_path() else { return chain.clone() };
    extend_from(path, chain).await
}

/// Like [`extend`], with the changes in the file at `path`.
pub(crate) async fn extend_from(path: PathBuf, chain: &CommitteeChain) -> CommitteeChain {
    let mut longer = chain.clone();
    let work = spawn_blocking(move || {
        if let Err(error) = read_into(&path, &mut longer) {
            tracing::warn!(%error, file = %path.display(), "the stored changes are ignored");
        }
        longer
    });
    work.await.unwrap_or_else(|_| chain.clone())
}

/// Adds the changes of `chain` to the file. A failure is no error, since the folder may be read-only.
pub(crate) async fn save(network: &Network, chain: &CommitteeChain) {
    let Some(path) = network.changes_path().filter(|_| !chain.changes().is_empty()) else { return };
    let chain = chain.clone();
    if let Ok(Err(error)) = spawn_blocking(move || write(&path, &chain)).await {
        tracing::debug!(%error, "the changes of committee are not stored");
    }
}

fn read(path: &Path) -> io::Result<Changes> {
    Ok(checksummed_file::read(path, VERSION)?.unwrap_or_default())
}

fn read_into(path: &Path, chain: &mut CommitteeChain) -> io::Result<()> {
    let mut stored = read(path)?;
    while let Some((_, bytes)) = stored.remove(&(chain.epoch(), chain.current().digest())) {
        let change = CommitteeChange::from_bytes(bytes).map_err(io::Error::other)?;
        chain.extend(&change).map_err(io::Error::other)?;
    }
    Ok(())
}

pub(crate) fn write(path: &Path, chain: &CommitteeChain) -> io::Result<()> {
    let (mut stored, mut has_grown) = (read(path)?, false);
    for applied in chain.changes() {
        let ended = (applied.proposal.epoch, applied.proposal.current);
        let seated = applied.committee.digest();
        if stored.get(&ended).is_none_or(|(known, _)| *known != seated) {
            stored.insert(ended, (seated, applied.change.to_bytes()));
            has_grown = true;
        }
    }
    if !has_grown {
        return Ok(());
    }
    durable_file::create_public(path, &checksummed_file::encode(VERSION, &stored))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_protocol::{LedgerId, testing};

    use super::*;

    /// A network's first committee, and its chain after a change of nothing, a join and another such change.
    fn chains() -> (CommitteeChain, CommitteeChain) {
        let net = testing::Testnet::new(4, 2);
        let first = CommitteeChain::from_genesis(&Arc::new(net.genesis.clone()));
        let joined = testing::adding(first.current(), &[testing::ledger_info(LedgerId(2))], &[]);
        let mut chain = first.clone();
        for next in [first.current(), &joined, &joined] {
            assert_eq!(chain.extend(&net.change(chain.epoch(), chain.current(), next)), Ok(true));
        }
        (first, chain)
    }

    #[test]
    fn a_search_keeps_no_change_after_the_last_admission() {
        let (first, chain) = chains();
        let found = chain.through_admissions_after(&first).unwrap();
        assert_eq!((found.epoch(), found.ledger_count()), (Epoch(2), 3));
        assert!(chain.through_admissions_after(&found).is_none());
    }

    #[test]
    fn a_shorter_chain_takes_nothing_out_of_the_file() {
        let (folder, (first, chain)) = (tempfile::tempdir().unwrap(), chains());
        let (path, mut loaded) = (folder.path().join("changes"), first.clone());
        write(&path, &chain).unwrap();
        write(&path, &chain.through_admissions_after(&first).unwrap()).unwrap();
        read_into(&path, &mut loaded).unwrap();
        assert_eq!(loaded.changes(), chain.changes());
    }

    #[test]
    fn a_stored_change_that_its_committee_did_not_decide_is_refused() {
        let (folder, (mut first, chain)) = (tempfile::tempdir().unwrap(), chains());
        let mut forged = chain.changes()[1].change.clone();
        forged.proposal.epoch = Epoch(0);
        let entry = ((Epoch(0), first.current().digest()), (Digest::default(), forged.to_bytes()));
        let path = folder.path().join("changes");
        std::fs::write(&path, checksummed_file::encode(VERSION, &Changes::from([entry]))).unwrap();
        assert!(read_into(&path, &mut first).is_err() && first.changes().is_empty());
    }
}
