//! `tidewater vouch`: gives a waiting ledger its operator's word that its data is the newest.

use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_ledger_node::Config;
use tidewater_ledger_node::copies::LedgerCopies;
use tidewater_ledger_rpc::pb::ConditionReply;
use tidewater_protocol::{Height, faults};

use crate::host_ledgers::{HostLedger, HostLedgersArg, conditions};
use crate::names;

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
    let (height, told, missing) = vouch(&replicas)
        .with_context(|| format!("cannot vouch for ledger {name}. See `tidewater health`"))?;
    let next = match missing {
        0 => "The ledger goes on, and its next block records your word.".into(),
        _ => format!("The ledger goes on once {missing} more of its replicas have that word."),
    };
    let text =
        format!("You have said that ledger {name} signed no block after height {height}. {next}");
    out.result(
        &json!({ "ledger": id, "height": height.0, "replicas": told, "missing": missing }),
        text,
    )?;
    Ok(ExitCode::SUCCESS)
}

/// Gives the word to those of this host's `replicas` that the ledger needs. Returns the height of their
/// stores, their indexes, and how many stores of other hosts need it too.
fn vouch(replicas: &[(u16, Config)]) -> Result<(Height, Vec<u16>, usize)> {
    let (_, first) = replicas.first().context("none of its replicas is on this host")?;
    let copies = LedgerCopies::new(replicas.to_vec(), &[])?;
    let running = conditions(first, copies.network(), |_| true)?;
    let own = Vec::from_iter(replicas.iter().filter_map(|(index, config)| {
        running.iter().find(|(it, _)| it == index).map(|(_, condition)| (*index, config, condition))
    }));
    let awaits_word = |it: &ConditionReply| it.unproven && !it.word_is_barred;
    let waiting = Vec::from_iter(own.iter().filter(|(.., it)| awaits_word(it)));
    let Some(height) = waiting.iter().map(|(.., it)| Height(it.height)).max() else {
        bail!(why_not(&Vec::from_iter(own.iter().map(|(.., it)| *it))));
    };
    // A word counts only beside stores of its own height, which the others reach by themselves.
    ensure!(
        running.iter().all(|(_, it)| !it.unproven || it.height == height.0),
        "its replicas are still catching up with each other, so try again in a moment"
    );
    let counts = |it: &ConditionReply| it.has_current_store || it.is_vouched_for;
    let needed = faults(copies.network().replica_contacts(first.ledger).len()) + 1;
    let mut counted = running.iter().filter(|(_, it)| counts(it)).count();
    let mut told = Vec::new();
    for (index, config, _) in waiting.into_iter().filter(|(.., it)| !counts(it)) {
        // The ledger starts with the last word that it needs, and then takes no other.
        if counted < needed && config.vouch(height)? {
            told.push(*index);
            counted += 1;
        }
    }
    let missing = needed.saturating_sub(counted);
    ensure!(
        !told.is_empty() || own.iter().any(|(.., it)| it.is_vouched_for),
        "no replica of this host took the word. One whose store is current needs none, so run this \
         on another host of the ledger"
    );
    Ok((height, told, missing))
}

/// Why none of the replicas with these `conditions` takes a word.
fn why_not(conditions: &[&ConditionReply]) -> &'static str {
    let any = |holds: fn(&ConditionReply) -> bool| conditions.iter().any(|it| holds(it));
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
