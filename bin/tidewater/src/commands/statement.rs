//! `tidewater statement`: lists what a ledger or one of its accounts has sent and received, from its archive.

use std::io::{ErrorKind, Write, stdout};
use std::pin::pin;
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow};
use futures::TryStreamExt;
use tidewater_archive::{
    Archives, Bookmark, Day, MAX_ENTRIES, Query, Statement, literal_address, timestamp,
};
use tidewater_cli::Output;
use tidewater_connector::LedgerError;
use tidewater_gateway::{CSV_HEADER, Contents, StatementGap, StatementPage, StatementRow};
use tidewater_protocol::{LedgerId, Register};

use crate::connection::with_client;
use crate::evm_ledger::parse_holder;
use crate::message_text::describe_message;
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::table::Table;

/// The exit code when the statement may lack a message.
const INCOMPLETE: u8 = 3;

#[derive(clap::Args)]
pub struct Args {
    /// A ledger, or one of its accounts, like london/17
    #[arg(value_name = "LEDGER[/ACCOUNT]")]
    of: String,

    /// List only the transfers with exactly this reference
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    reference: Option<String>,

    /// The first day, in UTC, like 2027-01-31
    #[arg(long, value_name = "DAY")]
    from: Option<Day>,

    /// The last day
    #[arg(long, value_name = "DAY")]
    to: Option<Day>,

    /// Go on after an earlier page, with the cursor that it gave
    #[arg(long, value_name = "CURSOR")]
    after: Option<Bookmark>,

    /// The most messages to list
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    limit: u32,

    /// Print all of them, as CSV
    #[arg(long, conflicts_with_all = ["json", "limit"])]
    csv: bool,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    with_client(&args.dir_arg, async |dir, client| {
        let register = dir.network().register();
        let (ledger, account) = match args.of.contains('/') {
            true => parse_holder(&args.of, dir).map(|(ledger, it)| (ledger, Some(it)))?,
            false => (register.parse_ledger(&args.of)?, None),
        };
        let period =
            Day::between(args.from, args.to).context("--to is an earlier day than --from")?;
        let reference = args.reference.clone().map(Into::into);
        let query = Query {
            account,
            literal: account.and_then(|it| literal_address(register, ledger, &args.of, &it)),
            reference,
            period,
            start: args.after.unwrap_or_default(),
            limit: args.limit,
        };
        let archives = Archives::new(dir.network(), dir.dialer(), client);
        let page = if args.csv {
            let extent = print_csv(&archives, ledger, query, register).await?;
            let page = StatementPage::of(&extent, register);
            eprintln!("{}", notes(&page, ledger));
            page
        } else {
            let page = StatementPage::of(&read(&archives, ledger, query).await?, register);
            let text = if out.json { String::new() } else { table(&page.items) };
            out.result(&page, format!("{text}\n{}", notes(&page, ledger)))?;
            page
        };
        if !page.current
            && !page.more
            && archives.condition(ledger).await.is_ok_and(|it| it.is_disk_short)
        {
            eprintln!("The archive stores nothing, since its disk has less than `min_free_bytes`.");
        }
        let lacks_nothing =
            page.complete || page.more && page.gaps.is_empty() && !page.one_spelling;
        Ok(if lacks_nothing { ExitCode::SUCCESS } else { ExitCode::from(INCOMPLETE) })
    })
}

/// Reads pages until they have `query.limit` entries, or there is no more.
async fn read(archives: &Archives, ledger: LedgerId, mut query: Query) -> Result<Statement> {
    let (limit, mut entries) = (query.limit, Vec::new());
    loop {
        query.limit = (limit - entries.len() as u32).min(MAX_ENTRIES);
        let mut page = archives.search(ledger, &query).await.map_err(explain)?;
        entries.append(&mut page.entries);
        if !page.has_more || entries.len() >= limit as usize {
            return Ok(Statement { entries, ..page });
        }
        query.start = page.next;
    }
}

/// Prints each page as it comes, and returns how far the statement reaches.
async fn print_csv(
    archives: &Archives,
    ledger: LedgerId,
    query: Query,
    register: &Register,
) -> Result<Statement> {
    let is_read = |bytes: &[u8]| match stdout().write_all(bytes) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        written => written.map(|()| true),
    };
    let (extent, pages) = archives
        .whole_statement(ledger, Query { limit: MAX_ENTRIES, ..query })
        .await
        .map_err(explain)?;
    let (mut pages, mut is_open) = (pin!(pages), is_read(CSV_HEADER.as_bytes())?);
    while is_open && let Some(page) = pages.try_next().await.map_err(explain)? {
        is_open = is_read(&StatementPage::of(&page, register).csv(register))?;
    }
    Ok(extent)
}

fn explain(error: LedgerError) -> anyhow::Error {
    match error {
        LedgerError::Pruned => anyhow!(Archives::STALE_BOOKMARK),
        error => error.into(),
    }
}

fn table(rows: &[StatementRow]) -> String {
    let mut table = Table::new(["time", "message", "outcome", ""]).left_aligned();
    for StatementRow { time_ms, contents: Contents { message, body }, outcome, .. } in rows {
        let what = describe_message(message.id, body.as_ref());
        table.row([timestamp(*time_ms), names::message(*message), outcome.to_string(), what]);
    }
    if rows.is_empty() { "No message matches.\n".into() } else { table.to_string() }
}

/// How far the archive has read, what it lacks, and how to go on.
fn notes(page: &StatementPage, ledger: LedgerId) -> String {
    let (name, time) = (names::ledger(ledger), timestamp(page.time_ms));
    let mut notes = vec![match page.height {
        0 => format!("The archive has read no block of ledger {name} yet."),
        height => format!("The archive has read ledger {name} up to height {height}, at {time}."),
    }];
    for StatementGap { missing, source, destination, start, end, to_ms, .. } in &page.gaps {
        let (lane, last) = (names::lane(*source, *destination), end.saturating_sub(1));
        notes.push(format!(
            "It lacks the {missing} of {lane}/{start} to {last}, from before {}, which were pruned unread.",
            timestamp(*to_ms)
        ));
    }
    if page.more {
        notes.push(format!("There may be more: add --after {}.", page.next));
    } else if !page.current {
        notes.push("So this statement may lack later messages of its period.".into());
    }
    if page.one_spelling {
        notes.push(format!(
            "This lists only that very address. The archive cannot tell whether ledger {name} accepts other \
             spellings for its account: see \"An account's addresses\" in docs/building/statements.md."
        ));
    }
    notes.join("\n")
}
