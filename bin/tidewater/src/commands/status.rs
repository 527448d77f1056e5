//! `tidewater status`: the stage and timeline of a message or a transaction, and what it is waiting
//! for.

use std::process::ExitCode;

use anyhow::{Result, anyhow};
use tidewater_cli::Output;
use tidewater_connector::LedgerError;
use tidewater_gateway::{Clock, Span, Stage, Status, Step, TransactionStatus, Waiting};
use tidewater_ledger_client::{Error, TransactionId};
use tidewater_protocol::{Era, Lane, LedgerId, MessageId, Sequence};

use crate::connection::with_observer;
use crate::message_outcome::MessageOutcome;
use crate::message_text::describe_message;
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::query_target::QueryTarget;
use crate::table::{Table, comma_separated};

#[derive(clap::Args)]
pub struct Args {
    /// A message, as SOURCE/DESTINATION/SEQUENCE (with @ERA and ~DIGEST if its id has them), or a transaction, as LEDGER/HASH
    #[arg(value_name = "MESSAGE|TRANSACTION")]
    target: String,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(Args { target, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    with_observer(&dir_arg, async |network, observer| {
        match QueryTarget::parse(&target, network.register())? {
            QueryTarget::Message(message) => {
                let status = observer.status(message).await.map_err(explain_not_yet(format!(
                    "there is no message {} yet: `tidewater lanes` shows how many each lane has",
                    names::message(message)
                )))?;
                out.result(&status, for_message(&status))
            }
            QueryTarget::Transaction(id) => {
                let status = observer.transaction_status(id).await;
                let status = status.map_err(explain_not_yet(format!(
                    "transaction {} is not final yet, and no replica reports it as pending",
                    names::transaction(id)
                )))?;
                out.result(&status, for_transaction(id, &status))
            }
        }
    })?;
    Ok(ExitCode::SUCCESS)
}

fn explain_not_yet(words: String) -> impl FnOnce(Error) -> anyhow::Error {
    move |error| match error {
        Error::Ledger(LedgerError::NotYet) => anyhow!(words),
        error => error.into(),
    }
}

fn for_message(status: &Status) -> String {
    let Status {
        message,
        stage,
        timeline,
        waiting,
        body,
        receipt,
        source_outcome,
        acknowledged,
        ..
    } = status;
    let mut lines = vec![headline(&format!("message {}", names::message(*message)), *stage)];
    lines.extend(match stage {
        Stage::Displaced => Some(format!(
            "Ledger {} applied another message under its sequence number, so it has had no effect so far. \
             A recovery of the lane will still apply it, so do not send it again.",
            names::ledger(message.id.lane.destination)
        )),
        Stage::Skipped => Some(format!(
            "Ledger {} lost it in a restore, and its governors went on without it. It has no effect there, \
             whatever an earlier receipt says, and it is not refunded.",
            names::ledger(message.id.lane.destination)
        )),
        Stage::Resolved => Some(format!(
            "Its value was suspended, and the governors of ledger {} have since paid or dismissed the claim.",
            names::ledger(timeline.last().map_or(message.id.lane.source, |step| LedgerId(step.ledger)))
        )),
        Stage::Pruned => Some("Too old to know: the record of its outcome has been pruned.".into()),
        _ => None,
    });
    lines.extend(receipt.iter().map(|receipt| MessageOutcome::of(message.id, receipt).to_string()));
    lines.extend(
        body.iter().map(|body| format!("It is {}", describe_message(message.id, Some(body)))),
    );
    if status.confirmed_by_source == Some(false) {
        lines.push(format!(
            "It is unconfirmed by its source: ledger {} does not show these bytes, so only the validators say that it sent them.",
            names::ledger(message.id.lane.source)
        ));
    }
    lines.push(match source_outcome {
        Some(it) => {
            let outcome =
                it.reason.as_ref().map_or("delivered".into(), |why| format!("refused: {why}"));
            format!("Its source has learnt that it was {outcome}.")
        }
        None if acknowledged.is_none() => "Its source does not answer.".into(),
        None => "Its source cannot tell its outcome yet.".into(),
    });
    with_timeline(lines, *stage, waiting.as_ref(), timeline)
}

fn for_transaction(id: TransactionId, status: &TransactionStatus) -> String {
    let TransactionStatus { stage, timeline, waiting, receipt, .. } = status;
    let mut lines = vec![headline(&format!("transaction {}", names::transaction(id)), *stage)];
    if let Some(receipt) = receipt {
        let ledger = names::ledger(receipt.ledger);
        let range = |&Span { destination, start, end }| {
            let lane = Lane { source: receipt.ledger.into(), destination: LedgerId(destination) };
            let name = |it| {
                names::message(MessageId { lane, sequence: Sequence(it) }.in_era(Era(receipt.era)))
            };
            match end.saturating_sub(start) {
                1 => name(start),
                _ => format!("{} to {}", name(start), name(end.saturating_sub(1))),
            }
        };
        lines.push(match (&receipt.reason, receipt.created) {
            (Some(reason), _) => format!("It failed on the source: {reason}."),
            (_, Some(number)) => format!("It created account {ledger}/{number}."),
            _ => format!("It sent {}.", comma_separated(receipt.spans.iter().map(range))),
        });
    }
    with_timeline(lines, *stage, waiting.as_ref(), timeline)
}

fn headline(target: &str, stage: Stage) -> String {
    let capitalized = target[..1].to_uppercase() + &target[1..];
    match stage {
        Stage::Unknown => format!("The stage of {target} is unknown."),
        _ => format!("{capitalized} is {}.", stage_name(stage)),
    }
}

fn with_timeline(
    mut lines: Vec<String>,
    stage: Stage,
    why: Option<&Waiting>,
    timeline: &[Step],
) -> String {
    let lead = if stage == Stage::Unknown { "This command" } else { "It waits:" };
    lines.extend(why.map(|it| format!("{lead} {}.", it.reason)));
    let mut steps = Table::new(["stage", "ledger", "height", "time (UTC)", ""]).left_aligned();
    for Step { stage, ledger, height, time_ms, clock } in timeline {
        let height = height.map(|height| height.to_string()).unwrap_or_default();
        let clock = match clock {
            Clock::Block => "block time",
            Clock::Replica => "reported by a replica",
            Clock::Votes => "reported by validators",
            Clock::Bound => "or earlier",
        };
        steps.row([
            stage_name(*stage),
            names::ledger(*ledger),
            height,
            time_of_day(*time_ms),
            clock.into(),
        ]);
    }
    format!("{}\n\n{steps}", lines.join("\n"))
}

fn stage_name(stage: Stage) -> String {
    format!("{stage:?}").to_lowercase()
}

fn time_of_day(time_ms: u64) -> String {
    let (seconds, ms) = (time_ms / 1000, time_ms % 1000);
    format!("{:02}:{:02}:{:02}.{ms:03}", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60)
}
