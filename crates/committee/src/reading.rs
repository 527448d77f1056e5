//! Brings a [`Roster`] up to date from its source, without holding up the caller's thread.

use tidewater_wire::{Source, Unanswered};

use crate::Roster;

/// `roster`, continued by the handovers that `source` has now.
pub async fn read_roster(mut roster: Roster, source: &dyn Source) -> Result<Roster, Unanswered> {
    let handovers = source.handovers(roster.settled()).await?;
    let update = tokio::task::spawn_blocking(move || {
        roster.update(handovers);
        roster
    });
    update.await.map_err(|error| Unanswered::Unavailable(error.to_string()))
}
