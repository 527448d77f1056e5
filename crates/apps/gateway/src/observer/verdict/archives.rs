//! Findings about the archives. No payment waits for one, but a ledger prunes without waiting for it.

use super::{Names, line};
use crate::{ArchiveHealth, Health};

/// An archive that has not had all of its ledger's blocks for this long is behind.
const BEHIND_MS: u64 = 30_000;

/// What keeps an archive from storing or posting, and what one lacks.
pub fn problems(health: &Health, names: Names) -> Vec<String> {
    // No archive is blamed for a ledger that does not answer.
    let is_live = |ledger: u16| health.ledgers.get(usize::from(ledger)).is_some_and(|it| it.live);
    let list = |heading, holds: &dyn Fn(&ArchiveHealth) -> bool| {
        line(
            heading,
            health.archives.iter().filter(|it| holds(it)).map(|it| names.ledger(it.ledger)),
        )
    };
    let lines = [
        list("These ledgers' archives do not answer, and miss what is pruned meanwhile", &|it| {
            !it.live
        }),
        list(
            "These ledgers' archives store nothing, since their disks have less than `min_free_bytes`",
            &|it| it.disk_short,
        ),
        list("These ledgers' archives are behind, and their logs say why", &|it| {
            it.lag_ms >= BEHIND_MS && !it.disk_short && is_live(it.ledger)
        }),
        list(
            "These ledgers' archives cannot read another ledger's receipts, and their logs say why",
            &|it| it.unread_ledgers.iter().any(|peer| is_live(*peer)),
        ),
        list("These ledgers' archives have gaps, which their statements list", &|it| it.gaps > 0),
        list("These ledgers' archives have a failing webhook, and their logs say why", &|it| {
            it.failing_webhooks > 0
        }),
    ];
    lines.into_iter().flatten().collect()
}
