//! `tidewater send file`: pays each row of a file once, and reports each row's outcome.
//!
//! Nothing is sent unless the whole file is valid. The command may be repeated at any time.

mod claims;
mod database;
mod reference;
mod report;

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tidewater_archive::Day;
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_payment_file::{
    DecimalMark, Initiation, MAX_FILE_BYTES, Payer, Payment, Routing, check_sum, decode, read_csv,
    read_pain_001,
};
use tidewater_protocol::{AccountAddress, LedgerId, LedgerKind, Register};

use crate::connection::{seconds, with_client};
use crate::evm_ledger::parse_recipient;
use crate::last_words;
use crate::network_dir::NetworkDirArg;

#[derive(clap::Args)]
pub struct Args {
    /// The payments: CSV with the columns id, to, amount, asset and, if you like, reference.
    /// Or ISO 20022's pain.001
    file: PathBuf,

    /// The account that pays, as LEDGER/ADDRESS, on a database or a reference ledger
    #[arg(long, value_name = "ACCOUNT")]
    from: String,

    /// The control sum: what the amounts must add up to, like 1234.50 [default: a pain.001's CtrlSum]
    #[arg(long, value_name = "AMOUNT")]
    sum: Option<String>,

    /// The sign before the decimals in the amounts of CSV [default: a point, and no separator of thousands]
    #[arg(long, value_name = "MARK", value_parser = ["point", "comma"])]
    decimal: Option<String>,

    /// Where to write each row's outcome [default: beside the file, as FILE.report.csv or .xml]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,

    /// Stop waiting once no payment has moved on for this long
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    timeout: Duration,

    /// The ledger of every creditor of a pain.001
    #[arg(long, value_name = "LEDGER", conflicts_with = "bank")]
    to: Option<String>,

    /// The ledger of the creditors whose agent has this BIC or clearing member id. Give one for each agent
    #[arg(long, value_name = "BIC=LEDGER")]
    bank: Vec<String>,

    #[command(flatten)]
    database: database::Args,

    #[command(flatten)]
    reference: reference::Args,
}

pub fn run(args: &Args, dir_arg: &NetworkDirArg, out: Output) -> Result<ExitCode> {
    with_client(dir_arg, async |dir, client| {
        let (ledger, account) = dir.network().register().parse_account(&args.from)?;
        let refusal = || format!("nothing of {} was sent", args.file.display());
        let (payments, initiation) = read(args, dir, ledger, account).with_context(refusal)?;
        let style = ProgressStyle::with_template("{bar:40} {human_pos} of {human_len} ended")?;
        let progress = ProgressBar::new(payments.len() as u64).with_style(style);
        let progress = progress.with_finish(ProgressFinish::AndClear);
        let outcomes = match dir.network().ledger(ledger).map(|it| it.kind) {
            Some(LedgerKind::Reference) => {
                reference::pay(args, dir, client, &payments, &progress).await?
            }
            Some(LedgerKind::Connector) => {
                database::pay(args, dir, (ledger, account), &payments, &progress).await?
            }
            _ => bail!("a file is paid from a database or a reference ledger"),
        };
        drop(progress);
        let extension = if initiation.is_some() { "report.xml" } else { "report.csv" };
        let path = args.out.clone().unwrap_or_else(|| args.file.with_added_extension(extension));
        match initiation.filter(|_| path.extension().is_none_or(|it| it != "csv")) {
            Some(initiation) => report::write_xml(&path, &initiation, &outcomes)?,
            None => report::write_csv(&path, &payments, &outcomes)?,
        }
        report::summarize(&path, &outcomes, out)
    })
}

/// Returns the file's payments and, if it is a pain.001, what its report must repeat.
fn read(
    args: &Args,
    dir: &NetworkDir,
    ledger: LedgerId,
    account: AccountAddress,
) -> Result<(Vec<Payment>, Option<Initiation>)> {
    let mut bytes = Vec::new();
    File::open(&args.file)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    let (text, register) = (decode(&bytes)?, dir.network().register());
    let parse_account = &|text: &str| parse_recipient(text, dir).map_err(|it| format!("{it:#}"));
    let payer = Payer { register, ledger, parse_account };
    let (payments, initiation) = if text.trim_start().starts_with('<') {
        let ledger_of = &|agent: &str| ledger_of(agent, args, register);
        let routing =
            Routing { debtor: &account.to_string(), ledger_of, today: Day::of(now_ms()?) };
        let (payments, initiation) = read_pain_001(&text, payer, routing)?;
        (payments, Some(initiation))
    } else {
        ensure!(args.to.is_none() && args.bank.is_empty(), "--to and --bank are for a pain.001");
        let mark = args.decimal.as_deref().map(|it| match it {
            "comma" => DecimalMark::Comma,
            _ => DecimalMark::Point,
        });
        (read_csv(&text, mark, payer)?, None)
    };
    match &args.sum {
        Some(sum) => check_sum(&payments, sum, register).map_err(|it| anyhow!(it))?,
        None if initiation.as_ref().is_some_and(|it| it.has_sum) => {}
        None => bail!("give the file's control sum with --sum, like 1234.50"),
    }
    Ok((payments, initiation))
}

/// The name of the ledger that the flags give for a creditor's agent.
fn ledger_of(agent: &str, args: &Args, register: &Register) -> Result<String, String> {
    let of_agent = args.bank.iter().filter_map(|it| it.strip_prefix(agent)?.strip_prefix('='));
    match Vec::from_iter(of_agent.chain(args.to.as_deref()))[..] {
        [name] => {
            Ok(register.ledger_name(register.parse_ledger(name).map_err(|it| it.to_string())?))
        }
        _ => Err(format!(
            "the creditor's agent is {agent:?}: name its ledger with one --bank BIC=LEDGER, or every creditor's with --to"
        )),
    }
}

fn now_ms() -> Result<u64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?)
}

/// Makes every later error, and a signal, end the command as undecided. Call it before anything leaves.
fn begin_to_send() -> std::io::Result<()> {
    let advice = "some rows may have been paid. Repeat the command: that pays no row twice";
    last_words::set(advice.into(), true)
}
