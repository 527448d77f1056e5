//! Notices that the ledger has forked and shows another branch, and finds the credits that this undoes.
//!
//! Such an archive reads and serves nothing more. It stops once its webhooks have withdrawn those credits.

use std::time::SystemTime;

use tidewater_connector::LedgerError;
use tidewater_ledger_client::{Error as ClientError, WholeBlock};
use tidewater_protocol::{Header, Height};

use crate::Error;
use crate::context::Archive;
use crate::inbound::goes_back;
use crate::polling::first_that_holds;
use crate::store::{Abandoned, Cursor, Store};

/// Fails if the ledger's `tip` is no higher than the archive's `last` block, and is another.
pub fn check_tip(last: &Header, tip: &Header) -> Result<(), Error> {
    if tip.height > last.height || tip.digest() == last.digest() {
        Ok(())
    } else if tip.height == last.height || tip.era > last.era {
        Err(Error::Diverged(last.height))
    } else {
        Err(LedgerError::Unavailable("its newest block is before the archive's".into()).into())
    }
}

/// Whether `header` is at the height after `previous`, and is the child of another block.
pub fn has_other_parent(previous: &Header, header: &Header) -> bool {
    header.height == previous.height.next() && header.parent != previous.digest()
}

/// Fails if the ledger no longer has the archive's `last` block. This is for a next block that is not
/// at the next height, and so names another parent in any case. Returns the height of `last` if the
/// ledger, which has pruned its blocks before `kept_from`, has nothing left to compare.
pub async fn check_still_final(
    archive: &Archive,
    last: &Header,
    kept_from: Height,
) -> Result<Option<Height>, Error> {
    match archive.client.header_at(last.ledger, last.height).await {
        Ok(found) if found.header().digest() == last.digest() => return Ok(None),
        Ok(_) => return Err(Error::Diverged(last.height)),
        // An agent soon forgets an idle block, and keeps one that has applied something.
        Err(ClientError::Ledger(LedgerError::Pruned)) => {}
        Err(error) => return Err(error.into()),
    }
    if is_undone(archive, u64::MAX).await? {
        return Err(Error::Diverged(last.height));
    }
    let applying = archive.store.blocking(|it| it.reader().applying_header(u64::MAX)).await?;
    Ok((applying.map_or(last.height, |it| it.height) < kept_from).then_some(last.height))
}

/// Fails if the ledger was recovered between `last` and any `later` header, and the archive has a block
/// that it could not compare. A recovery does not say where its branch began, so it may have abandoned that.
pub fn check_recovery<'a>(
    uncompared: Option<Height>,
    last: Option<&Header>,
    mut later: impl Iterator<Item = &'a Header>,
) -> Result<(), Error> {
    let is_recovered = last.is_some_and(|last| later.any(|it| it.era > last.era));
    uncompared.filter(|_| is_recovered).map_or(Ok(()), |it| Err(Error::Uncompared(it)))
}

/// Records for good that the ledger has abandoned the archive's block at `height`, and tells the webhooks.
pub async fn abandon(archive: &Archive, height: Height) -> Result<(), Error> {
    let rows = archive.cursor.borrow().rows;
    let first_row = first_that_holds(0, rows, async |it| is_undone(archive, it).await).await?;
    let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let write = move |store: &Store, cursor: &mut Cursor| {
        // Rows that were recovered meanwhile are from pruned blocks, which count as kept.
        let first_row = if first_row == rows { cursor.rows } else { first_row };
        cursor.abandoned = Some(Abandoned { height, first_row, time_ms });
        store.set_cursor(cursor)
    };
    archive.change(write).await
}

/// Whether the last inbound row up to `position` is from a block that the ledger's branch lacks. A block
/// that the ledger has pruned counts as kept.
async fn is_undone(archive: &Archive, position: u64) -> Result<bool, Error> {
    let Archive { network, client, store, .. } = archive;
    let own = store.blocking(move |it| it.reader().applying_header(position)).await?;
    let Some(own @ Header { ledger, height, .. }) = &own else { return Ok(false) };
    let tip = client.newest(*ledger).await?;
    if tip.header().height < *height {
        return (tip.header().era > own.era).then_some(true).ok_or(LedgerError::NotYet.into());
    }
    // An agent passes over a height at which its branch was idle. One sealer's word for that is too little.
    let is_sole = network.replica_contacts(*ledger).len() == 1;
    let conflicts = |it: &WholeBlock| match it.header() {
        same if same.height == *height => same.digest() != own.digest(),
        later => (is_sole && it.kept_from <= *height) || goes_back(own, later, &it.block.entries),
    };
    // The replicas may be on different branches, so one that agrees is no answer: the others are asked.
    match client.whole_blocks(*ledger, *height..=*height, |it| it.iter().any(conflicts)).await {
        Err(ClientError::Ledger(LedgerError::Pruned)) => Ok(false),
        read => Ok(read.map(|_| true)?),
    }
}
