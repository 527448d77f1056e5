//! `tidewater status`: how far a message has come, and what it waits for.

use std::process::ExitCode;

use anyhow::{Result, bail};
use tidewater_client::Error;
use tidewater_explorer::{Observer, Status};
use tidewater_proof::MessageId;
use tidewater_wire::Unanswered;

use crate::online::with_client;
use crate::output::Output;
use crate::place::{Place, check_message};
use crate::table::Table;

#[derive(clap::Args)]
pub struct Args {
    /// The message, as SOURCE/DESTINATION/SEQUENCE
    message: MessageId,

    #[command(flatten)]
    place: Place,
}

pub fn run(Args { message, place }: Args, out: Output) -> Result<ExitCode> {
    with_client(&place, async |site, _| {
        check_message(site.network(), message)?;
        let status = match Observer::new(site.network()).status(message).await {
            Err(Error::Unanswered(Unanswered::NotYet)) => bail!(
                "there is no message {message} yet: `tidewater lanes` shows how many each lane has"
            ),
            status => status?,
        };
        out.result(&status, in_words(&status))?;
        Ok(ExitCode::SUCCESS)
    })
}

fn in_words(status: &Status) -> String {
    let word = |stage| format!("{stage:?}").to_lowercase();
    let mut steps = Table::new(["stage", "ledger", "height", "time (UTC)"]).left_aligned();
    for step in &status.timeline {
        let height = step.height.map(|height| height.to_string()).unwrap_or_default();
        let time = step.time_ms.map(time_of_day).unwrap_or_default();
        steps.row([word(step.stage), step.ledger.to_string(), height, time]);
    }
    let (message, stage) = (status.message, word(status.stage));
    let mut lines = vec![format!("Message {message} is {stage}.")];
    lines.extend(status.waiting.iter().map(|it| format!("It waits: {}.", it.reason)));
    if let Some(receipt) = &status.receipt {
        if let Some(refusal) = receipt.refusal(message.sequence) {
            lines.push(format!("It had no effect: {}.", refusal.reason));
            lines.extend(refusal.refund.map(|id| format!("Its value returns as message {id}.")));
        }
        let replies = receipt.replies.iter().filter(|it| it.sequence == message.sequence.0);
        lines.extend(replies.map(|it| format!("The contract answered with message {}.", it.reply)));
    }
    format!("{}\n\n{steps}", lines.join("\n"))
}

fn time_of_day(time_ms: u64) -> String {
    let (seconds, ms) = (time_ms / 1000, time_ms % 1000);
    format!("{:02}:{:02}:{:02}.{ms:03}", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60)
}
