//! `tidewater statement`: lists what a ledger or one of its accounts has sent and received, from its archive.

use std::ops::Range;
use std::process::ExitCode;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tidewater_archive::{
    Archives, Entry, EntryOutcome, Gap, MAX_ENTRIES, Missing, Query, Statement,
};
use tidewater_cli::Output;
use tidewater_gateway::Contents;
use tidewater_protocol::{LedgerId, Register};

use crate::connection::with_client;
use crate::dates::{day, timestamp};
use crate::message_text::{describe_message, text};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::table::Table;

/// The exit code when the archive has a gap in the period, or has not read to its end.
const INCOMPLETE: u8 = 3;

const COLUMNS: [&str; 11] = [
    "position",
    "time",
    "message",
    "kind",
    "from",
    "to",
    "asset",
    "amount",
    "reference",
    "outcome",
    "reason",
];

#[derive(clap::Args)]
pub struct Args {
    /// A ledger, or one of its accounts, like london/17
    #[arg(value_name = "LEDGER[/ACCOUNT]")]
    of: String,

    /// List only the transfers with exactly this reference
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    reference: Option<String>,

    /// The first day, in UTC, like 2027-01-31
    #[arg(long, value_name = "DAY", value_parser = day)]
    from: Option<Range<u64>>,

    /// The last day
    #[arg(long, value_name = "DAY", value_parser = day)]
    to: Option<Range<u64>>,

    /// The position at which to begin, as an earlier page has given it
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    next: u64,

    /// The most messages to list
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    limit: u32,

    /// Print CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

#[derive(Serialize)]
struct Line {
    position: u64,
    time_ms: u64,
    #[serde(flatten)]
    contents: Contents,
    outcome: &'static str,
    reason: Option<String>,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    with_client(&args.dir_arg, async |dir, client| {
        let register = dir.network().register();
        let (ledger, account) = match args.of.contains('/') {
            true => register.parse_account(&args.of).map(|(ledger, it)| (ledger, Some(it)))?,
            false => (register.parse_ledger(&args.of)?, None),
        };
        let period = args.from.as_ref().map_or(0, |it| it.start)
            ..args.to.as_ref().map_or(u64::MAX, |it| it.end);
        anyhow::ensure!(!period.is_empty(), "--to is an earlier day than --from");
        let reference = args.reference.clone().map(Into::into);
        let query =
            Query { account, reference, period, from_position: args.next, limit: args.limit };
        let statement =
            read(&Archives::new(dir.network(), dir.dialer(), client), ledger, query).await?;
        let Statement { entries, next, gaps, height, time_ms } = &statement;
        let lines = Vec::from_iter(entries.iter().map(|it| Line::of(it, register)));
        let is_read = height.0 > 0 && args.to.as_ref().is_none_or(|it| it.end <= *time_ms);
        let is_complete = is_read && gaps.is_empty();
        let mut notes = notes(&statement, ledger);
        if !is_read {
            notes += "\nSo this statement may lack later messages of its period.";
        }
        let text = match args.csv {
            true => {
                eprintln!("{notes}");
                csv(&lines)?
            }
            false if out.json => String::new(),
            false => format!("{}\n{notes}", table(&lines)),
        };
        let gaps = Vec::from_iter(gaps.iter().map(|it| {
            let (Gap { lane, era, sequences, period, .. }, missing) = (it, missing(it));
            json!({ "missing": missing, "lane": lane, "era": era, "start": sequences.start, "end": sequences.end, "from_ms": period.start, "to_ms": period.end })
        }));
        let result = json!({ "messages": lines, "next": next, "gaps": gaps, "complete": is_complete, "height": height, "time_ms": time_ms });
        out.result(&result, text)?;
        Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::from(INCOMPLETE) })
    })
}

/// Reads pages until they have `query.limit` entries, or there is no more.
async fn read(archives: &Archives, ledger: LedgerId, mut query: Query) -> Result<Statement> {
    let (limit, mut entries) = (query.limit, Vec::new());
    loop {
        query.limit = (limit - entries.len() as u32).min(MAX_ENTRIES);
        let mut page = archives.search(ledger, &query).await?;
        entries.append(&mut page.entries);
        match page.next.filter(|_| entries.len() < limit as usize) {
            Some(next) => query.from_position = next,
            None => return Ok(Statement { entries, ..page }),
        }
    }
}

impl Line {
    fn of(entry: &Entry, register: &Register) -> Self {
        let (outcome, reason) = match entry.outcome {
            EntryOutcome::Pending => ("pending", None),
            EntryOutcome::Delivered => ("delivered", None),
            EntryOutcome::Refused(reason) => ("refused", Some(reason.to_string())),
            EntryOutcome::Refunded(reason) => ("refunded", Some(reason.to_string())),
            EntryOutcome::Suspended => ("suspended", None),
            EntryOutcome::Unknown => ("unknown", None),
        };
        let contents = Contents::of(entry.id, &entry.body, register);
        Self { position: entry.position, time_ms: entry.time_ms, contents, outcome, reason }
    }

    fn cells(&self) -> [String; COLUMNS.len()] {
        let Contents { message, body } = &self.contents;
        let [kind, from, to, asset, amount, reference] =
            body.as_ref().map_or_else(Default::default, |it| {
                let data = text(&it.data)
                    .map_or_else(|| format!("0x{}", hex::encode(&it.data)), Into::into);
                [
                    format!("{:?}", it.kind).to_lowercase(),
                    format!("{}/{}", names::ledger(message.id.lane.source), it.from),
                    format!("{}/{}", names::ledger(message.id.lane.destination), it.to),
                    it.asset.clone().unwrap_or_default(),
                    it.amount.map(|it| it.to_string()).unwrap_or_default(),
                    as_text_cell(data),
                ]
            });
        let (position, time) = (self.position.to_string(), timestamp(self.time_ms));
        let (message, reason) = (names::message(*message), self.reason.clone().unwrap_or_default());
        [
            position,
            time,
            message,
            kind,
            from,
            to,
            asset,
            amount,
            reference,
            self.outcome.into(),
            reason,
        ]
    }
}

/// Puts an apostrophe before a payer's text that a spreadsheet could take for a formula.
fn as_text_cell(text: String) -> String {
    match text.trim_start().starts_with(['=', '+', '-', '@', '\'']) {
        true => format!("'{text}"),
        false => text,
    }
}

/// Every cell is quoted, so that a spreadsheet which splits at semicolons cannot split a payer's text.
fn csv(lines: &[Line]) -> Result<String> {
    let mut writer =
        csv::WriterBuilder::new().quote_style(csv::QuoteStyle::Always).from_writer(Vec::new());
    writer.write_record(COLUMNS)?;
    lines.iter().try_for_each(|it| writer.write_record(it.cells()))?;
    Ok(String::from_utf8(writer.into_inner()?)?)
}

fn table(lines: &[Line]) -> String {
    let mut table = Table::new(["time", "message", "outcome", ""]).left_aligned();
    for Line { time_ms, contents: Contents { message, body }, outcome, .. } in lines {
        let what = describe_message(message.id, body.as_ref());
        table.row([timestamp(*time_ms), names::message(*message), outcome.to_string(), what]);
    }
    if lines.is_empty() { "No message matches.\n".into() } else { table.to_string() }
}

fn missing(gap: &Gap) -> &'static str {
    match gap.missing {
        Missing::Messages => "messages",
        Missing::Outcomes => "outcomes",
        Missing::Times => "times",
    }
}

/// How far the archive has read, what it lacks, and how to go on.
fn notes(Statement { next, gaps, height, time_ms, .. }: &Statement, ledger: LedgerId) -> String {
    let (name, time) = (names::ledger(ledger), timestamp(*time_ms));
    let mut notes = vec![match height.0 {
        0 => format!("The archive has read no block of ledger {name} yet."),
        _ => format!("The archive has read ledger {name} up to height {height}, at {time}."),
    }];
    notes.extend(gaps.iter().map(|it| {
        let (lane, last) = (names::lane(it.lane.source, it.lane.destination), it.sequences.end.0.saturating_sub(1));
        let (missing, first, until) = (missing(it), it.sequences.start, timestamp(it.period.end));
        format!("It lacks the {missing} of {lane}/{first} to {last}, from before {until}, which were pruned unread.")
    }));
    notes.extend(next.map(|it| format!("There may be more: add --next {it}.")));
    notes.join("\n")
}
