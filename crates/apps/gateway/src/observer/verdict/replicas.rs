//! Findings that rest on the word of single replicas.

use super::{Names, line};
use crate::{Health, LedgerHealth, ReplicaCondition, abridged};

/// What to do about a ledger that lacks blocks.
const WITHOUT_BLOCKS: &str = "Find a newer copy, and start it from that. If there is none, end the \
    ledger: see `tidewater ledger succeed --help`.";
/// What to do about one that may lack some, if the validators cannot tell either.
const WITHOUT_LOGS: &str = "No quorum of validators has answered from its own logs of votes, so no \
    operator's word counts. Start the validators that are down, with their own data. If that is \
    lost too, end the ledger: see `tidewater ledger succeed --help`. If no ledger can start, these \
    backups can only found a new network, with `tidewater init`.";

/// Conditions that single replicas report. They are unverified, so they may explain a failure but
/// never count as one.
pub fn conditions(Health { conditions, ledgers, .. }: &Health, names: Names) -> Vec<String> {
    let replicas = |holds: fn(&ReplicaCondition) -> bool| {
        conditions.iter().filter(move |it| holds(it)).map(|it| &it.name)
    };
    let restored = ledgers.iter().filter(|it| !it.live).filter_map(|LedgerHealth { ledger, .. }| {
        let own = conditions.iter().filter(|it| it.ledger == *ledger);
        let lacks = own.filter_map(|it| Some((!it.lost_by_certificate, it.lost_height?, it.height)));
        let (has_header, lost, held) = lacks.max()?;
        let doubt = if has_header {
            ""
        } else {
            " Only a certificate that another ledger has accepted shows this. If no backup was restored \
             and no disk was lost, it is forged: start the ledger once with `skip_validator_checks = true`."
        };
        let ledger = names.ledger(*ledger);
        Some(format!(
            "Ledger {ledger} was restored from an old backup, or wiped, and refuses to sign: it made \
             height {lost} final, and its data ends at {held}. {WITHOUT_BLOCKS}{doubt}"
        ))
    });
    let unproven = ledgers.iter().filter(|it| !it.live).filter_map(|LedgerHealth { ledger, .. }| {
        let waiting = conditions.iter().filter(|it| it.ledger == *ledger && it.unproven);
        let (has_agent, is_barred) = (names.has_agent(*ledger), waiting.clone().all(|it| it.word_is_barred));
        let (held, ledger) = (waiting.map(|it| it.height).max()?, names.ledger(*ledger));
        if has_agent && !is_barred {
            return Some(format!(
                "Ledger {ledger} refuses to sign: its data ends at {held}, and its agent cannot tell what it last signed. \
                 If its store is current, `health` on the agent's host shows how to say so. If the store was restored, \
                 bring it forward: see `tidewater agent replay --help`."
            ));
        }
        let advice = match is_barred {
            true => WITHOUT_LOGS.into(),
            false => format!(
                "If this is surely its newest data, say so with `tidewater vouch --ledger {ledger}`. \
                 Otherwise it may lack confirmed blocks. {WITHOUT_BLOCKS}"
            ),
        };
        if has_agent {
            return Some(format!(
                "Ledger {ledger} refuses to sign: its data ends at {held}, and its agent cannot tell what it last signed. {advice}"
            ));
        }
        Some(format!(
            "Ledger {ledger} was restored from an old backup, or has lost most of its disks, and refuses to sign: \
             its data ends at {held}, and too few replicas have their own data to show that no later block was final. \
             Start those that are down. {advice}"
        ))
    });
    let without_witnesses = ledgers.iter().filter_map(|LedgerHealth { ledger, .. }| {
        let waiting = conditions.iter().find(|it| it.ledger == *ledger && !it.awaits_ledgers.is_empty())?;
        let silent = abridged(waiting.awaits_ledgers.iter().map(|it| names.ledger(*it)));
        Some(format!(
            "Ledger {} cannot tell whether its data is current: too many validators have lost their votes, and \
             these ledgers have not said what they accepted from it: {silent}. Start them, or the validators \
             that are down. Only if they are gone for good, and this ledger's data is surely its newest, \
             start it once with `skip_validator_checks = true`.",
            names.ledger(*ledger)
        ))
    });
    let without_votes = conditions.iter().filter(|it| it.awaits_operator).map(|it| {
        format!(
            "{} has lost its log of votes, and waits for the other replicas to decide a block without it. \
             Start those that are down. Only if one is gone for good or faulty, run \
             `tidewater replica --config {}.toml --vote-without-log` in its host's directory: blocks that \
             only the missing replica holds may then be lost. For a faulty one that still answers, add \
             `--faulty` and its number.",
            it.name,
            it.name.replace('/', "-")
        )
    });
    let without_blocks = ledgers.iter().filter(|it| !it.live).filter_map(|LedgerHealth { ledger, .. }| {
        let lacking = conditions.iter().filter(|it| it.ledger == *ledger && it.lacks_voted_block);
        let lacking = Some(abridged(lacking.map(|it| &it.name))).filter(|it| !it.is_empty())?;
        Some(format!(
            "Ledger {} waits for a block that these replicas voted to finalize, and that their stores have lost: {lacking}. \
             {WITHOUT_BLOCKS} Only if you have its newest store, from after it had stopped, stop all its replicas, \
             move each one's `engine` folder away, and start them.",
            names.ledger(*ledger)
        ))
    });
    let clocks = conditions.iter().filter(|it| it.clock_error_ms != 0).map(|it| {
        let direction = if it.clock_error_ms > 0 { "fast" } else { "slow" };
        format!(
            "{} ({} s {direction})",
            it.name,
            it.clock_error_ms.unsigned_abs().saturating_add(500) / 1000
        )
    });
    let lines = [
        line(
            "Waiting for a quorum of validators to confirm their data",
            replicas(|it| it.awaits_validators),
        ),
        line("Wrong clocks, for which the validators' time is used", clocks),
        line("Rebuilding a damaged store", replicas(|it| it.repairing)),
        line("Fetching history, so replace no other disk yet", replicas(|it| it.backfilling)),
        line(
            "Missing receipts or proofs that no other replica has either",
            replicas(|it| it.history_gap),
        ),
    ];
    restored
        .chain(unproven)
        .chain(without_witnesses)
        .chain(without_votes)
        .chain(without_blocks)
        .chain(lines.into_iter().flatten())
        .collect()
}
