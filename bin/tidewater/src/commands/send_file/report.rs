//! The report of a file's payments, and the command's summary of it.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_gateway::text_cell;
use tidewater_payment_file::{Initiation, Outcome, PAIN_002, Payment, Status, write_pain_002};

use crate::undecided::Undecided;
use crate::{names, output_file};

const HEADER: &str = "line,id,to,amount,asset,reference,status,repeat,message,reason\n";
/// The exit code when all rows are delivered, but some are repeats. Only the payer can tell whether
/// those were meant as new payments, so this must not pass for a success.
const REPEATED: u8 = 4;

pub fn write_csv(path: &Path, payments: &[Payment], outcomes: &[Outcome]) -> Result<()> {
    let register = names::register();
    let mut writer = csv::WriterBuilder::new()
        .quote_style(csv::QuoteStyle::Always)
        .from_writer(Vec::from(HEADER));
    for (payment, outcome) in payments.iter().zip(outcomes) {
        let to = format!("{}/{}", register.ledger_name(payment.to.0), payment.to.1);
        writer.write_record([
            payment.line.to_string().as_str(),
            &text_cell(payment.id.as_bytes()),
            &text_cell(to.as_bytes()),
            &register.decimal(payment.asset, payment.amount).to_string(),
            &register.asset_name(payment.asset),
            &text_cell(payment.reference.as_bytes()),
            outcome.status.name(),
            if outcome.is_repeat { "yes" } else { "no" },
            &outcome.message,
            &text_cell(outcome.reason.as_bytes()),
        ])?;
    }
    output_file::write(path, &writer.into_inner()?, |old| old.starts_with(HEADER.as_bytes()))
}

pub fn write_xml(path: &Path, original: &Initiation, outcomes: &[Outcome]) -> Result<()> {
    let id = format!("{:032x}", rand::random::<u128>());
    let report = write_pain_002(original, outcomes, &id, super::now_ms()?)?;
    output_file::write(path, &report, |old| String::from_utf8_lossy(&old).contains(PAIN_002))
}

/// Prints how many payments have each status, and returns the exit code.
pub fn summarize(report: &Path, outcomes: &[Outcome], out: Output) -> Result<ExitCode> {
    let mut counts = BTreeMap::<Status, usize>::new();
    outcomes.iter().for_each(|it| *counts.entry(it.status).or_default() += 1);
    let repeats = outcomes.iter().filter(|it| it.is_repeat).count();
    let parts = Vec::from_iter(counts.iter().map(|(it, count)| format!("{count} {}", it.name())));
    let (total, parts, path) = (outcomes.len(), parts.join(", "), report.display());
    let mut text = format!("Of {total} payments: {parts}. The report is {path}.");
    if repeats > 0 {
        text += &format!(
            "\n{repeats} of them have the ids of an earlier run, and are NOT paid again. If they are new payments, give them new ids."
        );
    }
    let has = |status| counts.contains_key(&status);
    if has(Status::Pending) || has(Status::Failed) {
        text += "\nRepeat the command to go on: that pays no row twice.";
    }
    let result =
        json!({ "payments": total, "statuses": counts, "repeats": repeats, "report": report });
    out.result(&result, text)?;
    Ok(if has(Status::Pending) || has(Status::Unknown) {
        ExitCode::from(Undecided::EXIT_CODE)
    } else if counts.keys().ne([&Status::Delivered]) {
        ExitCode::FAILURE
    } else if repeats > 0 {
        ExitCode::from(REPEATED)
    } else {
        ExitCode::SUCCESS
    })
}
