//! The rule that each reference ledger has two failure domains.
//!
//! A quorum has stored each final block, so any f + 1 current copies show that none is lost. A ledger
//! must keep so many after the loss of any one host with its data volume. A mirror is on a volume that
//! outlives its host, so it counts as a copy elsewhere.

use std::collections::BTreeMap;

use tidewater_protocol::quorum;

/// What the loss of one host would leave of a ledger, if that is too little.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the loss of {host}, or of its data volume, would leave {left} of its {replicas} replicas' stores, \
     and it needs {needed} to go on"
)]
pub struct TooFewCopies {
    host: String,
    replicas: usize,
    left: usize,
    needed: usize,
}

/// Checks a ledger of so many `replicas`. `unmirrored` has the host of each one that is known to
/// have no mirror.
pub fn check_failure_domains<'a>(
    replicas: usize,
    unmirrored: impl IntoIterator<Item = &'a str>,
) -> Result<(), TooFewCopies> {
    let mut losses = BTreeMap::<_, usize>::new();
    unmirrored.into_iter().for_each(|host| *losses.entry(host).or_default() += 1);
    let Some((host, lost)) = losses.into_iter().max_by_key(|(_, lost)| *lost) else {
        return Ok(());
    };
    let (left, needed) = (replicas.saturating_sub(lost), replicas + 1 - quorum(replicas));
    match left >= needed {
        true => Ok(()),
        false => Err(TooFewCopies { host: host.into(), replicas, left, needed }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_loss_of_any_host_must_leave_one_more_copy_than_the_ledger_tolerates_faults() {
        let passes = |replicas, hosts: &str| {
            check_failure_domains(replicas, hosts.split_whitespace()).is_ok()
        };
        assert!(passes(4, "a b c d") && passes(4, "a a b b") && passes(7, "a a a a b b b"));
        assert!(!passes(4, "a a a b") && !passes(1, "a") && !passes(7, "a a a a a b b"));
        // The replicas that are left out have mirrors.
        assert!(passes(1, "") && passes(4, "a a") && !passes(4, "a a a"));
    }
}
