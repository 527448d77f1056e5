//! Fills the archive's gaps from the other copies of their records (docs/operating/archive.md, "Gaps").
//!
//! A gap is stored and shown at once, so the readers never wait for this task. It asks for as long as a gap
//! remains: the other end's archive and the lane's destination in `applied`, and the archive's own ledger
//! in `settled`. None of them is trusted, and a recovered message gets a new position, so no cursor misses it.

mod applied;
mod settled;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use self::applied::Holder;
pub use self::settled::read_settled;
use crate::context::Archive;
use crate::{Error, Gap, Missing};

/// The pause between two rounds begins at the first of these, and doubles up to the second.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// How many lanes' gaps are asked for at once.
const CONCURRENT_LANES: usize = 8;

pub async fn follow(archive: &Archive) -> Result<Infallible, Error> {
    let mut pause = FIRST_PAUSE;
    loop {
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for gap in read_gaps(archive).await? {
            lanes.entry(gap.lane).or_default().push(gap);
        }
        let fills = lanes.into_values().map(async |gaps| {
            for gap in gaps {
                fill(archive, &gap).await?;
            }
            Ok::<_, Error>(())
        });
        stream::iter(fills).buffer_unordered(CONCURRENT_LANES).try_collect::<()>().await?;
        unless_refused(archive.committees.find_missing().await)?;
        read_gaps(archive).await?;
        pause = match timeout(pause, archive.new_gap.notified()).await {
            Ok(()) => FIRST_PAUSE,
            Err(_) => LONGEST_PAUSE.min(2 * pause),
        };
    }
}

/// Returns every gap, and updates their count.
async fn read_gaps(archive: &Archive) -> Result<Vec<Gap>, Error> {
    let gaps: Vec<_> = archive.store.blocking(|it| it.reader().gaps().collect()).await?;
    archive.monitor.gaps.set(gaps.len() as i64);
    Ok(gaps)
}

/// Asks each copy in turn for what is left of `gap`. Those that prove more come first.
async fn fill(archive: &Archive, gap: &Gap) -> Result<(), Error> {
    // Only the pruned blocks themselves had those times.
    if gap.missing == Missing::Times {
        return Ok(());
    }
    for holder in [Holder::PeersArchive, Holder::Destination] {
        for rest in rest_of(archive, gap).await? {
            unless_refused(applied::fill(archive, &rest, holder).await)?;
        }
    }
    if gap.missing == Missing::Outcomes {
        for rest in rest_of(archive, gap).await? {
            unless_refused(read_settled(archive, rest.lane, rest.sequences).await)?;
        }
    }
    Ok(())
}

async fn rest_of(archive: &Archive, gap: &Gap) -> Result<Vec<Gap>, Error> {
    let gap = gap.clone();
    archive.store.blocking(move |it| it.reader().gaps_within(&gap)).await
}

/// Passes over a failure that a later round may not meet.
pub fn unless_refused(asked: Result<(), Error>) -> Result<(), Error> {
    match asked {
        Err(error @ (Error::Ledger(_) | Error::DiskFull(_))) => {
            tracing::debug!(%error, "a copy does not fill a gap");
            Ok(())
        }
        asked => asked,
    }
}
