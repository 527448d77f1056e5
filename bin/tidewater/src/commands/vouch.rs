//! `tidewater vouch`: gives a waiting ledger its operator's word that its data is the newest.
//!
//! Any one replica may lie. So every waiting replica of this host is offered the word, whatever the
//! others claim, and the ledger has gone on only once f + 1 replicas report a later block.

use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_ledger_node::Config;
use tidewater_ledger_node::copies::LedgerCopies;
use tidewater_ledger_rpc::pb::ConditionReply;
use tidewater_protocol::{Height, faults};

use crate::host_ledgers::{HostLedger, HostLedgersArg, conditions};
use crate::names;

/// How long a ledger that seems to have enough words may take to make a block.
const START_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(mut_arg("ledger", |it| it.required(true).help("The ledger, by its name or number")))]
pub struct Args {
    #[command(flatten)]
    ledger: HostLedgersArg,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let mut ledgers = args.ledger.open(&[])?.1.into_iter();
    let (Some((id, ledger)), None) = (ledgers.next(), ledgers.next()) else {
        bail!("name one ledger: each needs a word of its own");
    };
    let name = names::ledger(id);
    let HostLedger::Replicas(replicas) = ledger else {
        bail!("ledger {name} is not a reference ledger. `tidewater health` says what it needs");
    };
    let (height, told, standing) = vouch(&replicas)
        .with_context(|| format!("cannot vouch for ledger {name}. See `tidewater health`"))?;
    let said = format!("You have said that ledger {name} signed no block after height {height}.");
    let (missing, next) = match standing {
        Standing::GoneOn => (0, "The ledger goes on, and its chain records your word.".into()),
        Standing::Lacks(missing) => (
            missing,
            format!("The ledger goes on once {missing} more of its replicas have that word."),
        ),
        Standing::Claimed(by) => bail!(
            "the word for ledger {name} was taken, but it has made no block, although the replicas \
             {by:?} say that they have the word or a current store. One of them may be faulty. Run \
             this on the ledger's other hosts too, and see `tidewater health`"
        ),
    };
    out.result(
        &json!({ "ledger": id, "height": height.0, "replicas": told, "missing": missing }),
        format!("{said} {next}"),
    )?;
    Ok(ExitCode::SUCCESS)
}

/// What the replicas' answers show of a ledger that has been given a word.
#[derive(Debug, PartialEq, Eq)]
enum Standing {
    /// An honest replica has a later block.
    GoneOn,
    /// At least so many more stores need the word.
    Lacks(usize),
    /// These replicas would be enough if they all told the truth.
    Claimed(Vec<u16>),
}

impl Standing {
    /// Judges the `running` replicas' answers, of which `needed` are f + 1, after a word for `height`.
    /// Those to which it is `offered` may not show it yet.
    fn of(
        running: &[(u16, ConditionReply)],
        offered: &[u16],
        height: Height,
        needed: usize,
    ) -> Self {
        let has_gone_on = |it: &ConditionReply| it.voting && it.height > height.0;
        if running.iter().filter(|(_, it)| has_gone_on(it)).count() >= needed {
            return Self::GoneOn;
        }
        let counts = |it: &ConditionReply| it.has_current_store || it.is_vouched_for || it.voting;
        let claimed = running.iter().filter(|(index, it)| counts(it) || offered.contains(index));
        let claimed = Vec::from_iter(claimed.map(|it| it.0));
        match needed.saturating_sub(claimed.len()) {
            0 => Self::Claimed(claimed),
            missing => Self::Lacks(missing),
        }
    }
}

/// Gives the word to this host's waiting `replicas`. Returns the height of their stores, the indexes of
/// those that took it, and what has come of that.
fn vouch(replicas: &[(u16, Config)]) -> Result<(Height, Vec<u16>, Standing)> {
    let (_, first) = replicas.first().context("none of its replicas is on this host")?;
    let copies = LedgerCopies::new(replicas.to_vec(), &[])?;
    let network = copies.network();
    let own = conditions(first, network, |index| replicas.iter().any(|it| it.0 == index))?;
    let (height, waiting) = awaiting_word(&own)?;
    let needed = faults(network.replica_contacts(first.ledger).len()) + 1;
    // The ledger starts with the last word that it needs, and its replicas then take no other.
    let is_needed = AtomicBool::new(true);
    let (told, standing) = thread::scope(|scope| {
        let offers = replicas.iter().filter(|it| waiting.contains(&it.0)).map(|(index, config)| {
            let is_needed = || is_needed.load(Relaxed);
            scope.spawn(move || anyhow::Ok(config.vouch(height, is_needed)?.then_some(*index)))
        });
        let (offers, end) = (Vec::from_iter(offers), Instant::now() + START_TIMEOUT);
        let standing = loop {
            let are_answered = offers.iter().all(|it| it.is_finished());
            match conditions(first, network, |_| true)
                .map(|it| Standing::of(&it, &waiting, height, needed))
            {
                Ok(Standing::Lacks(_)) if !are_answered => {}
                Ok(Standing::Claimed(_)) if Instant::now() < end => {}
                standing => break standing,
            }
            thread::sleep(POLL_INTERVAL);
        };
        is_needed.store(false, Relaxed);
        let told = offers.into_iter().map(|it| it.join().expect("an offer does not panic"));
        (told.filter_map(Result::transpose).collect::<Result<Vec<_>>>(), standing)
    });
    let told = told?;
    ensure!(!told.is_empty(), "no replica of this host took the word");
    Ok((height, told, standing?))
}

/// The height at which most of this host's replicas wait for a word, and those of them that need one.
fn awaiting_word(own: &[(u16, ConditionReply)]) -> Result<(Height, Vec<u16>)> {
    let waiting = Vec::from_iter(own.iter().filter(|(_, it)| it.unproven && !it.word_is_barred));
    let count = |height: u64| waiting.iter().filter(|(_, it)| it.height == height).count();
    let heights = waiting.iter().map(|(_, it)| it.height);
    let height = heights.max_by_key(|it| (count(*it), *it)).with_context(|| why_not(own))?;
    let in_need = waiting.iter().filter(|(_, it)| it.height == height && !it.has_current_store);
    let in_need = Vec::from_iter(in_need.map(|(index, _)| *index));
    ensure!(
        !in_need.is_empty(),
        "a replica whose store is current needs no word, so run this on another host of the ledger"
    );
    Ok((Height(height), in_need))
}

/// Why none of the replicas with these `conditions` takes a word.
fn why_not(conditions: &[(u16, ConditionReply)]) -> &'static str {
    let any = |holds: fn(&ConditionReply) -> bool| conditions.iter().any(|(_, it)| holds(it));
    if conditions.is_empty() {
        "none of its replicas runs on this host"
    } else if any(|it| it.lost.is_some()) {
        "it has signed a later block than this data has, and no word overrides that. Find a newer \
         copy, or end the ledger with `tidewater ledger succeed`"
    } else if any(|it| it.word_is_barred) {
        "no quorum of validators has answered from its own logs, so nobody could refute a false word"
    } else if any(|it| it.voting && !it.lacks_voted_block) {
        "it needs no word"
    } else {
        "it is waiting for something else, or has only just started"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waiting() -> ConditionReply {
        ConditionReply { unproven: true, height: 812, ..ConditionReply::default() }
    }

    fn three_and(honest: &ConditionReply, liar: ConditionReply) -> Vec<(u16, ConditionReply)> {
        (0..3).map(|index| (index, honest.clone())).chain([(3, liar)]).collect()
    }

    #[test]
    fn no_claim_of_one_replica_keeps_the_word_from_the_others() {
        for liar in [
            ConditionReply { has_current_store: true, ..waiting() },
            ConditionReply { height: 9999, ..waiting() },
        ] {
            let offered = awaiting_word(&three_and(&waiting(), liar)).unwrap();
            assert_eq!(offered, (Height(812), vec![0, 1, 2]));
        }
    }

    #[test]
    fn a_ledger_has_gone_on_only_once_an_honest_replica_has_a_later_block() {
        let running = ConditionReply { voting: true, height: 813, ..ConditionReply::default() };
        let mut all = three_and(&waiting(), running.clone());
        assert_eq!(Standing::of(&all, &[], Height(812), 2), Standing::Lacks(1));
        assert_eq!(Standing::of(&all, &[0], Height(812), 2), Standing::Claimed(vec![0, 3]));
        all[0].1 = running;
        assert_eq!(Standing::of(&all, &[0], Height(812), 2), Standing::GoneOn);
    }
}
