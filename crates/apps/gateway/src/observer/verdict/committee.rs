//! Findings about the validators: how many vote, and how many more the network can lose.

use tidewater_protocol::faults;

use super::{Finding, Names, Severity, line};
use crate::{Health, LedgerHealth, OutgoingCommittee, abridged};

/// How many more validators can be lost before some lane stands still.
pub fn least_margin(health: &Health) -> i64 {
    let present = health.source_margins.iter().zip(&health.ledgers).filter(|(_, it)| !it.gone);
    present.map(|(margin, _)| *margin).fold(health.committee_margin, i64::min)
}

pub fn findings(health: &Health, names: Names) -> Vec<Finding> {
    let Health { validators, quorum, source_margins, outgoing, ledgers, .. } = health;
    let source_margin = |it: &LedgerHealth| source_margins[usize::from(it.ledger)];
    let voters = |it: &LedgerHealth| quorum.saturating_add_signed(source_margin(it) as isize);
    // A ledger can show its blocks to at most f validators by itself, so that is not the committee's fault.
    let is_unwitnessed = |it: &LedgerHealth| {
        voters(it) <= faults(validators.len()) && source_margin(it) < health.committee_margin
    };
    let (unwitnessed, ledgers): (Vec<_>, Vec<_>) =
        ledgers.iter().filter(|it| !it.gone).cloned().partition(is_unwitnessed);
    let margin = ledgers.iter().map(source_margin).fold(health.committee_margin, i64::min);
    let (voting, all) = (ledgers.iter().map(voters).min().unwrap_or(0), validators.len());
    let stalled =
        Vec::from_iter(ledgers.iter().filter(|it| voters(it) < *quorum).map(|it| &it.name));
    let margin_text = match margin {
        1.. => format!("the network can lose {margin} more"),
        0 => "the network can lose no more".to_owned(),
        _ if voting >= *quorum => "an outgoing committee has lost its quorum".to_owned(),
        _ if stalled.len() < ledgers.len() => {
            format!(
                "the lanes from {} are stalled until {} more can vote",
                abridged(stalled),
                -margin
            )
        }
        _ => format!("every lane is stalled until {} more can vote", -margin),
    };
    let silent = validators.iter().filter(|it| it.lag_ms.is_none()).map(|it| &it.name);
    let behind = validators.iter().filter(|it| !it.voting).filter_map(|it| {
        let on = it.stuck_on.map(|ledger| format!(", on ledger {} only", names.ledger(ledger)));
        Some(format!("{} ({} s{})", it.name, it.lag_ms? / 1000, on.unwrap_or_default()))
    });
    let count =
        format!("{voting} of {all} validators are voting, and {quorum} must: {margin_text}.");
    let lists = [line("Silent", silent), line("Behind", behind)];
    let outgoing = outgoing.iter().map(|OutgoingCommittee { epoch, ledgers, margin, silent }| {
        let state = match margin {
            0.. => format!("can lose {margin} more"),
            _ => format!("their lanes are stalled until {} more can vote", -margin),
        };
        format!(
            "The committee of epoch {epoch} has yet to hand over ledger {}, and {state}. Its silent members: {}.",
            abridged(ledgers.iter().map(|it| names.ledger(*it))),
            abridged(silent)
        )
    });
    let severity = match margin {
        ..0 => Severity::Failure,
        _ => Severity::Note,
    };
    let absences = lists.into_iter().flatten().chain(outgoing);
    let unwitnessed = line(
        "Ledgers whose lanes are stalled, since they hide their blocks from the validators or cannot be reached",
        unwitnessed.iter().map(|it| &it.name),
    );
    [severity.of([count]), Severity::Failure.of(unwitnessed), Severity::Warning.of(absences)]
        .concat()
}
